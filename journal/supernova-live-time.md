# Supernova live time

Two of five bursts lost their raw data while `report uptime` said 100.000%: it measured only whether runs saved. The figure that was
missing is the share of time in which a burst would have been seen and completely dumped. This decision still holds.

## Where it comes from

| Option | Result |
|---|---|
| Derive it from run records, as uptime is | They say nothing between runs, and a hung trigger is not an absence. |
| Integrate health, or its alarms | Health starts 2 s after a stall and ends 3 s after it, or 13 s after a loss. That cannot be within 2 s. |
| Record each moment as live, and revise it later | A controller that fails before the revision leaves blind time recorded as live. |
| Summaries with a watermark | Chosen. |

Twice a second each source gives a summary: findings, and a tick before which everything else is proven. A tick is decided when every
source has passed it, and never revised. There are two sources, the slots and the followers. Only the first looks at single slots, so
a cell controller can push its summary, and a cell without a fresh one can be given as `unknown`.

## What counts

| Case | Decision |
|---|---|
| Between runs, or in a pause | Live, if idle slots are readable, storage would take a dump, and a follower reads the rings. If all read saved data, `follower_idle`. |
| A control plane outage | `unknown`. It is probably live, but proving it needs every writer and follower to keep a history and hand it in afterwards. That is a second mechanism for minutes a year, so it was not built. |
| A cut-off or starved controller | Its proofs count, and its findings become `unknown`. |
| A hung trigger | Only the ticks that it processes later than the lag limit. An alert for the others has its whole look-back. |
| An absent trigger | The whole absence, although one that returns within the lag limit misses nothing. The error is on the safe side, and matches the run's `process_absences`. |
| One of several replicas | Dead. The example trigger would still fire, but a real one may need its slots. |
| A replica whose agent is silent | Its checkpoints decide, because it may be working. |
| Excluded slots | Dead, or an operator could raise the figure by excluding what is broken. It is the last cause, so it can be added back. |
| No required follower | Live, and reported as `supernova_unwatched_s` with a sentence in the command and the console. Counting it as dead would give a lab whose trigger is in hardware 0% for ever. |
| Before the first record | `unknown`. |
| The latest second | `pending`, and outside the fraction, which otherwise could never be 100%. |

Not counted: a fault also cuts into the dump of a burst up to `dump.duration_s` before it. Counting that would add 100 s to each fault, and hide
its length. Nor is it checked that the disks have room for a whole dump, only that they would begin to take one. Without a required
follower, API servers that hang without exiting are not noticed.

## Storage

One key per day has at most 100 segments, and beyond that the shortest neighbours are merged with their totals. A key per interval was
rejected, because a trigger in a crash loop would make 20,000 a day and push real history out of a count limit. With an in-memory store,
a year's report took 0.04 to 0.06 s at 4 segments a day (146 kB), and 0.36 to 0.51 s at 98 (2.9 MB).

## Measurements

`tests/cluster/processes/test_live_time.py` on `small`, three runs on a shared machine with a load average of 65 to 150 on 32 cores. The
error is the reported dead time minus the blind time. On 0.2.0 the report has no such field.

| Blind interval | Error (s) |
|---|---|
| The trigger is absent for 8 s | +0.2 to +0.4 |
| It hangs for 12 s, of which 7 s are blind | +1.0 to +1.1 |
| A front-end is down for 7 s, between runs or in one | 0.0 to +0.5 |
| One link is down for 7 s, in a run | +0.1 to +0.3 |
| The same between runs, where only probes find it | -1.0 to -0.4 |
| Storage is left in one rack for 7 s | -0.6 to -0.1 |
| An exclusion of 5 s; a pause of 5 s with a follower of saved data | -0.2 to +0.5 |
| The controllers are paused for 10 s | +0.3 to +0.6 |

In single trials, a rack's loss in or between runs, a dump and a paused agent cost nothing, the loss of the trigger's server 0.5 s, and a killed
controller 1.6 s.

A hang seems to start at the last checkpoint, up to 1.1 s early. It also seemed to end 0.8 to 1.0 s late (six hangs), because the first
checkpoint after it still has the old position. The follower now stores the next one after 0.3 s, which gives 0.3 to 0.6 s.

## A false lag

One run showed a healthy follower of saved data as 10 s behind after a pause. Every tick below a log's trimmed tick counted as saved,
including holes whose gap records it had not read yet. That would degrade a partition. It did not recur in three attempts on real clusters,
so `test_follower_lag.py` has the order of events. Each scan now carries over the previous backlog instead.

## The cost in an idle cluster

Live time was first committed twice a second, and the controller's tick, from which outages are recorded, once more. They now share one
read and one commit per second. On virtual time, 30 idle seconds took 96 commits before, and take at most 38 now, six of them trend samples.
The price is that a controller that fails loses up to 1 s of decided segments instead of 0.5 s, which are then `unknown`. The errors
above were measured before that change. Summaries are still taken twice a second, because their interval sets the error at each edge.

etcd compacts history that is older than 30 s, and so holds at most about 60 versions of the two keys: 0.5 MB with a full day's record.
No controller or API server watches them, and no command compares them, so a command shares only etcd's log with this commit. That follows
from the code; the effect on a command's latency was not measured.
