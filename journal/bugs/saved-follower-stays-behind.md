# A follower of saved data stayed behind on slots that were switched off

**Found by:** an independent model tester of the clients and connectors, by reading.

**Symptom:** A required follower that was behind when a cell went off or was removed stayed behind, so runs were refused, also after `exclude`.

**Cause:** The run controller kept each cell's last measurement for its whole term. Only a live follower's lag ignored excluded slots.

**Fix:** A measurement lapses with its cell's summaries, and excluded slots are not measured. A cell without summaries has its own alarm.

**Test:** The last two tests of `tests/unit/controller/test_follower_lag.py`.

**Cost:** None.
