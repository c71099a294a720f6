# Slow writers lost data beside idle servers while the control plane was down

**Found by** [a loaded benchmark](../saturated-links-and-disks.md) and [seeded slowdowns](../endangered-slots.md). Both results had become documented limits.

**Symptom.** After a rack's loss, a busy slot's only standby was too slow, and 6.8 slot-seconds were lost. Slots with two slow writers lost 9 to 10.

**Cause.** Only a controller with etcd can give a slot a third writer.

**Fix.** While no controller can grant a lease, a leading writer that is 1.5 s behind asks other cabled readout processes to transfer single ranges from the
ring to its nodeset. Such a proxy has no lease and decides nothing. It appends under the writer's epoch, so fences apply unchanged, and only the writer counts the range as saved.
This also covers a last writer that is cut off from its front-end. A standing second standby was rejected without a trial: it adds a lease and reports to
every slot, and must be chosen before anyone knows which servers will be slow.

These variants failed on virtual time:

| Variant | Result |
|---|---|
| Ranges of 0.25 s, on new connections | A saturated writer's round trip takes seconds, so it still lost 0.6 to 2.7 slot-seconds. |
| The slow writer goes on reading | Its reads delayed its requests, and the headroom fell to -5 s. It now pauses while proxies succeed. |
| Writers skip the ranges that proxies have | In an overload, the headroom fell from 3.5 to 2.4 s, and refused ranges expired. |
| Proxies also with a controller, at low headroom | In an overload, later ticks overtook earlier ones that were then lost, which the audit rejects. |

**Test.** `tests/simulation/test_proxies.py`, whose four cases each lost 8 slot-seconds or more before. Seeds 3 and 76 of `slow_scenario` lose nothing with four values of
`SEED_OFFSET`. Seed 3 has no margin: in three of them, some ticks counted as saved only after they had left the ring. The benchmark on 18 machines was not repeated.
Two cases of `test_loss_reasons.py` no longer lost anything, so they now switch the proxies off to check the reason.

**Cost.** Nothing is sent while slots keep up. With a saturated writer, up to 18% of the saved ticks were duplicates, and the least headroom in six seeds was -0.4 to 3.6 s. In the simulated overload of 18 servers, the
least headroom was 3.4 and 3.1 s in two seeds, against 3.5 s. The daemon protocol gains `TransferTicks`, and `ReportProgress` has a new reply.
Proxies are chosen from the configuration with which the writer started.

**Later.** Seed 3 failed with 3 to 5 of 12 values of `SEED_OFFSET`. A starved owner runs only every few seconds, and waited for one more turn to see that its backlog lasted. Its standby
never led for long enough to ask. Now low headroom needs no second observation (1 of 12 failed), and a helper may ask too (0 of 12). Seed 89 went from 2 of 8 to 1 of 12, and still has no margin.
