# A link check outlived its configuration

**Symptom.** `test_cabling_and_data_host_change_in_mid_run` failed once in CI. It moves one front-end's cables, waits for health, and moves
them back. The second `apply` was refused: "12 slots would have no capacity".

**Cause.** `apply` asks the cell which readout processes are cut off from a front-end to which they are cabled. The cell kept that answer for
1 s. At the first `apply`, the cables had already moved, so the four old servers were rightly cut off. The second `apply` came within that
second, and got the same answer, although the applied configuration no longer cabled those servers to anything.

**Evidence.** With a log line per check, three runs of the test had 1.79, 2.16 and 1.75 s between the ends of the two checks, each of which
takes 0.7 s when a link is cut. So the cached answer had expired by only 0.05 to 0.5 s. In the first run it named exactly the four servers.
The failure itself did not recur in those runs. A unit test shows the stale answer.

**Wrong guess.** The simulator follows an applied change of cabling by itself, and might have undone the test's second change. That would
have cut no link that the check uses.

**Fix.** An answer holds for one generation of the configuration.
