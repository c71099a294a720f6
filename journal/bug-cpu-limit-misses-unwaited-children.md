# `limits.cpus` missed children that nobody waits for

**Found by:** an independent model tester of process supervision.

**Symptom:** a forking server that ignores SIGCHLD used 0.87 CPUs with a limit of 0.1.

**Cause:** new descendants were found only once a second, and the kernel adds such a child's time to no parent, so it left the total at its exit.

**Fix:** each sample looks at the PIDs that are new, and the sampler keeps the last CPU time of every descendant that has ended. The usage is the higher of that sum and the
kernel's, so nothing counts twice. The time between such a child's last sample and its exit, up to 0.1 s, is still missed, and so children that are briefer than that
mostly escape. Exact accounting needs cgroups or perf events, which an unprivileged agent may lack.

**Test:** `tests/unit/agent/test_limits.py`.

**Cost:** a replica with `limits.cpus` lists `/proc` ten times a second. Not measured.
