# `restart cluster` left a full cell's slots without an owner

**Found by** an independent model tester of clusters with several cells.

**Symptom.** Slots had no capacity for up to 7 s, although another cell had room.

**Cause.** The restart first moves a rack's slots. A move never borrowed, so it was refused, and the owners restarted with their slots.

**Fix.** That move requests a loan outside the rack, and waits up to 3 s for it. The restart's final rebalance moves the slots back.

**Test.** `test_move_before_a_rolling_restart_uses_the_room_of_another_cell` in `tests/simulation/test_loan_forecasts.py`.

**Cost.** About 1 s more per rack for a full cell, and 3 s if no cell has room.

**Excluded slots.** A model tester found by reading that the move waited for room for excluded slots too, which no cell lends. One such slot made a full cell refuse
the whole move. It now stays on its server. The test is `test_excluded_slot_without_room_does_not_block_the_move_before_a_rolling_restart`.
