# While one cell was off, no alarm cleared

**Found by:** an independent model tester of clusters with several cells.

**Symptom:** An acknowledged alarm about another cell's front-end never cleared, so the next outage of its 376 slots raised
nothing.

**Cause:** While any cell's state was unknown, the run controller retained every raised alarm.

**Fix:** It retains only the slots, daemons, servers and disks of the unknown cells (`controller/run/unknown_cells.py`), so an
alarm that cells share shrinks and can grow again. An alarm of a whole cell that names none of these, such as
`storage_insufficient`, is retained if the unknown cell has one of its modules.

**Test:** `tests/simulation/test_unused_cell.py::test_alarm_of_another_cell_clears_and_recurs`
The tester's script stopped in its set-up, because the cell reported `storage_insufficient` and not `controller_isolated` in three power
losses. It passed with the cell's controllers paused instead.

**Cost:** One pass over the slots and daemons in each poll while a cell is unknown. Not measured.
