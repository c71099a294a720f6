# Frequent alerts still block commands on a very slow etcd

This bug is open. No data is lost, and every dump was complete.

**Problem.** A model tester added 0.3 s to each sync of every etcd member of `small`, on four cores, and sent about 8 alerts a second to all API servers.

| Code | `run next` without alerts | With alerts |
|---|---|---|
| [Paced batches](../alert-batches.md), pause of at most 4 s | Not measured | Succeeded after 19.6 s, when the alerts had ended |
| The same | 11.3 s | Outcome unknown after 20.3 s |
| Pause of at most 10 s | 9.0 s | Outcome unknown after 32.8 s |
| The same | 9.2 s | Outcome unknown after 18.3 s |

**First guess.** A command makes about five reads, and etcd answers each only between its syncs. One attempt then outlasts the pause, so the next batch makes its compare fail.
The simulation confirms that mechanism, and a limit of 10 s removes it there.

**Why that was not kept.** The real command still failed, now because etcd did not answer within 2 s. A longer pause also delays the dumps' numbers and timed stops.
A trace on saturated cores showed the run controller losing its term, and all three API servers committing in its place, most often without a reply in time.

**Not tried.** One read for all of a command's keys; fewer reads of etcd for an alert that only extends an open dump; a store timeout that follows the measured latency.

**Test.** The expected failure in `tests/simulation/test_alert_backlog.py` has only the first mechanism. Repeat the trial above to check a fix.
