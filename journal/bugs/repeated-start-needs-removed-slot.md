# The repeat of a successful `run start` had an unknown outcome

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** After one of the run's slots had left the configuration, each repeat of the start's request ID exited with 3.

**Cause:** Each attempt asks the writers to confirm all slots that the command opened, and that slot had none.

**Fix:** Only slots that are still in the configuration and in an unsettled run need a confirmation. That left a repeat with an unknown
outcome while the run was unsettled and a slot had no writer. So an attempt now also stores that the writers have confirmed, and a repeat
that gets no confirmation looks for that record. Storing it was first rejected, because a start must outlive the control plane. So the
command succeeds whether or not that commit does. If it does not, a repeat still needs the writers. The record has a key of its own,
because a change of the command's record would fail the compare with which a concurrent attempt stores the final reply.

**Test:** `test_repeated_start_needs_no_writer_once_its_run_is_settled` and `..._once_its_window_was_confirmed` in
`tests/unit/api/test_run_commands.py`, and `test_repeated_next_with_a_configure_needs_no_second_confirmation` in `test_repeated_transitions.py`.

**Cost:** `start`, `next`, `resume` and `include` take one more etcd commit, for at most 0.5 s, and one more of the 50,000 stored results.
A repeat takes 5 s while a slot has no writer.
