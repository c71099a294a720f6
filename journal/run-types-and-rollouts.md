# Run types, rollouts and limits

## A change of run type

A rollover cuts at one tick and never waits for a process. In a scan, each step would thus begin while the pulser still
has the previous amplitude.

| Option | Result |
|---|---|
| Roll over at once, and record the absence | No gap, but the record's parameters are wrong for the step's first seconds. |
| Keep the old run open during the configure | No gap, but the old run's end has the new settings. |
| Stop, configure, start | A gap as long as the configure, and each record is true for every tick. |

The third is used if a required process follows the partition, and the first otherwise. The waiting run stays at the head of
the queue with one flag, so a new controller continues, and `queue clear` cancels. Only the third was built. The parameters
are part of the processes' target state, so editing a type also configures again; the price is a limit of 8 KiB.

## Rollouts

With a wait of 1 s per step, a version that exits after 3 s replaced four replicas in 4 s. A longer wait alone leaves three
holes: a new controller forgets which replicas were unproven, a replica that passed once is never looked at again, and a
replica of a lost server takes the new version. So each step requires every updated replica to be ready for `min_ready_s`
now, a failure adds 60 s, and a lost replica keeps its version. A stored halt would need a resume command; the
agents' `last_error` already survives failovers.

## Limits

`RLIMIT_AS` counts address space, which threads and GPU libraries reserve by the gigabyte, and it is per process. Sampling
the tree works everywhere, and overshoots by 0.1 s of allocation. Cgroups are exact, but the agent must sit in a leaf of its
unit's cgroup, also when systemd restarts it beside its running processes. `DelegateSubgroup` does that. It was first put in
the generated unit, where `systemd-analyze verify` of a systemd before 254 objected to it, so it is a drop-in.

## Ports

Binding port 0 gives an ephemeral port, which an outgoing connection can take before the process starts, so the range is
below those. A restart was expected to keep its port, but connections in TIME_WAIT make it unusable for a program without
`SO_REUSEADDR`. The replica then gets another port instead of failing for a minute.
