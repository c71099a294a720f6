# Process supervision

## Problem

An agent must restart without disturbing its processes, end whole process trees, and report an exit within milliseconds.
The simulation must run 1,080 agents and over 3,000 processes on one machine, without root.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Children of the agent, with pipes to it and PID files | A paused agent blocks a process that prints, and a dead one breaks its pipe. The next agent is not the parent, so it gets no exit status. A PID file can be stale, or unwritable on a full disk. |
| Output straight to a file, with copy-and-truncate rotation | Unbounded while the agent is down, and lines are lost at each rotation. |
| A cgroup or a systemd unit per process | Needs root or delegation, so the simulation would not test the production path. |
| A small parent, the *monitor*, per process | Chosen. It costs one more process each. |

The monitor is a subreaper, so `setsid` and double forks do not escape it. Its abstract Unix socket is the lock against
a second copy, the means of discovery and the control channel. No PID is stored, which removes PID reuse as a case.

## Measurements

`lab`, idle, on a shared 32-core machine with a load average of about 40. It was healthy, with all 411 supervised
processes running, 5.5 s after the start.

| Process | Count | Proportional set size | CPU |
|---|---|---|---|
| agent | 140 | 9.2 MB | 0.15% of a core |
| fork server | 140 | 1.9 MB | 0 |
| monitor | 411 | 2.4 MB | 0 |
| forked follower | 264 | 2.9 MB | 0 |
| readout | 110 | 8.3 MB | 2.3% |

On `large`, at a load average of about 80, all 3,019 supervised processes were running at the first sample, under a minute after the
start. An agent took 11.3 MB, a monitor 2.6 MB and a follower 3.1 MB, about 40 GB for the cluster, and the 1,080 agents
together took 1.3 to 2.3 cores. The cluster did not become healthy in 85 s, because the controllers deposed each other
every few seconds. In an earlier trial at twice the load nothing was placed at all, and a profile showed half of the controllers'
time in sending, much of it in greeting every daemon in one callback. A controller now sends heartbeats during the
greeting. The load differed between the two trials, so the gain of that change alone is not known.

The fork server preloads only readout and storage. Preloading every kind was tried, alternately, on `small`, at load averages
of 150 to 220:

| Preloaded | Boot time (s) | CPU until healthy (s) | Memory (MB) |
|---|---|---|---|
| readout and storage | 6.9, 6.9, 4.0 | 18.0, 17.3, 13.8 | 968, 971, 958 |
| everything | 7.6, 7.4, 4.6 | 15.6, 12.5, 9.0 | 852, 835, 815 |

The guess was that preloading would shorten the boot. It lengthened it, because the imports then run one after another
before any server starts. The CPU column leaves out the preloading parent, so it flatters the second row. Preloading also
puts FastAPI and HDF5 into the page tables of every fork, so it stays per kind.

## Mistakes

- Each monitor first called `setsid`. With `sched_autogroup`, every session gets an equal share of the CPU, so the
  niceness of declared processes had no effect. Monitors now get only a process group.
- A changed bootstrap file first overrode the cached spec. A bundle with an outdated file, copied for a credential
  rotation, would then have stopped daemons until a controller corrected the agent. Now only new addresses override it.
- A monitor first dropped its agent's connection when a write did not fit the socket buffer. A status holds the process's
  declaration, so a large environment would have made the process impossible to adopt. Writes are now queued.

## A killed monitor

At first, killing a monitor ended its process and that process's group, but a descendant that had called `setsid`
survived and kept its ports. Making the fork server a subreaper would not cover monitors that a later agent adopted, and a
search of `/proc/*/environ` would miss a descendant that cleared its environment. So the monitor of an external command
now has a parent of its own, the *reaper*. Built-in daemons and preloaded SDK programs start no new sessions and get none,
so `large` has no more processes than before. If both are killed, [the next reaper](bugs/descendant-survives-monitor-and-reaper.md) ends such a descendant.
