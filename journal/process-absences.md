# Recording process failures and absences

## Problem

The run record heard of a process only during a transition. A required process that was down for 5 s in mid-run left
`process_failures` empty. So did one that skipped whole runs, because each `run next` replaced the transition that was
waiting for it. A process that exited every 11 s restarted within milliseconds, below the 1.5 s that an alarm needs.

## Options

| Who observes | Sees a lost server | Sees an exit while no controller runs |
|---|---|---|
| The controller, from status reports | yes | no |
| The agent | no | yes |
| Both, merged as a union of tick ranges (chosen) | yes | yes |

A union needs no bookkeeping across terms: writing the same range twice changes nothing. The same holds for events, whose key
derives from the agent's failure ID. Failures travel in the existing `ProcessReport`, so an older controller ignores them
during an upgrade.

Absences are in the run record, so exports carry them. That record is part of the control record, which every transition
rewrites and sends to all agents, hence the limit of 100. A table of its own would have no limit, but exports, backups and
recovery from a rollback would each need to handle it. It was not built.

Every follower starts a run a few milliseconds after its first tick. Listing that would give each run one absence per
replica, so a late start counts from 1 s. A failure counts at any length.

## What failed

The first version closed a stored, open absence at the oldest retained observation, and let the observations extend it again.
When the agent's time preceded the controller's by 87 microseconds, one absence became two. It now closes at the first
observation after its own start.

## Checks

`killpg` misses `timeout` under a shell, which creates a process group, and `setsid`. Killing by session would miss `setsid`,
and nothing in the agent helps when the agent itself is killed. Each check now has a subreaper from the fork server, which kills
all descendants when the command exits or the agent's socket closes.

## Stopping a crash-looping agent

systemd runs no command of a unit that is stopped while it waits to restart. A `runctl agent --stop` in a second unit would
fail for the likeliest cause of the loop, a broken installation. So the second unit has `StopWhenUnneeded=yes` and only signals
the agent's slice. Measured once with Debian 12's systemd under QEMU, on a server with three daemons:

| Step | One unit | Both units |
|---|---|---|
| `systemctl restart` | same daemon PIDs | same daemon PIDs |
| The executable is broken, and the agent is killed | same daemon PIDs | same daemon PIDs |
| `systemctl stop` during that loop | 6 processes remain | 0 remain |
