# What an alert's acknowledgement means

## Problem

The release answered "accepted" when etcd, or any one agent, had the alert. An API server that is cut off still reaches
the agent on its own machine, so it acknowledged an alert that no slot captured, and the client tried no other server.
A command that committed as etcd returned could also overtake an alert that only the agents held: in
`tests/cluster/runs/test_alert_delivery.py`, the release's `complete` dump lacks 4.8 s of one slot.

## Who confirms

| Option | Outcome |
|---|---|
| The controller, from progress reports | Not built. It needs the control plane, and a report interval is 1.5 s at 1,080 servers. |
| The API server calls readout processes and agents separately | Not built. It tolerates a dead agent, but doubles the calls, and readout processes would need their own rule for dropping a window. |
| Each agent asks its readout processes, and returns their slots | Chosen. It needs no knowledge of ownership, so it works for any number of writers per slot. |

While an agent is down, its server's slots are reported as unconfirmed, even if the controller has told them.

The reply now waits for the slowest agent, so the API servers keep their connections open, and an agent does not wait for
its disk when etcd has the alert. One delivery to mock agents, all in one other process on a shared host, took:

| Agents | First alert, dialling | Open connections: median of 20 | Slowest of 20 |
|---|---|---|---|
| 110 | 88 ms | 10 ms | 30 ms |
| 960 | 352 ms | 102 ms | 166 ms |

## Several acceptances of one ID

Sending to every server makes concurrent acceptances the normal case. The release kept the earliest, which ends before a
later one that another server may have acknowledged. Taking the union was rejected, because each retry would extend the dump.

An acceptance is now provisional until it is acknowledged. A provisional one starts the capture, and yields to any other.
An acknowledged one is always recorded. A request that arrives within 0.5 s is accepted as of its `issued_tick`, so servers
that cannot hear each other still compute the same window.

## The trigger time

The client's wall clock was rejected: a laptop that is 30 s slow would make every dump `incomplete`. An age in the request
was rejected because it omits a delay in transit. The client reads the cluster's clock once and subtracts monotonic time,
which costs one round trip and can only make the trigger earlier.

The first version kept the release's rule that moved an overtaken alert's acceptance forward to avoid a backfill. That
shortened the look-back of a trigger that the client had fixed, so the rule was removed.

## Commands

Asking the controller for unrecorded alerts would make `run stop` depend on it, and asking every agent would add a whole
delivery to each command. A command asks one agent in each of up to nine racks, and records what a majority holds. An alert that
reached only a few racks can escape that, so recording an alert also defers the exclusions that began after its acceptance.
Writers at first obeyed such an exclusion until then. With commits of 1 to 2 s, 4 of 64 simulated seeds recorded the alert over a ring's
depth later, and lost those ticks as `ring_overrun`. A writer now applies the same rule to the alerts that it holds, in a
chain: the first attempt missed that a deferred exclusion is then later than the next alert too.

## Load

Verification runs on the API server's event loop. Moving it to another process would isolate alerts fully, but needs a
second copy of the server's state. Instead, two verifications run at once, and reads yield to an alert in progress. On `small`,
with one trial of 12 alerts for each cell, an alert took:

| | Idle | 150 clients verifying, over three servers |
|---|---|---|
| Release | 49 to 88 ms | 59 to 1,917 ms |
| Now | 53 to 112 ms | 78 to 152 ms |
