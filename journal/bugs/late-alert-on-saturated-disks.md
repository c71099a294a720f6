# A late alert on saturated disks lost the ticks after its oldest ones

**Symptom.** `test_earlier_alert_gets_the_whole_ring_while_the_disks_are_busy_with_its_predecessor` lost 0.1 slot-seconds with 3 of 8 values of `SEED_OFFSET`.

**Cause.** A writer buffers the ticks that have low headroom at their alert. While those waited for the disks, the following ticks reached low headroom too. The log's queue then looked like that of
an overload, in which buffering only delays the loss, so they were not read.

**Fix.** A log goes on buffering while it has late ticks queued, if its reads are quick. That passed with 9 of 9 offsets. Without the condition on reads, saturated links saved 441 to 498 MB/s
instead of 516 to 582, because the reads displaced appends.
