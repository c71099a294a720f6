# One bad manifest stopped an archiver, or condemned an intact copy

**Found by** a model reviewer of the source, by reading. Both symptoms were shown only in unit tests.

**Symptom.** An I/O error on one manifest ended the archiver at each start. A manifest with a wrong SHA-256 was not repaired until the scrub renamed its
intact file as damaged. If a recovery of etcd catalogued that manifest, no copy of the file ever counted again.

**Cause.** Only a manifest that could not be parsed was treated as bad, and nothing resolved a difference between a manifest and the catalogue.

**Fix.** An unreadable manifest is ignored like a malformed one, and its data file stays. If a manifest and the catalogue differ, all holders check their copies
at once, so the data decides. If no copy has the catalogue's SHA-256 and another proves its own, the entry is corrected. A copy that fails
against its own manifest is replaced or, if it is the last, checked against the catalogue's entry.

**Test.** `test_unreadable_manifest_neither_prevents_a_start_nor_costs_its_data_file`, `test_copy_with_a_wrong_manifest_is_checked_against_the_catalogue` and
`test_catalogue_entry_from_a_wrong_manifest_is_corrected_by_a_checked_copy`.

**Cost.** None known.
