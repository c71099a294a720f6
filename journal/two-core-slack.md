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

## `make test` on two cores

`make test` had never finished on two cores. The first guess was the clusters, but they are five tests. The other 1,311 ran
on one worker, because the number of workers was chosen for clusters.

| Change | Gain |
|---|---|
| Tests without a cluster get one worker per core | Two workers instead of one |
| The test API servers run on uvloop, as the daemon does | A test of 300 requests took 15 s, and now under 2 s. The likely cause is Nagle's algorithm. |
| The retry of a frozen alert goes to a second API server | 30 s. On the frozen server it had waited until the freeze timed out, so the test showed nothing. |
| An API server reads etcd in the background only while it sees no leader | Idle API servers: 1.3 to 1.7 times the front-ends' CPU time before, 1.0 to 1.1 after |
| With that, etcd's heartbeat is 50 ms instead of 25, and its election timeout 300 ms instead of 250 | Idle etcd and its supervisors: 3.6 to 4.1 times before, 3.1 to 3.6 after |
| `sim down` reads `/proc/PID/environ` without parsing it | 0.34 to 0.13 s of CPU time |
| No garbage collection during a daemon's imports | About a sixth of their time, in one sample |
| `GOMAXPROCS=1` for etcd (not adopted) | 3.1 to 2.7 in one sample, but one busy goroutine would delay heartbeats |

The machine was shared, and the same work took up to twice the CPU time, so the unchanged front-ends serve as the unit. While it
was quiet, a `small` cluster booted in 5 s, and used 0.8 cores idle and 1.2 in a run. At commit 6b3ffad, `make test` on a fresh clone
took 449 s without root, the installation included.

These runs found three defects.

- Under uvloop, a connection whose headers exceeded the limit was read for up to 10 s more.
- A simulated disk counted the first bytes of a new file as synced if the file reused an inode.
- A read that had waited seconds for a paused front-end asked for a range that had nearly left the ring. A few fragments were
  saved, and more ticks expired before the next read. The end of the outage was also recorded as `ring_overrun`. Doubling the
  range did not help, because the wait lasts up to the read's timeout. With a ring of 3 s, the wrong reason can remain: an
  outage then loses data before two reads have timed out.

On separate 2-core machines, whose speed varied severalfold, 10 of 239 other cluster tests failed. The same 10 passed on two cores of
the development machine at later commits. The cause of those failures was not established.

The other tests are now distributed singly, with the long ones first, on two workers for every five cores instead of one
for four. Only tests that share a cluster stay on one worker.

## The promise check on two cores

`tests/promise_check/test_small_cluster.py` had once lost data on two cores. Two repeats there gave no verdict on the data, because the check's clients got no
answer to `GET /runs` within their timeouts for 120 s. In the second, both cores were saturated from the start, with 20 or more runnable processes in most samples. The time was
spread over the readout processes (a quarter), storage, API servers, controllers and etcd, and no process stood out. The cause of the earlier loss remains unknown.
