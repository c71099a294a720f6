# Slack on two cores

## Problem

CI failed the two-core demo with no output, and the test discarded the error text. On this machine 25 of 25 demos passed,
each on its own two cores, with peak unsaved ages of 0.73 to 4.24 s. With two demos on every three cores, one of ten
failed: etcd needed more than 1.5 s to record the alert. The dump had started, as designed, but the demo took a reply without a
dump number for an error. That CI failed in the same way is likely and not proven.

The underlying fault was the lack of slack. An idle `small` cluster used 1.25 to 1.45 of the two cores, and 1.7 in a dump.

## Where the time went

| Suspended in turn | etcd's cores, idle |
|---|---|
| Nothing | 0.35 |
| The API servers | 0.27 |
| And the controllers | 0.14 |
| And the members' supervisors | 0.12 |

About 65 probes and reads a second cost etcd 0.23 cores, because its JSON gateway passes each one through a second TLS
connection. The Python daemons have no hot spot: a wake-up costs 0.2 to 0.4 ms, so the number of wake-ups is what counts.

## Changes

The first two were measured in the same runs, but they affect different processes. Each figure is one to three samples of 4 s.

| Change | Cores in a dump |
|---|---|
| Probes and reads use gRPC, on the connection that commits use | etcd: 0.30 to 0.21 |
| A standby checks for heartbeats once per interval and the active controller three times, instead of four each | Controllers: 0.29 to 0.23 |
| The shortest heartbeat interval is 23 ms instead of 15 ms, with the same failure timeout | A third fewer heartbeats; not measured by itself |

The demo and the benchmarks now repeat the alert, which is idempotent, until its dump has a number.

## A wrong guess

One takeover just after an etcd server's return had taken 4 s, which suggested that removing and adding the member stalls
commits. In 11 returns of a follower, no commit took 0.3 s. In 50 takeovers that followed a rack's return by 0.8 to 2.5 s,
each took 0.45 to 0.50 s. The delay has been seen only where the cores were saturated. One cause of that
was found: while a member waited to rejoin, every other supervisor read `/proc/net/tcp` ten times a second, at 20 ms each.
It now does so twice a second.

## Result

With two demos on every three cores, ten had taken 55 to 87 s, with peak unsaved ages of up to 6.5 s and one failure.
After all of these changes, eight took 33 to 39 s, with at most 1.9 s and no failure.

## The whole suite on Debian's Python

The suite ran without root, in 24 shards on two cores each, with Python 3.11.2. Ten tests failed, and several looked like
more CPU starvation. Most were one bug: a process never saw an etcd member again after that member's restart.

grpclib interrupts a call by cancelling its task, and never undoes that. Python 3.11.2 raises `TimeoutError` only if a task
has no other cancellation, so the probe's next timeout ended its task silently. Python 3.11.7 hid it. The gateway now clears
the cancellations. A first version cleared one and treated any other as the caller's, but grpclib cancels a call again when
another task closes the same channel.

At commit 8483040, one test failed and the rest passed or were skipped. The short chaos trial, on the slowest machine at a
load average of 43, lost nothing but reached an unsaved age of 10.4 s, against its limit of 10 s.

## TLS handshakes

`tests/cluster` ran in ten shards on separate machines of 2 cores. Four of 359 tests failed, all on machines with about half
the core speed of the fastest: the short chaos trial (it lost data), the racing clients, the interrupted client, and the etcd
outage of 60 s. In the last, etcd elected no leader for 30 s after two members woke, although nothing was being captured.

A paused member's accept queue fills with abandoned probes, 160 in 40 s, and it completes a key exchange for each. `perf` put
68% of etcd's time after waking in generic big-number curve arithmetic. The host's OpenSSL configuration prefers P-384, for
which Go 1.13 has no fast code. Under overload, each timed-out probe causes another such handshake.

| Key exchange | etcd's CPU time per handshake (ms) | The client's (ms) |
|---|---|---|
| P-384 | 27.2, 26.9 | 5.6, 5.7 |
| P-256 (chosen: the certificates' curve) | 3.8, 4.4 | 2.4, 2.7 |
| X25519 | 4.1, 4.4 | 2.6, 2.5 |

The first guess was `GOGC=25`. It did raise the CPU time after waking from 6.2 to 10.9 s, because that arithmetic allocates.
With P-256 it is 0.7 s.

Those four tests passed in a second pass with P-256, on new machines, but three others failed. All 356 that could run there passed
with two workers on 8 cores. So the suite as a whole is not reliable on 2 cores: a `small` cluster uses about 1.6 in a plain run.

| Test | Failure |
|---|---|
| `leader-rack-loss` on `small` | The injection came 1.6 s late, just after the 3 s dump. Nothing was lost. |
| A store that goes back three runs | Restarting three servers and recovering the store took 11 s, so the dump was incomplete. |
| The soak | The archivers did not catch up after a link cut, and the run lost ticks while storage was full. |

Repeated alone on 2 cores, the soak passed 0 of 4 times, and 3 of 5 without the archivers' lower CPU priority. That priority
stays, because it protects capture on a shared server, and removing it does not make the test reliable.
