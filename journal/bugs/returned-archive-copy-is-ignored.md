# Archive files that were away for a few seconds stayed lost

**Found by** an independent model tester of the archive.

**Symptom.** Both archivers' `files` directories were empty for 8 s. The run stayed `storage_lost` after the files had returned, and after a restart.

**Cause.** The archiver deleted the manifest of a missing file. It found files only by their manifests, and only at its start.

**Fix.** A manifest is deleted only with its copy, on the controller's order. The directory watch adds any data file that has a manifest and is not
in the inventory. The copy counts at once if its modification time is the verified one, and otherwise after a check.

- A failed sync after the rename of a staged copy had the same effect: the repeated order found no staged file, and deleted the manifest of the
  published one. The state now follows the rename.
- A data file whose manifest is malformed, or was deleted by 0.3.0, was invisible. The controller now sends the catalogue entry of each file without a copy,
  in `missing_files`, and the archiver checks a data file of that name against it.
- A manifest that stays could vouch for a partial replacement after a crash, so a start checks the SHA-256 of staged files.

**Test.** `test_vanished_copy_is_checked_when_it_returns` and the two after it, in `tests/unit/archive/test_scrub.py`.

**Without the fix.** The tests fail if the controller names no missing file, if the archiver restores no manifest, and if a vanished damaged copy
keeps its modification time.

**Cost.** One directory listing per pass of the watch, and one read of each staged file at a start; neither was measured. The manifest of a file
that never returns stays on the disk.
