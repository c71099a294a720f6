# `apply` removed every working controller or API server

**Found by:** an independent model tester of the operator's tools.

**Symptom:** a file in which only a server that was down kept the role was accepted. No rollback could then take effect.

**Cause:** the check required one unchanged controller and API server, but not a working one.

**Fix:** if a change removes or moves an API server, a run controller or a cell's controller, `apply` and `config rollback` ask the run controller which ones work, and require
one of them among those that stay.

**Test:** `test_apply_must_keep_a_working_daemon` in `tests/cluster/test_last_working_daemon.py`.

**Cost:** such a change now needs an active run controller, and the new request `GetWorkingDaemons`.
