# A replaced helper was retired while it held ticks that had left the ring

**Symptom.** `test_storage_syncs_of_7_s_for_40_s_...` lost 0.2 s of one slot, once, at 87d2cf7d on a machine with other load. It then passed
16 of 16 repeats without a change. The slot's auxiliary writer had been helping, and was replaced 4 s after those ticks left the ring.

**Cause, inferred from the log and the code.** A replaced writer keeps its lease while it holds ticks and reports a low headroom. But its headroom
ignores ticks that any writer has reported as lost. A new auxiliary writer finds those ticks gone from the ring, and can report exactly that.
The holder then seems to have full headroom, and is retired and fenced with the only copy in its memory.

**Fix.** The controller also compares the held ticks themselves with the ring. `unit/slot_control/test_only_copy.py` checks that rule.
The loss itself was not reproduced, so another cause is possible. The logs have no line for a retirement, which would have settled it.
