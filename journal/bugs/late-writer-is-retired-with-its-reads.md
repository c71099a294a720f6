# A replaced writer whose reports were late was retired with the ticks that it had read

**Symptom.** On starved servers, an auxiliary or replaced writer read ticks that were then recorded as lost. In `simulation/test_starved_reads.py`, this happened in 11 of 40 trials.

**Cause.** A replaced writer keeps its lease while it reports the only copy of some ticks. A writer without a current report counted as holding none. In each case that I traced, the writer was alive, its report was overdue, and its reply
was waiting in its socket or its queue when the lease was retired.

**Fix.** It is the same rule as [for full storage](full-storage-discards-read-ticks.md): ticks that a writer may hold are not given up for up to a minute. A replaced writer keeps its lease while it has not been silent
for the eviction timeout, and any writer's oldest unsaved tick is older than that timeout.

I first applied this only to writers without a current report, and tried these conditions:

| The slot counts as behind if | Trials that lose a read |
|---|---|
| Never, as before | 11 of 40 |
| No writer keeps up | 0 of 20, but it also delays the retirement while a front-end is down between runs |
| A writer `is_behind` | 7 of 40. Starved writers report faults, and a writer with a fault is never `is_behind`. |
| **A writer's unsaved age exceeds the eviction timeout** | 0 of 40 |

The last was luck: after unrelated changes reordered the events, 2 of 40 failed. A writer with a current report and nothing held was retired, then heard no other writer, and read before it learned of that. So the rule
now ignores the report, and 0 of 40 fail. The trials lost 2,829 s of their logs before, and 2,832 s after, so the longer leases hardly change the overload.

**A second bug** showed when the events were reordered: `no_capacity` for a shortage of CPU time alone, in 1 of 16 seeds before this fix and 2 of 16 with it. A starved owner was evicted for silence, no process had room, and the slot was without
an owner until that process answered again. Such a loss is now `cause_unknown` if any readout process has returned from a silence of the eviction timeout, without a restart, within the last ring depth; 0 of 24 seeds then fail. I first ended the shortage's claim only when the evicted owner returned, but
losses are committed before that.

A slot without an owner keeps no such lease: its replaced standby would then save it beyond its capacity.

**Limit.** After a minute, the lease is retired although the slot is still behind, and its writer can begin a read before it learns of that. Closing this needs an acknowledgement before each retirement, which a starved writer would delay.

The expected failure in `test_expiring_lookback.py` is of another kind. Its ticks expire before their first read.
