# Killing a monitor and its reaper left a descendant alive

**Found by:** the developers of process supervision (`process-supervision.md`).

**Symptom:** A descendant that had called `setsid` kept its port, and the restarted replica ran beside it.

**Cause:** Only the ancestry identified a replica's processes, and with both parents dead the descendant became a child of init.

**Fix:** Each launch has a random ID in its environment and in a file, which a normal end removes. A reaper that finds the file first kills every process with that ID. This also works if the agent was down. A descendant that has replaced its whole environment still escapes; only a cgroup would hold it, and an unprivileged agent has none.

**Test:** `test_descendants_end_before_the_restart_if_the_reaper_is_killed_too` in `tests/cluster/processes/test_supervision.py`.

**Cost:** One small file for each start, and one scan of `/proc` after a killed monitor or a power loss. Not measured.
