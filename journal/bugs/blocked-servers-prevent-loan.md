# Room on servers that could not save prevented a loan

**Found by:** an independent model tester of clusters with several cells.

**Symptom:** When a power row lost its link to the front-ends, 28 slots stayed there, and a dump lost about 500 slot-s beside 200
spare slots in the other cell.

**Cause:** The forecast that decides on a loan counted every process that sends heartbeats, except the slot's owner. So each cut
server's slots fitted on another cut server.

**Fix:** The lease reconciler records the servers that report a fault of a front-end or of storage that the controller finds
working. For the slots of such owners, neither the borrower's forecast nor the lender's counts room on any of these servers. The
request names them, so a lent server that shares the fault is not lent again. A server that has never tried to save is still
counted, until it has. The check before a drain is unchanged, and still counts their room.

**Test:** `tests/simulation/test_loan_forecasts.py::test_room_on_servers_that_cannot_save_prevents_no_loan`

**Cost:** Two optional fields in `live/loans`. A front-end that only the controllers reach makes its cell try the other cells'
servers too.

**Later:** [one placement function](../one-placement-function.md) closed what this entry leaves open.
