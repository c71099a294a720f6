# A very slow disk stayed in its nodesets

**Found by** an independent model tester of the data path.

**Symptom.** With storage in three racks and one disk at 20 s per sync, health returned to `healthy`. A rack loss then cost half of the slots
about 200 slot-seconds of a dump, beside a healthy disk in the slow one's rack.

**Cause.** Nodesets were rated without latency. And since writers avoid a slow disk, its samples expired, so it reported that it was fast again.

**Fix.** A slow disk writes a small commit every 2 s until it is fast, and reports the lowest latency of its last three reports. A nodeset is replaced
if it has no spare without its slow nodes and a better one exists. Replacing every slow node was rejected, because each change is a new epoch for all slots of a writer.
A disk at over 0.5 s is no spare for health either. Fences' copies use the same ranking.

Random layouts showed that the new ranking could choose a nodeset that it rated below the best, in 2 of 6,000, which would have been replaced again and again.
The best one is used then.

**Test.** `tests/simulation/test_slow_disks.py`. The tester's case loses nothing on the real cluster.

**Cost.** One field in the storage report, and those commits. Speed was not measured.
