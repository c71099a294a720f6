# Status said that data was lost when etcd returned

**Symptom.** All writers restarted while etcd was cut off, and resumed their leases. When etcd returned, status briefly had the condition `slots_no_capacity`, "so their data is lost". Nothing was lost.
It showed in 3 of 18 simulated seeds. In the one that was traced, it lasted under 0.15 s and raised no alarm.

**Cause.** The cell controller learns that the old writers have exited before all new ones have connected. It finds no room for some slots, and commits them without an owner. That commit waits for etcd, and is applied 15 s later,
when it is long outdated. The next commit gives them owners. In between, a slot without an owner had the state `no_capacity`, although its resumed writer was reporting that it captured.

**Fix.** Such a slot is `recovering` while a writer with a valid lease has a current report that it is capturing. Only the shown state changes: no lease, timer or message does. Another wording was rejected, because health
would still be `degraded`.

**Limit.** We also delayed etcd's replies by up to 0.2 s after its return, and started all writers but one 0.1 s late. The condition then showed in 5 of 12 seeds without the fix, and in 1 with it. Another seed briefly showed
"have overrun their ring, or came within 2 s of it", with or without the fix. Neither was traced, and no seed lost data.

**Test:** `test_slots_that_resumed_writers_save_show_no_shortage_when_etcd_returns` in `tests/simulation/test_unknown_state.py`.
