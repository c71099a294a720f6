# An unreadable archived range delayed every batch of a follower

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** With the surface link cut and part of its backlog archived, the trigger sent its alerts up to 22 s late, and their dumps
were incomplete.

**Cause:** A batch waited for all its ranges. Each unreadable one cost 2 s, 32 at a time, in every batch. Followers of saved data
waited in the same way.

**Fix:** `BackgroundReads` lets a read outlive its request, and a later request takes the result. A live batch waits 50 ms for data
that is not in the rings. A saved batch waits 2 s for the archive, once, and then goes on with the data underground. A plain timeout
was rejected, because a source that is always slower than it would never be read.

**Test:** `test_unreadable_backlog_delays_no_batch_of_the_rings`, and `tests/unit/archive/test_follower_batches.py`.

**Cost:** A batch can have 8 MiB from the archive and 8 MiB from storage. An API server keeps an untaken result for 60 s. If the
archive needs over 2 s, a slot's records arrive out of order. Throughput was not measured.
