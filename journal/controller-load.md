# Keeping queries from delaying a failover

**Status:** superseded by the work queue of [log-bookkeeping](log-bookkeeping.md), and by [cells](cells.md).

## Problem

Two of two chaos trials on `lab` lost data at commit 3c0aa1e, with peak ages of 32 and 20 s. Grants took 4 to 11 s. Earlier
failures of this kind had been blamed on other jobs starving the machine (`chaos.md`, finding 7). That was at most half
of the cause: a profiler inside the active controller showed it using up to 0.9 of a core, in loop iterations of 0.2 to
0.4 s. One etcd commit takes several iterations.

| Work | Why it had grown |
|---|---|
| The conditions about missing copies, in every health query | Linear in the segments that await repair, which reached 8,000 |
| Log progress and layouts, for `get runs` and the archivers | A fix to loss reasons, an hour old, computed each run's coverage again for every slot |
| The end of each inventory refresh | It judged all segments in one iteration |
| Archive planning | Its steps of 100 logs yielded with no pause, so every iteration had one |

`small` hides all this: twelve trials of 300 faults passed on nearly the same code.

## Options

- **Answer queries from a standby or a second process.** Progress reports go only to the active controller, so every
  report would have to be sent twice. Not built.
- **Only make each query cheaper.** Done, but the next slow query or busy client would bring the fault back.
- **A time budget per kind of query.** Kept. Each kind gets a tenth of the loop's time, and equal requests that wait share one
  reply. A reply is computed after its request arrived, so it is never stale. The delay is at most 0.4 s, below the API's
  timeouts. The cost is measured with the loop's clock across an iteration, so it includes other work, and is zero in the
  seeded simulation, which stays deterministic.

The budget, the cached coverage, the cached copy conditions and the sliced refresh were measured together, so their separate
gains are not known. Iterations that used over 0.1 s of CPU time and delayed a heartbeat by 0.2 s fell from about 35 in a
trial to 1. `chaos.md` lists the trials. The pause between planning steps came later and was not measured by itself.
