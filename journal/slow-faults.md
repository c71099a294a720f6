# Slow links, disks and CPUs as faults

## Problem

Version 0.2.0 lost data to a slow server on separate machines, and no test on one machine showed it. The seeded simulation had
only latency faults, at rates at which a writer's memory holds minutes of data.

## Faults

- **`slow-link`** is a token bucket filter on both ends of the server's veth pair. It needs no root, and no netem. Its queue of
  50 ms and its drops make TCP behave as it does behind a slow switch port.
- **`bench slow-server`** measures what the server uses, instead of deriving it from the declared rates, because a server's load
  depends on the copysets that other writers choose. A tenth of a core, the default of `slow-cpu`, is more than a daemon needs on `small`.
- **Chaos** draws link and disk rates of 5, 25 or 50% of the mean server's dump traffic. At `small`'s rates a writer's memory still
  hides a late save from the loss count, so the check of ring headroom is what catches it.
- **The seeded dumps** of `tests/simulation/slow_scenario.py` charge a slow CPU for each received byte. They have no packet loss.

## The property

No tick may leave the ring unsaved while a writer with a lease has the spare rate for it. Spare rate comes from the simulated
hardware's byte counters: for 3 s, the writer and a copyset of its lease each had twice the slot's rate unused, and the writer was
within its `slot_capacity`. A save after the ring's end counts as a loss, so memory hides nothing.

The property is silent where all of a slot's writers are slow, so the table also has all losses. It is for seeds 0 to 39, on virtual time.

| Version | Seeds that fail | Seeds that lose data | Slot-seconds lost | Peak unsaved age: median, worst |
|---|---|---|---|---|
| 0.2.0 | 0 and 28 by the property, 3 by a loss's reason | 5 | 40 | 6.6 s, 16.3 s |
| Routing by progress, cddc9a5 | 3, by both | 2 | 30 | 2.3 s, 16.4 s |

**Seed 3 is still open.** Three servers' CPUs drop to 3 and 10%, without a control plane. It loses 22 slot-seconds, where 0.2.0 lost 13.
One loss has the reason `frontend_down`, although the front-end works, and four fragments overrun while a standby has spare rate.
The causes were not determined.

## The audit and concurrent reads

The audit excused every tick that a concurrent read had asked for, once it had left the ring. Now the ledger also has what the read
was served, and the reader's address. Served ticks are judged as in 0.1.0, by the ring at the time when the data after them was served.
Only a logged fault on the reader's server or on the front-end excuses them.

`test_discarded_reads.py` makes the real writer record one served concurrent read as `frontend_down`. The audit of 0.2.0 reports no
violation for it, and this one reports `hidden`. No test was replaced.

## Not measured

Routing by progress has not run on separate machines. That leaves open the rack losses at 55% and 85% of plain TCP, a slow server or a
full disk there, the repair rate, and Reno against BBR.
