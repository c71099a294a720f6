# A live follower skipped data after a first start under a wrong clock

**Symptom.** A live follower first started while the clock was an hour ahead, and ended before it had delivered anything. After a restart it skipped the ticks since that first start.

**Causes.** Only a confirmed clock corrected a first position, and a live follower does not wait for one.

1. If the wrong time had passed, the follower advanced from it, and could not be corrected any more.
2. Otherwise its own rewind came before the server's correction, and went back by only a ring's depth. This was found while fixing the first.

| Option | Result |
|---|---|
| Store the disputed slots, and add their ticks later | Rejected on paper. A lost reply looks like a processed range, so it needs an acknowledgement, and it races with the rewind. |
| Always correct by the earlier of the two clocks | Rejected on paper. A late wall clock would move every new trigger back by its whole error. |
| Correct by the earlier clock once both have passed the position, and by the later one before | Chosen for 1. It stores nothing. A constantly late wall clock costs extra ticks for less than the downtime. |
| Give the follower the first position and its age, for its rewind | Chosen for 2. The rewind still needs no etcd. |

**Tests.** `tests/unit/api/test_follower_first_start.py`.
