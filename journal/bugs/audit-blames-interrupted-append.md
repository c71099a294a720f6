# The audit called the ticks of an interrupted append `hidden`

**Found by:** the trials of [an upgrade](../upgrade-switch.md#what-remains). `small` with 300 slots on four cores had all its readout, storage, controller and API daemons killed twice,
5 s apart, with an alert between. Three of three such trials had one or two violations: 1 s of a dump was "recorded as ring_overrun, but the ring still held them".

**Cause:** The audit. The front-end's ledger, the fault log and the save traces of one such slot show this, in seconds from the first lost tick:

| Time | Event |
|---|---|
| 7.7 to 8.3 | A restarted writer is served the raw ticks from -1 to 2, in sequence. None of its appends is acknowledged. |
| 9.1 | It is killed, with the storage nodes. |
| 10 to 11 | Ticks 0 to 1 leave the ring. |
| 12.7 | The next read starts at the ring's oldest tick, 2.7. |
| Later | The log has ticks 1 to 2, which a fence found on disk. Ticks 0 to 1 were on none. |

The audit's rule was that a gap's ticks must have left the ring when the data after it was served. That assumes that appends reach the disks in order. But they are pipelined
over several copysets, so a kill can keep a later one and lose an earlier one. The loss itself is real and was reported: no slot saved anything for about 12 s, against a ring of 10 s.

**Fix:** Lost ticks are excused if all of this holds. They were served in sequence with the data after them, and have left the ring. A fault began within two ring depths of their end.
The epoch of that data saved no tick after the fault's start.

**Test:** `test_killed_writer_may_lose_sequential_reads_that_its_later_append_has_overtaken`. Its other five cases each break one condition, and are still `hidden`.
The real trial was not repeated with the fix.

**Cost:** The ledger does not name the host of a sequential read, so any host's fault counts. A writer that discards served ticks within 20 s before such a fault, and whose epoch
ends there, is no longer caught.
