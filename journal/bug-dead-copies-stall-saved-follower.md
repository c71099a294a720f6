# Dead copies of some slots stalled a follower's other slots

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** After the servers of one cell had lost power, a follower of saved data got nothing from the healthy cell for over 5 s.

**Cause:** A batch waited for all its reads from storage nodes. A read whose copies have just died waits 10 s for the last of them, and then tries again.

**Fix:** A batch waits for those reads for 1 s. The unfinished ones go on in the background, as the archive's do, and a later batch takes their result. So a slow disk still delivers.

**Test:** `test_slow_copies_of_one_slot_delay_no_saved_data_of_another` in `tests/simulation/test_follower_faults.py`.

**Cost:** An API server holds up to 256 such results, for up to 60 s.
