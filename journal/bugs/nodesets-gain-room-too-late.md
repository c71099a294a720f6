# A starved controller added borrowed disks to its nodesets too late

**Found by** CI. `test_starved_controller_borrows_disks_before_its_own_are_full` lost 5.3 slot-s as `storage_full`, after a change to the messages between controllers.

**Cause.** That change was the first suspect, but 5 of 6 seeds passed with it, and the earlier code renewed the nodesets about as slowly. At 0.3% of a core, the controller needed about
30 to 38 s for 120 slots, and the test fills the disks after 30 s. A slot with a handover is checked again and again at the priority of leases, while a nodeset that has a spare
node waited at that of routine changes. So the slots that had been renewed kept the others waiting.

**Fix.** A nodeset's change is urgent if it has no copyset that would take runs after a dump, and another nodeset would. In six seeds, all 120 slots then had their new
nodesets after 18 to 21 s, and none lost data. The test is unchanged.

[An earlier attempt](storage-loan-is-used-late.md) at this priority gained nothing, but it was for disks that were already full.
