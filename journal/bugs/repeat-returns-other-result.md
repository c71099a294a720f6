# A repeated command returned the outcome of another operator's command

**Found by:** an independent model tester of the request record.

**Symptom:** The repeat of a failed `configure` succeeded after someone else had configured the partition. A repeated
`run next` returned another operator's run, and a repeated `run pause` said `running`.

**Cause:** Only the commit was stored. The reply was built from the state at the time of each attempt.

**Fix:** `complete_command` stores the final reply of `configure`, `run stop`, `run pause`, `run resume`, a `run next`
with a configure, and the cancellation of a drill. `scrap` returns what it committed. If no attempt saw the result,
`configure` derives it from its own sequence number, and `run next` compares the following run with the settings that it
queued. Where later commands hide the result, the outcome is unknown.

**Test:** `tests/unit/api/test_repeated_transitions.py`.

**Cost:** One more etcd read and write for those commands; their time was not measured.
