# `degraded` came after the first loss of an overload

This was not reproduced as a fault of health. Only the benchmark was changed.

**Found by** the [`overload` benchmark](../saturated-links-and-disks.md), on a machine with a load average of 120 to 250.

**Symptom.** In two of three trials, `degraded` came 0.1 and 3.0 s after the first loss.

**Cause.** Not established. With the whole cluster on one core, two trials gave 5.5 and 5.8 s. In a third, which was traced, the first lost tick had left the ring 1.5 s before the alert was accepted.
The benchmark asks for status only once the alert has returned, 2.5 s later, and that first reply was `degraded`. So there the figure measured a slow alert, and not a late warning.
On virtual time, at 150 and 300% of the disks' rate, with an idle and a busy controller, `degraded` came 1.3 to 4.3 s before the first loss in six of six trials.

**Fix.** The benchmark takes the first `degraded` reply of its 50 pollers, which also ask while the alert is unanswered. A look-back that has left the ring before its alert
is accepted still fails the trial, although no warning can precede that loss.

**Test.** `tests/simulation/test_overload_warning.py` now checks that order. It has never failed.
