# A space alarm outlived its member, and the store stayed read-only

**Found by** following a model reviewer's note that the quota had not been tried together with a recovery.

**Symptom.** With a `NOSPACE` alarm of a member that then restarted, no commit applied for the 60 s of the test, although all databases were nearly empty.

**Cause.** etcd keys an alarm by member ID, and each supervisor cleared only its own. Every rejoin replaces the ID, so nobody owned the old alarm.

**Fix.** A member that is not full also clears the alarms of IDs that are no longer members.

**Test.** `test_space_alarm_of_a_member_that_has_rejoined_under_a_new_id_is_cleared` in `tests/cluster/store/test_store_members.py`.
It raises the alarm through etcd's API, so that the alarm is certain to exist at the rejoin.

**Cost.** One listing of the members per second while there is an alarm.
