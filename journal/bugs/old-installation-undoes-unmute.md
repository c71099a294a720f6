# A server of an earlier installation undid an `unmute`

**Finder.** An independent tester, on separate processes: 2 of 2 trials, and none when the server returned with an empty disk.

**Symptom.** A new installation restores a backup, and an operator unmutes a source and queues a run. Then a server of the old installation
returns. The source is muted again, so its next alert starts no dump, and the queue is empty.

**Cause.** A recovery keeps the stored run state only if it has a later tick than the returning one. Only transitions and alerts recorded a tick.

**Fix.** Every command that changes what the daemons remember records `last_command_tick`. A controller's own changes do not: on a store whose
rollback is not noticed yet, they would make the older state win.

**Test.** `unit/api/test_alert_senders.py`, which fails without the fix. The tester's script passes.
