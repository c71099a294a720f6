# One placement function, on one list of working processes

## Problem

Five places answered "do these slots fit?", each in its own way, and they disagreed:

| Caller | Search | Processes that counted |
|---|---|---|
| The controller | Greedy, chains of moves, and a search for exchanges | Reachable and not draining |
| `apply` | Greedy from scratch, over all cells as one | Servers that are not down or drained |
| The check before a drain | Greedy | Reachable and not draining |
| A drain's warning, and `config check` | Two sums of counts per cabling | Live servers, or all |

So a slot stayed `no_capacity` where `apply` had found room, a drain counted servers that were cut off from the front-ends, and
shortages in overlapping cablings had no warning. The search for exchanges took seconds in a cell without bandwidth.

## Decision

`add_slots` in `capacity/relocation.py` is the only search: free room, a bounded search for chains of moves, and then a complete
placement from scratch. The last step does not depend on the present owners, so the controller reproduces what `apply` found.
A test starts it from 3,000 random states. `apply` now places each cell alone, and then lends free room, as the controllers do.

Seconds of CPU time and slots placed by one search, in cells of 200 processes and 750 slots of random rates, with two seeds for
each bandwidth. Each figure is from one run, on a shared machine.

| Bandwidth per process, and slots without an owner | Exchanges (before) | Complete placement by the balanced greedy | Packed by bandwidth (chosen) |
|---|---|---|---|
| 2,000: 53 and 52 | 1.21 s, 21; 1.49 s, 18 | 0.29 s, 8; 0.24 s, 6 | 0.21 s, 22; 0.19 s, 20 |
| 2,100: 34 and 42 | 1.06 s, 28; 0.94 s, 24 | 0.22 s, 9; 0.19 s, 9 | 0.19 s, 21; 0.20 s, 23 |
| 2,200: 14 and 25 | 0.08 s, 14; 0.64 s, 25 | 0.07 s, 14; 0.09 s, 25 | 0.06 s, 14; 0.06 s, 25 |

**The wrong guess** was that the greedy placement which `apply` used would do as the complete placement. It balances counts and
ignores bandwidth, and it failed two existing tests that the exchanges had passed. The complete placement now first gives each slot,
the fastest first, to the process with the most bandwidth left per free slot.

**Cost.** Where the complete placement was needed, it moved 223 to 369 of the 750 slots, against 196 to 219 before, although slots
return to their owners wherever they fit. In a true shortage, one search can place fewer slots than before (21 against 28 above), and
the controller searches again after the moves. Bin packing stays a heuristic: `apply` can refuse a configuration that has a placement.

Two more causes of the same symptom were found by reading. When `apply` lowered a `slot_capacity`, the slots with the highest IDs had to
leave, even one that was cabled only there; a simulation showed it, and now another slot leaves instead. And a chain of moves could not end in
the room of an excluded slot.

## Which processes work

A server that is cut off from a front-end or from storage sends heartbeats, and reports no fault once its slots have left.

| Option | Why not |
|---|---|
| The servers that reported a fault within one ring depth, as loans use | Ten seconds after the eviction, the server counts again. |
| Remember a fault until the server saves again | A repaired spare server never saves, so a drain or reboot would wait forever. A new controller forgets it. |
| Every server checks its links | Thousands of connections, twice a second while a drain waits |
| **Chosen:** a server that captures nothing, or has just reported a fault, checks its links | |

None of the others was built. The check needs no state, and ends with the repair. It misses a server that captures slots of one front-end and has never
tried another, and a lender's links to the borrower's front-ends. The controller's own placement still tries such servers, because a try is harmless there.

## Resumed leases

The planner counts a lease whose writer has restarted as ended, so that the restarted process has room for its own slot again. Counting
resumed leases there would have made it look full when etcd returns. So only health counts them, in a ledger of its own, and only while no lease can be granted.
The first test passed without the fix: the writers restarted before the controller had noticed the outage, and its pending commits hid the false alarm.

## Tests

`tests/unit/capacity/test_relocation.py`, `tests/unit/controller/test_drain_warnings.py`, and in `tests/simulation`: `test_relocation.py`,
`test_loan_forecasts.py` and `test_lease_succession.py`.
