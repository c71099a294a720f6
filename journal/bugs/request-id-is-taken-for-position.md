# A caller's request ID was taken for a history position

**Problem.** The [position](../history-position.md) was first appended as `@0.4711`, and earlier releases allowed any ID. On a real cluster, a model tester sent three notes with the IDs
`scan@0.1`, `scan@0.2` and `scan@1.5`. All three succeeded, and the logbook had one. An ID that ended in `@` and `time.time()` got status 410 at every attempt.

**Options.** A separate field cannot collide, but an operator would have to repeat two values after an unknown outcome, and forgetting one would silently lose the protection.
So the position stays in the ID, and begins with a word: `@history-0.4711`. Clients append what `/identity` gives them, so none had to change.

**Test.** `test_request_ids_that_end_in_a_number_name_separate_commands` in `tests/unit/api/test_request_expiry.py`.
