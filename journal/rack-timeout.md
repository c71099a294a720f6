# Detecting the loss of a whole rack

**Status:** superseded by [save-first](save-first.md). A standby saves before any controller has noticed the failure.

## Problem

Detection was 0.36 s of a 0.64 s peak unsaved age. The failure timeout, 0.378 s on `lab`, is the 0.25 s stall tolerance
plus allowances for one process: a heartbeat interval, two lost heartbeats and scheduling delay. A rack has about 14
senders with independent phases, and any one heartbeat shows that it is alive, so it needs neither of the last two.

## Options

| Option | Verdict |
|---|---|
| Expire the others together with the first node that times out | The previous design. It saves a second transaction, but still waits for one whole timeout. Removed. |
| Treat 0.1 s of a rack's silence as a power loss | Not built. A 250 ms stall of a rack's switch would move 66 slots, and the design says that it moves nothing. |
| Let a spare owner copy the ring before the timeout | Not built. The grant, the fence and the chain change remain, and they are most of a takeover. |
| **A rack timeout of 0.25 s plus 1.5 heartbeat intervals** | Kept: 0.285 s on `lab`. It needs at least three live servers, so it still takes three lost heartbeats to mislead it. |

The timeout is never below 1.5 flush intervals. Storage must have time to report the owners of a rack that is cut off
only from the controllers. So on `large` it is 0.81 s instead of 0.89 s, and gains little.

## Gain

Commits 7fc40e3 and ea0da52, alternating three times on an idle 32-core machine. The only other difference is in
`release`. Figures are seconds, and * marks a fault in the look-back.

| Figure | Before | After |
|---|---|---|
| `rack-loss`, peak age | .662 .688 .899* .872* .580 .609 .612 .960* .724 .604 .718 1.060* | .535 1.020* .817* .517 .563 .621 .741 .564 .521 .585 .562 .543 |
| Its median after the look-back | 0.637 | 0.563 |
| `rack-loss`, median time to resume | 0.558 | 0.487 |
| `peer-rack-loss`, time to resume | .400 .408 .394 .390 .425* .393 | .372 .375 .374 .373 .369 .373 |

## Cost

A stall of a whole rack for 0.285 to 0.36 s now moves its slots. `noise` stalls single servers, so it does not guard this
timer. With its injector changed to stall whole racks, a trial of 2 minutes had 233 stalls of up to 0.271 s under 1% packet
loss, and moved no slot and no controller. `tests/simulation/test_rack_detection.py` covers pauses and network cuts.

## A rack that sends but does not receive

Its heartbeats continue, so only the lag timeout evicted it, after 2.7 to 4.3 s, and sometimes onto its own neighbours. In
a chaos trial on `lab`, with an alert 0.4 s after the cut, that lost up to 1.1 s of some slots' look-back.

A readout process that has no reply from any front-end now probes all controllers, and suspends its heartbeats if none
answers within the failure timeout. The ordinary detection then applies, with probation; the simulation test requires the
move within 1.5 s. Acknowledging every heartbeat would have doubled the controller's largest steady cost.

The first version stayed suspended after its connections had closed. With the front-end down and all controllers
isolated for 5 s, healthy owners were then evicted in 10 of 10 seeds. A process with no connection now sends heartbeats.

## A controller whose own partition ends

That review also found an older fault. A controller counted its own isolation as the owners' silence, so the first process
that it heard again got the others' slots: in 84 of 120 simulated isolations of all controllers. When a member returns while
most are silent, those that went silent with it now get a new failure timeout. None of 384 isolations then moved a slot,
and the simulated takeover times did not change. The simulation has no TCP backoff, which could still delay a return.
