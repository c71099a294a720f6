# All of 2 replicas, or any 2 of 3

**Status:** superseded by [save-first](save-first.md). A writer still makes two copies, but on any two nodes of its nodeset.

With all of 2, a writer waits for a timeout when one replica dies. With any 2 of 3 it does not, so the quorum should lower
the peak unsaved age of a rack loss. Commit `8cbcc4f` builds it; run it with `--set replica_count=3`.

`runctl bench rack-loss --profile small`, alternating, with the same seeds, three pairs on each of three 8-core machines:

| Design | Peak unsaved age (s) | Median | Audit |
|---|---|---|---|
| All of 2 | 0.494, 0.471, 0.438, 0.447, 0.503, 0.441, 0.453, 0.484, 0.408 | 0.453 | 9 of 9 passed |
| Any 2 of 3 | 0.514, 0.484, 0.482, 0.483, 0.578, 0.483, 0.497, 0.463, 0.446 | 0.483 | 7 of 9 passed |

Neither lost a tick. The guess was wrong: the peak belongs to the slots whose owner died, and no write quorum helps them.
Their takeover must instead fence two replicas, and everything writes 1.5 times the bytes. The two audit failures are
ranges on two replicas of a segment that lists three; the experiment does not backfill a lagging replica, which a full
version would need.

All of 2 stays. Its timeout is 0.25 s on `lab`, so a slot that loses only a replica peaks at about 0.4 s, below the
orphans. The comparison was not made on `lab`, nor with slow disks, where a quorum should do best.
