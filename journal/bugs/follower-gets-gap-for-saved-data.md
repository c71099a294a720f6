# A follower got a `not_requested` gap instead of saved data

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** Beside followers of another stream and another slot, `follow_slot` skipped the first 5 s of a run for good. No fault was
needed.

**Cause:** An API server joins its followers' ranges into one query for slots times streams. The reply also had logs that nobody had
asked the controller for, from a later tick than their followers', and these replaced the writers' complete answers.

**Fix:** `open_logs` returns only the requested logs, whose ranges the query covers by construction.

**Test:** `test_query_for_other_followers_does_not_turn_saved_data_into_a_gap`.

**Cost:** None.
