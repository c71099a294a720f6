# Following a slot that the configuration has removed

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** A follower that was behind on a removed slot got neither its remaining data nor a gap. `GET /slots/N/log`
ignored `wait_s` for such a slot, so `follow_slot` polled without a pause.

**Cause:** `POST /follow` skipped the slot, and the next checkpoint dropped it, although its log stays readable. In `GET
/slots/N/log`, only the path without a wait could refuse an unknown slot, so every slot outside the configuration took
it.

**Fix:** `POST /follow` reads the log. A checkpoint keeps the slot until a controller says that the log has no saved
tick after the position. `GET /slots/N/log` first opens the log, which refuses an unknown slot, and then waits. A
removed slot keeps its cell, so this also works with several cells. A tester of that fix found two more
cases. A slot with one stream is now read from its only log, and a follower whose slots have all been removed first reads what they have saved.

**Open:** A live follower still drops the slot at once. Keeping it in the checkpoint is a change of one line, but the read
was rejected on paper and not built. An API server cannot tell a removed slot from one that it has yet to learn of, whose
ring has data that the log calls `not_requested`. So it could serve only ticks older than a ring depth, and a trigger that
keeps up would hold the slot for that long. Meanwhile each reply has `Runctl-Try-Next`, so a dead API server would delay
the rings' data on every rotation. Those records would be too late for an alert anyway.

**Test:** `tests/cluster/processes/test_removed_slots.py` and `tests/unit/api/test_follower_shares.py`.

**Cost:** One more query to the controller for each checkpoint and read that names a removed slot. The backlog of such a
slot does not count in `lag_s`.

**Since fixed:** [the spec records when a slot leaves](../departed-slots.md).
