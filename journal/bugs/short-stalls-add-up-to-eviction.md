# Short stalls added up to an eviction

**Found by** the [`noise` benchmark](../saturated-links-and-disks.md), and again by a model that ran it with seed 90417.

**Symptom.** Stalls of at most 2 s moved healthy slots, although the eviction timeout is 3 s.

**Cause.** A trace of the controller in that benchmark showed an owner counting as superseded for 2.6 s, across two stalls. Its share of the saved ticks is an average, which
does not recover in the 0.1 to 0.4 s between them. On virtual time, two partitions of 2 s with such a gap moved the slot in 12 of 24 trials. The benchmark's own moves were not traced.

**Fix.** The 3 s start again after each silence, up to 7.5 s in all. Only pausing them during the silence did not suffice: a writer needed up to 2 s after a partition to save again.

**Test.** `tests/simulation/test_consecutive_stalls.py`. The one rerun of the benchmark, before this change, moved no slot and had 4.5% duplicates. So the earlier 7.1%, against a limit of 5%, is unexplained.

**Cost.** A writer that is silent most of the time, but never for 3 s, is evicted after 7.5 s instead of 3. Its standby saves meanwhile.
