# Commands say what they expect

**Problem.** A rollback, a cleared queue or a removal by position hit more than the operator had seen, or something else. The console
also judged outcomes itself: it called a verification intact if it had no violation, and did not wait for a configure.

**Decisions.**

- Queued runs have IDs such as `q7`. Plain integers were rejected, because an old script's position would then name another run.
  The queue's digest is now the list of IDs, so that people can type it.
- The console always sends preconditions. At first they were all optional elsewhere, which left a bare `queue clear` and
  `config rollback` as wrong as before. The server now refuses both, and gives the command that names what would go. Having the
  command read the state first would guard only a few milliseconds, not the time since its operator looked. A prompt would not
  cover scripts or the API. Accepting changes of the caller's own fails when a crew shares a token.
- `restart cancel`, `lock take --force` and `run start --queued` stayed optional at first, because they discard nobody's input. But a
  bare command still cancelled a later restart, displaced a later holder, or started another run than its operator had read. The
  command has no prompts, so it has shown nothing that it could send. The server now refuses these too. A queued start follows the
  rule for positions: without the queue's IDs, it starts only `q1`.
- They stay optional on `run stop`, `pause`, `resume` and `next`, whose interface is fixed. A stop must work without a look-up, and
  each reply names what it acted on.
- `run next` does take a queued run by position, so row 69 applies. The rule for positions was tried first. It refused the second step
  of every scan that a script drives with `queue add` and `run next`, and two cluster tests failed for that reason. So the partition
  now records whose command made the first queued run the first, and a bare `run next` is refused if that was a rollover or another
  operator. People who share a token are protected from rollovers, but not from each other.
- A start names the partition's last run. The page's own withdrawal of a pending start had not survived a reload.
- The console sends one verification request and shows the server's verdict. The cost is that it no longer shows a percentage.
- The server parses `KEY=VALUE`. Only it knows that `label=1.10` is text, and JavaScript would round 2^53 + 1.

**Tests, and how they failed on commit 52dfffc.**

| Row | Test | Failure |
|---|---|---|
| 69 | `test_position_is_refused_once_the_queue_has_moved` | `queue remove 2` exited with 0. |
| 69 | `test_rollback_asks_again_…`, `test_clearing_the_queue_asks_again_…` | Neither dialog asked again. |
| 69 | `test_rollback_that_names_no_generation_…`, `test_clear_that_names_no_runs_…` | Both exited with 0. |
| 69 | `test_cancellation_that_names_no_restart_…`, `test_takeover_that_names_no_holder_…`, `test_queued_start_that_names_no_queue_…` | Run just before the change instead, because they use IDs: each exited with 0. |
| 69 | `test_next_run_that_names_no_queue_…` | The same: `run next` exited with 0. |
| 70 | `test_verification_is_intact_only_…`, `test_restart_of_a_process_that_has_exited_…`, `test_slow_configure_…` | No warning, refusal or wait was shown. |
| 95 | `test_only_commands_that_can_work_…`, `test_remedies_of_a_halted_rollout_…` | A button was enabled, and one was missing. |
| 95 | `test_remedy_of_a_muted_source_…` | No button. |
| 96 | `test_second_partition_…`, `test_phone_shows_the_text_…` | Out of view; text ended at 940 px of 390. |
| 97 | `test_start_that_was_sent_offline_…`, `test_search_finds_…` | The late start was accepted; nothing was found. |
| 98 | `test_messages.py`, `test_run_and_dump_link_to_each_other` | Other texts, and no link. |
| 98 | `test_margin_of_a_drill_…`, `test_output_of_a_process_…` | "39.9973404303892", and the raw codes. |

The tests of new options fail there only because the option is missing. Ticks stay in messages that locate a fragment or repeat a
request's field, and a pipe gets a process's exact bytes, colour codes included.

## Replaced tests

- Three cluster tests cleared the queue or rolled back without a precondition. Two now run the alarm's remedy as it is worded, and
  one names its run. Their assertions are unchanged.
- Three tests of takeovers and five of cancellations now name the holder or the restart. Their assertions are unchanged.
- `test_lists.py` expects the same time in an event in ISO 8601, because the server now writes it.
- `console/test_run_types.py` allows the new field `last_run_number` in a start.
- `console/test_operation.py` reads the payload size from the server's summary, and also requires its `OK`.
- `test_records.py` expects an absence's start time and length, and a generation's time, instead of ticks.
