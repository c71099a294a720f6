# A controller's record of the store had no checksum

**Found by** a model reviewer, from reading.

**Symptom.** One damaged digit in `witness.json` was taken for a fact. It could raise a mark, which starts a recovery, or change a run or loss that a recovery writes back.

**Fix.** The file is `witness.json.gz`, as with the agent's cache, and one that fails gzip's checksum is ignored like a missing one. It is not
compressed, because transitions wait for it. The file of an earlier release is read once and then deleted.

**Test.** `test_witness_file_replaces_that_of_an_earlier_release_and_is_ignored_if_damaged` in `tests/unit/etcd/test_format.py`.

**Without the fix.** The test fails if the file is read without its checksum: the damaged run number is loaded.

**Cost.** A new file name, and one CRC per write (not measured).
