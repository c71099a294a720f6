# `limits.cpus` missed children that nobody waits for

**Found by:** an independent model tester of process supervision.

**Symptom:** a forking server that ignores SIGCHLD used 0.87 CPUs with a limit of 0.1.

**Cause:** new descendants were found only once a second, and the kernel adds such a child's time to no parent, so it left the total at its exit.

**Fix:** each sample looks at the PIDs that are new, and the sampler keeps the last CPU time of every descendant that has ended. The usage is the higher of that sum and the
kernel's, so nothing counts twice. That still missed children that are briefer than a sample. So the monitor also opens an inherited `task-clock` perf event before it forks, to which
the kernel adds every descendant. The samples stay, because a kernel can refuse perf events to an unprivileged user. Brief children escape there, and only a
delegated cgroup could count them. A first version also counted the monitor and subtracted its CPU time. The event includes a virtual machine's
steal time, and that version once throttled a replica to 0.01 CPUs with a limit of 0.1. Counting now begins at the replica's `exec`.

The escape of brief children is now a stated limit, of which `doctor` warns; see [foreign-software](../foreign-software.md).

**Test:** `tests/unit/agent/test_limits.py`, with and without the event.

**Cost:** a replica with `limits.cpus` lists `/proc` ten times a second, and its context switches update a counter. Not measured.
