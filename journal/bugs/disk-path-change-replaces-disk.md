# `apply` replaced an undrained disk whose new path differed only in punctuation

**Found by:** an independent model tester of the operator's tools.

**Symptom:** Changing `mnt/nvme0/runctl` to `mnt/nvme0-runctl` in a run stopped all saves. After a restart, the earlier data was
unreadable.

**Cause:** Removed disks are found by name, and a name maps all punctuation to `-`. The directory and the port follow from the path
itself.

**Fix:** `apply` refuses another path under an existing disk's name, and says how to replace the disk.

**Test:** `test_disk_cannot_move_to_a_path_that_gives_the_same_name`.

**Cost:** Such a change takes two applies.
