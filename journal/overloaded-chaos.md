# Chaos on two cells without spare CPU time

The feedback loops behind this were [found and removed](overload-feedback.md) later.

`runctl bench chaos --profile two-cells --faults 100 --seed 1`, on a virtual machine whose other cores ran other clusters. A dump on that profile needs about six cores.

| Cores | Result |
|---|---|
| 6, shared with a simulation | Five slots lost 0.25 s, after two owners were killed in a row under a starved controller. |
| 6 | The cluster stayed overloaded for four minutes after the last fault, and the trial timed out without an audit. Daemons went silent, and leases kept changing. |
| 9 | Ten faults came within 1.5 s, among them two racks' power losses. One cell's controller then lagged etcd for a minute. Ticks were lost as `ring_overrun` (at least 5.5 slot-seconds), and repair had not finished 66 s later. |
| 9 | Nothing was lost, no healthy slot moved, and the audit passed. The peak unsaved age was 3.0 s. Only etcd's memory failed its limit. |

A sampled profile of the cell controllers in the last trial had no dominant cost: writers' reports took 15%, assignments 9%, and logs, leases and summaries 6% each.
The cause of the losses is not established.

The cluster turned out to use 6 to 7 cores on average in this benchmark, in 0.3.0 too, so the first two trials had less than it needs. With ten cores of their own,
[nine trials of each release](cost-of-fixes.md#chaos-on-two-cells) lost nothing. One more, on 12 cores beside other clusters, lost only what its front-ends had lost, but gave one gap
[a wrong reason](bugs/blocked-fence-forgets-frontend-gap.md). In that trial, a cell controller also grew by 93 MiB, and the losses of a whole cell took 30 s to commit.

## Tests on a saturated machine

With 2% of the machine's CPU time idle, two cluster tests failed within two minutes. In `bench transitions`, an alert took 4 s, and the start of its 5 s look-back left the ring.
In `test_grey_failures.py`, a move came just after its deadline. Two unit tests also timed out, on cores that two clusters shared with them. None was traced further.
The suite now runs nine clusters at a time on 32 cores instead of ten. Eight took 20.5 minutes instead of 16, which is too long for CI. No test's limit changed.
