# The lab's test of stale owners counted every writer's rejections

CI failed once in `test_paused_owner_and_isolated_owner_are_rejected_by_storage_and_stand_down`. The test requires that two former owners stop writing. It checked that
the cluster's `stale_write_count` stays constant from 85 s after the alert, and the count rose from 329 to 339.

The failure's report showed the disk stalled for 40 to 72% of each second, from about 80 to 83 s after the alert. The unit tests were running on the same disk.
A slot that is over 1.5 s behind gets another auxiliary writer, and storage rejects the old one's write in flight, as it must.

To check that guess, all storage disks got 0.9 s per sync from 79 to 83.5 s after the alert. Storage rejected 8 more writes, none from a lease that was retired
before the stall. In that trial they came 6 s before the test's first reading, so it did not repeat the failure itself. Nothing was lost, and no slot moved.

| Option | Verdict |
|---|---|
| Replace no auxiliary writer while all disks are slow | The controller cannot tell that in the first seconds, and a late replacement costs ring headroom. Not built. |
| Allow some rejections, or read the count later | It would hide an owner that keeps writing. |
| Attribute each rejection to its lease | Chosen. Storage logs the slot and the epoch, which an operator needs too. The test allows no rejection, in the same period as before, of any lease that was retired when the second owner returned. |

The test no longer notices a standby or an auxiliary writer that is replaced in the last 15 s of the dump. Nothing promises that.

CI now runs the unit tests after `lab`, not beside it.
