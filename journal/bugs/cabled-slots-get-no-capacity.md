# Cabled slots got no owner beside spare capacity

**Found by** an independent model tester of the data path.

**Symptom.** In a run, `apply` added four slots that were cabled to two servers with a capacity of 3. Each of those owned two slots that could run anywhere. Two of
the new slots lost all their data as `no_capacity`, while room for ten was unused.

**Cause.** The check of `apply` places all slots anew, but the controller only used free room. The same could follow a failure, a narrower `placement`, or a
fast slot under a bandwidth limit.

**Fix.** If a slot fits nowhere, the controller searches for moves of other slots that make room, through any number of servers (`capacity/relocation.py`). The slot
is placed when the commits of those moves have begun. Nothing moves to a server that is being evicted, and no isolated slot moves or displaces another.

**Test.** `tests/simulation/test_relocation.py`, and `tests/unit/capacity/test_relocation.py`, which compares the search with brute force for cabling.
With bandwidth limits it is a heuristic. It uses only free room, not that of excluded slots or of another cell.

**Cost.** A healthy slot can move although its server has not failed. It is saved throughout.
