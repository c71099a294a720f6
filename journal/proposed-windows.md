# Capture does not wait for etcd

## Problem

A start fixes its tick, sends its transaction, and tells the writers once etcd has answered. With 0.7 s added to etcd's syncs, and
etcd and the controllers paused for 15 s while a start was in flight, etcd applied it afterwards with its old tick, and every slot lost
data. The promise check had [once seen that result](bugs/promise-check-loss-on-all-slots.md). Three simulation tests had been changed to
wait until the writers had the run, which hid the same moment. A resume, an include, and a controller's rollover to a raw run have it too.

An alert had a smaller form of it: while etcd was silent, the API server waited 0.25 s, or 0.5 s with `equivalent_ids`, and a look-back that
reached the ring's end lost that much more.

## Decision

Whoever is about to commit a change that requests more ticks sends the difference to the writers first, as a *proposal*. It is computed
from the two control records, so no list of commands exists.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| When does a proposal end? | With any schedule whose version exceeds the one that it was decided on. The transaction compares the control record, so that schedule has the window or excludes it for good. | A timeout: etcd can apply a transaction after any timeout, which is the bug. |
| And if no such schedule comes? | After 3 s the writer asks the run controller, through its agent, to raise the version. That also makes the lost transaction fail. | A withdrawal by the API server: it needs this fallback anyway, because the server can die, and it does not know the outcome after a timeout. |
| Does the commit wait for the delivery? | For a majority of the agents, at most 0.1 s. Writers pass a proposal to their peers, and the rest are retried. | No wait: a server that is paused between the two writes to its sockets would have the bug again. All agents: one dead server would slow every start. |
| A sender that stalls between taking the tick and sending? | It commits nothing if that took over 1 s, and the client repeats the request. | |
| Two starts race, and the one with the earlier tick wins? | A writer reports that it holds a proposal, and its controller then closes no hole, as for a writer with a newer schedule. Otherwise the loser's saved ticks could have the winner's first ticks fenced. | |

Giving a late commit a new tick was no option: etcd cannot compare times, and the reply may never arrive.

### Alerts

The first plan was to send every alert to the writers at once. That saves a whole look-back of all slots, outside any dump, for each
duplicate or revoked token that the server's mirror has missed, and adds a delivery to every alert. A timely look-back has seconds
of headroom and gains nothing. So only the ticks that leave the ring within 1 s go first, as a provisional alert that ends in the past. It
needs no withdrawal. Agents pass it on without holding it, so declared processes hear only of admitted alerts.

## Evidence

The real cluster's scenario above now loses nothing. `tests/simulation/test_proposals.py` has each kind of transition with a 15 s outage
inside its commit, and each with a lost transaction. The three tests no longer wait, because the simulated operator's start proposes as the
API does. `test_silent_etcd_costs_an_alert_none_of_its_expiring_lookback` bounds the alert's loss to one grid interval.

Removing the waits exposed a fault of the oracle, not of this change: a writer that is killed between a sync and its reply has saved
ticks that the oracle did not count. That test failed with 3 of 6 seeds before the change too.

## Limits

Proposals are held in memory. If every agent and writer of a slot and all their peers restart while the commit is still in flight and the
control plane is down, the window is unknown until etcd answers. The added latency of a start, one round trip to the agents, was not measured.
