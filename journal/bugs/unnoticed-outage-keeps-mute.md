# An API server ignored alerts just after it lost etcd

**Finder.** An independent tester: 10 of 10 alerts within 1 s of an `unmute`, and none without the partition.

**Cause.** The server trusted a mute in its mirror until it had noticed the loss of etcd, which takes 1 to 2 s.

**Fix.** It ignores an alert only after a linearizable read has shown the mute. If that takes over 0.1 s, the alert takes the ordinary path,
which also asks the run controller. An ignored alert already cost an etcd write, so the read adds little.

**Test.** `unit/api/test_alert_senders.py`, which fails without the fix. The tester's script passes.
