# Ticks that a writer had read were lost while storage was intermittently full

**Symptom.** `cluster/archive/test_slow_archiver.py` failed its audit in one of three runs with the rebuilt writer, at 856ef4b3. Slot 17 had 0.76 s as
`storage_full`, although a reader had received those ticks, and later ticks that were read at about the same time were saved. The archivers had just begun to free space,
so disks alternated between full and not full.

**Cause.** A writer discarded its queue when its nodeset was full, "because the data waits in the ring". After storage has been full for a ring depth, writers read the ring's oldest ticks, so it
does not. Another writer, with another nodeset, may also have skipped the claim. In the simulation, with disks that take one to three commits at a time, two of three seeds lost ticks that had been read.

**Fix.** A writer gives up no tick because of one refusal. Refused data leaves the queue, but stays in memory (`log/refused.py`), and is queued again when there is space or an alert raises its priority. It is reported as held, so nobody
records its loss, but not as claimed, so a writer with space reads it too. It does not count against the window, so it cannot delay a dump.

It cannot stay for ever: the log's final tick would stand still, and only archiving frees space. So it is discarded one ring depth after the latest read, if no later tick of the log is saved or held by another writer. The outcome is then
that of disks which filled a moment earlier, and the first loss is committed as soon as before. Otherwise it stays for a minute, like the data of a replaced writer.

| Option | Verdict |
|---|---|
| Keep refused batches in the queue | Their age makes the slot count as stalled, and their size fills the window of a dump. |
| Keep only a batch that later saved ticks follow | It misses the case in which the discard comes first. |
| Let a writer with space ignore claims near the ring's end | It costs duplicates when space is scarcest, and does not help a single writer. |
| Admit data that has been read into the dump reserve | The reserve would depend on the writers' queues. |
| Exempt `storage_full` from the audit's rule | It would hide an avoidable loss. |

**The 30 leases in 7 s** of that run are a consequence, and not a cause. Each change of a node's admission makes the controller renew the nodesets that lack space, and a writer keeps its data across a renewal. They are unchanged.

**Test.** `simulation/test_intermittent_space.py` and `unit/readout/test_refused_ticks.py`.

**Cost.** While such data is held, the log's later losses are `pending`. If storage stays full for over a minute, the hole is still lost.
