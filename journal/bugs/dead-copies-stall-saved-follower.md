# Dead copies of some slots stalled a follower's other slots

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** After the servers of one cell had lost power, a follower of saved data got nothing from the healthy cell for 13 to 17 s.

**Cause:** A batch waited for all its reads from storage nodes. A read whose copies have just died waits 10 s for the last of them, and then tries again. It also waited up to 5 s for each
cell's controller, which is busy just then, in a loop that all followers of an API server share.

**Fix:** A batch waits for those reads for 1 s. The unfinished ones go on in the background, as the archive's do, and a later batch takes their result. So a slow disk still delivers. A query of a cell's controller does the same, unless there is nothing else to read.
With hundreds of dead logs, their ranges were the oldest and still took all readers of each batch, so ranges whose nodes have all failed recently go last.

**Test:** `test_slow_copies_of_one_slot_delay_no_saved_data_of_another` and `test_slow_controller_delays_no_saved_data_that_the_writers_locate` in `tests/simulation/test_follower_faults.py`, and `tests/unit/archive/test_dead_copies.py`.

The tester's script then had one stall, of 3.7 s, in one trial of `two-cells` on six cores.

**Cost:** An API server holds up to 256 such results, for up to 60 s.
