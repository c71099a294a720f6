# An accepted drain raised the dump reserve above the free space

**Found by:** an independent model tester of the fixes to capture and storage.

**Symptom:** With the disks half full, draining one rack stopped the run on all slots: 289 slot-seconds of `storage_full` in 22 s. The
[reserve by racks](dump-reserve-with-uneven-racks.md) caused it.

**Cause:** The remaining disks take over a drained disk's reserve, but the drain's check of space used the reserve from before.

**Fix:** The check uses the reserve after the drain, and `reboot` shares it. `declare-lost` and storage loans also raise the reserve,
without such a check, because there a dump comes before a run.

**Test:** `test_spare_space_omits_the_reserve_that_the_drain_adds`.

**Cost:** Such a drain is refused.

In the repeated trial the second drain was refused. The first was accepted, and its copies and larger reserve still let the open run
fill the disks within the trial, because nothing was being archived.
