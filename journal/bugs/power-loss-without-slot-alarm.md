# A power loss of most servers raised no alarm for the slots that it stopped

**Found by:** an independent model tester who checked a record of requests.

**Symptom:** 40 s after 8 of 14 servers had lost power, `controller_isolated` was the only alarm.

**Cause:** A controller that hears a minority suppressed every other condition. Losses are exempt, but none is committed until
storage answers the fences.

**Fix:** `slots_no_capacity` is raised during an isolation too, with its slots. It states the controller's own committed decision,
so it is true in a partition as well. The silent servers stay `unknown`, and `data_lost` waits for their return. That cannot be
improved: the controller receives the same messages if they are only cut off and their writers go on saving, and both `down` and a
loss would then be wrong.

**Test:** `test_power_loss_of_most_servers_raises_an_alarm_for_the_slots_without_capacity` in
`tests/simulation/test_control_plane_history.py`.

**Cost:** A second critical alarm in a partition that leaves the controller with a writer and enough storage.

**Why `unknown` stays:** The same eight servers were then only partitioned from the others, on a real cluster. After 25 s they were `unknown`, with the alarms
`controller_isolated` and `slots_no_capacity`, and after the partition no tick was lost. Any rule that calls them `down`, or raises `data_lost`, in
the power loss would do so here too.

**The alarm's text.** If no writer or too little storage survives, no slot is left without an owner, and `controller_isolated` is again the only alarm. It named
no consequence. It now says that capture cannot be confirmed and that data may be lost, which is true in both cases. The test is
`test_power_loss_of_most_servers_raises_an_alarm_that_data_may_be_lost`, and the expected failure for `data_lost` follows it.
