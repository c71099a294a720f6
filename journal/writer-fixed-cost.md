# The writer's fixed cost

## Where it goes

In a run, a writer of `lab` used 3.6 to 4.5 ms per flush, for about 600 function calls. The profile is flat, three quarters of it in the interpreter. The same
code in a loop is several times quicker: a writer wakes 6 to 9 times per flush, each time with cold caches. So the cost follows the wake-ups and the
amount of distinct code that each touches, and hardly the number of slots. Receiving the peers' reports was the largest part, at 14%, and sending them 3%.

## Each change by itself

One `lab` cluster per trial on a quiet machine with 32 cores, three trials. A throw-away switch turned one change off for 3 s at a time. Cores, as the range of the trials:

| In a run | Writers | Storage | Whole cluster | Writers' wake-ups per second | Median unsaved age |
|---|---|---|---|---|---|
| All on, with a full report once a second | 5.68 to 5.83 | 1.37 to 1.38 | 9.07 to 9.32 | 8,800 to 8,900 | 0.117 s |
| Without groups | 5.95 to 6.28 | 1.29 to 1.34 | 9.29 to 9.73 | 9,000 to 9,100 | 0.117 s |
| Without heartbeats | 5.87 to 5.99 | 1.33 to 1.40 | 9.34 to 9.51 | 7,500 to 7,700 | 0.117 s |
| Without dormancy | 5.48 to 5.79 | 1.22 to 1.30 | 8.56 to 9.05 | 8,600 to 8,900 | 0.117 s |
| Not in phase | 5.21 to 5.42 | 1.88 to 1.97 | 9.36 to 9.84 | 8,500 to 8,600 | 0.109 s |

The order was always the same, with "without dormancy" first, and every kind of process drifted up by about 5% during a trial. So differences of that size are noise.

**Flushing in phase was rejected here, and [adopted later](flush-in-phase.md).** It takes 30% off storage and 22% off the front-ends, but writers that all run at once are 8% slower, which leaves 3 to 6%. Each
flush takes 8 ms longer, and a rack loss left data unsaved for 0.21, 0.22 and 0.28 s, where the target is 0.2 s. We did not run that rack loss out of phase in the same trials.
The commit "Flush in phase with the cluster clock" has it. It may pay on separate machines, where writers share no cores.

**Heartbeats gained almost nothing at first, and added wake-ups.** Counting on virtual time (`tests/simulation/writer_counts.py`) showed why. A writer reports to 7 peers.
The full report once a second woke each of them, where the frequent reports had been polled. A connection that carries a message only once a second is also pinged.
And a sixth of the flushes were a little late for the report timer, which sent a full report with their claims.

| Per writer and flush, in a run | Reports | Heartbeats | Keepalives |
|---|---|---|---|
| A full report once a second | 1.45 | 0.74 | 1.2 |
| None without a change; the dormant writer gets heartbeats too | 0.93 | 0.83 | 0.97 |
| And a claim that no standby could take yet is no change | 0 | 1.0 | 0.88 |

Without periodic reports, a standby that gets a slot after the last report must ask for one, which it does at the next heartbeat.



Three faults of the first version showed only in the whole simulation. Each came from acting on an old view:

- A dormant writer that had helped once took its view, which is up to 1 s old, for a backlog, and helped every second for good. One that was promoted did the same once.
  The help delay now grows by the interval of the latest report, whatever the role.
- A writer that waited for the standby's takeover had no report, and so no help delay.
- A peer's exit was handled before its last heartbeat had been read, so the standby saved one flush again.

## Datagrams

A heartbeat is one encoding and one MAC for all peers, and its receiver needs no framing. It names the report that it continues, so it proves nothing if that report is
stuck in TCP. Silence counts from the kernel's timestamp, so heartbeats never wake a process. Existing firewalls open only TCP to the writers. Instead of an upgrade step, a
peer gets reports until it has confirmed a heartbeat, and again if it starts to save the slot.

## Idle probes

A writer probed each of about 30 storage nodes every 2 s. With one nodeset per process it has 5, which is 0.25 probes per flush interval when idle, so the interval stays.

## What is left

Per flush, a writer still wakes for its timer, the ring's reply, two appends' replies and its peers' deadline, and 0.9 times for keepalives on its 34 connections.
Half the cost needs fewer of those, or less interpreter per wake-up: one wake-up for both replies, keepalives that the heartbeats replace, and a rarer report to the controller.
