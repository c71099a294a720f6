# Stops that `apply` ordered isolated a slot

**Symptom.** Three `apply` commands that each stopped a slot's owner left it without a standby for over a minute.

**Cause.** Every exit counted as a crash, unless the server had vanished. So did an owner's removal from the configuration.

**Options.** Counting only the failures that agents report would miss crashes: that report goes through the run controller, and a restarted process
often registers first. An agent's report of an ordered stop would have the same race.

**Fix.** On SIGTERM a readout process tells its cells' controllers, on the connections that it has, before it closes them. Data cannot send that signal. A removed process is no crash either.

**Test.** The last two tests of `tests/simulation/test_isolation.py`. On `small`, four SIGTERMs of a slot's owners isolated nothing, and four SIGKILLs did.

**Cost.** The message `NodeStop`. A process that is too slow to handle SIGTERM within 5 s is killed, and counts as crashed.
