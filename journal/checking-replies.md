# Checking what clients are told

## Problem

The release reported `healthy` while a module lost everything, and acknowledged alerts that it never saved. Chaos, the
seeded simulation and the promise check all passed it: they compared the stored data with the cluster's own records, and
never with a status reply.

## Design

| Question | Choice | Rejected |
|---|---|---|
| When is a slot stalled? | Requested ticks are due, and storage acknowledges none, by the generators' clock. | The reported `unsaved_age_s`, from which health is derived. The faults' times, which miss unforeseen causes. |
| Which reply is false? | One whose whole call lies over 3 s into an outage. A retry counts from its first attempt. | Any reply that arrives then: it may have been true when it was sent. |
| What must an alert cover? | The reply's window, and the one that the client's own times give, within 0.5 s. | The dump's record or the reply alone: a wrong clock shifts both. |
| What acknowledges an alert in the simulation? | The real dispatcher and relay. | A commit by the simulated operator, which cannot lose an alert that only agents hold. |

The promise check imports nothing from runctl, so it derives outages from the losses in the exports. It misses a stall
that loses nothing; the other two see it.

## False alarms

7 of the first 400 seeds of the `health` mixture failed, and one of the next 1,600 ordinary seeds, through errors in the evidence:

- Losses of the backfill log were counted, although readers got those ticks from the raw log.
- "Stored" meant acknowledged to a writer, but a writer can die between the sync and its acknowledgement. It now means read back.
- A dump's look-back was dated from an earlier schedule that had briefly covered the same tick.

## Bugs found

| Bug | Frequency | Fix |
|---|---|---|
| After a blackout, a new controller without a detector time answered `at_risk`, 3 to 6 s into a stall of every slot, and runs started. | 11 of 1,600 seeds | a127c68 |
| A cold start adopted the only front-end's clock although it was 30 s ahead, and recorded losses for the future. | 2 of 1,600 seeds | 5c7c833 |
| With that clock 30 s behind, health was `at_risk` 3.1 s into a stall. | A scripted test | 7c12705 |

## The checks fail without the properties

| Check | Mutation | Result |
|---|---|---|
| Simulation | Four in `test_mutations.py`: outcomes ignored, a degraded partition starts runs, a second alert does not extend its dump, and agents' alerts are never recorded | Each is caught by the new property. |
| Chaos | `hide_slot_conditions`, 100 faults | `healthy` 3.3 s into an outage, with a passing audit |
| Chaos | `shorten_lookback`, 25 faults | 1.5 s of the window is neither stored nor lost. |
| Promise check | The same two | `check_health` fails; `check_alert_windows` and `check_alerts` fail. |

Mutations were used because the release has no `frontend-link-down` or `frontend-clock` to run these scenarios with.

## Results

All were on `small` or in the simulation, on 32 shared cores with load averages of 20 to 250.

| Log | Check | Result |
|---|---|---|
| Segments | Seeds 0 to 1,799, and 500 each of `health` and `alerts` | No failure, with 393 outages, 158,934 health claims and 10,328 acknowledgements |
| Segments | Chaos, 100 faults, seeds 2 and 3 | No violation; peak unsaved age 3.7 s and 2.8 s; least headroom 2.8 s and 3.9 s |
| Segments | Promise check, seed 2 | No violation in 11,753 calls |
| Standbys | Promise check, seed 2 | No violation in 11,434 calls, 24 runs, 9 dumps and 5 outages |

The last run also fails a rack and sends an alert while every controller and etcd member is frozen for over 12 s. Clients
see no progress then, so the step kills every writer before the outage ends: a tick that only a queue held becomes a loss.
On the release that step gives 15 `ring_overrun` gaps, and with standbys none.
