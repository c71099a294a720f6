# Unexplained failures under load, tried again

The machine had 32 virtual cores, of which its host took up to 28%, and other work ran beside each trial. `lab` was not run.

| Lead | Trial | Result |
|---|---|---|
| `storage_unreadable` never appeared | 752 slots on 3 cores, and the simulation | Reproduced as a delay, and [fixed](bugs/repair-pass-waits-for-each-log.md). It may also be the slow repair on `lab`. |
| A cell borrowed twice for one failure | Five of one cell's eight servers lost power on `two-cells`, on 4 cores, twice | Three and five loans, and no fault. In the traced trial the first had exactly the 88 slots that were lacking. Nine more followed while the full cell had unserved slots, and were returned within 13 s. Each slot moved once. |
| Two lossy racks got each other's auxiliary writers | `test_auxiliary_writers.py`'s dump with three controllers starved in turn, and with all at 2% of a core, six seeds each | No loss, and every first auxiliary writer was in a healthy rack. The peak unsaved age was 4.0 to 7.0 s, and 2.5 to 3.0 s. |
| A loss with slow etcd commits | `kill_owner_while_store_commits_are_slow`, seeds 0 to 39 | No loss |
| A loss in `leader-rack-loss` | The loss of a row with all active controllers in a dump, on 752 slots and 3 to 6 cores | No loss in the trials that passed. On 4 cores, 3 of 5 ended early because not every slot had a new owner within 10 s, and their data was not checked. On 6 cores, all passed. |
| An unrepaired archive copy, a hung simulator, a stall when an etcd member rejoined | Not tried | The first was [found by the scrub](live-followers.md#bursts) only in the last seconds of its trial. |

## Duplicates in `noise` on `small`

`runctl bench noise --profile small --duration 6m --seed 90417` on 4 cores moved no slot and lost nothing. **It still fails, with 7.2% duplicates against
a limit of 5%.** In a trial of 100 s with 6.7%, each duplicate was matched with the stalls of its slot's two writers:

| Within 1 s of | Share of the data |
|---|---|
| No stall, so only the 1% of lost packets | 2.8% |
| A partition of either writer's rack | 2.8% |
| A pause of either writer's server | 1.0% |

No single cause stands out. A report that TCP must retransmit arrives after 0.2 s, and a standby takes over after 0.15 s, so fewer duplicates would need a slower
takeover. The limit was set for `lab`, where each stall hits far fewer of the writers: on `small`, standbys saved 10% of all data first.

A slower takeover was then tried: with `TOLERATED_ALARM_COUNT` at 0, every false alarm lengthens the standby delay. Trials of 90 s on 3 cores had 5.6% duplicates with it and
5.6% without it, one each, and other tests ran beside the first. It was dropped. So the bug is open. It costs disk space and no data. The expected failure is
`test_noise_benchmark_saves_little_data_twice`, which is not strict, because one trial had 4.5%.
