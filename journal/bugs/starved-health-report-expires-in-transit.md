# Starved controllers refused starts that their reports confirmed

**Found by:** A model, with a profile of the controllers in the promise check's [flaky step](starved-start-depends-on-the-machine.md).

**Symptom:** With 1% of a core for each controller, nearly every start was refused with `cell_unavailable` or `controller_slow`, while all data was being saved.

**Cause:** One iteration of a starved controller's event loop takes 0.2 to 0.8 s. A summary is fresh for 0.5 s, and a health report for 0.5 s more.

- Both ages included the time for which the request had waited in the socket, before anything was built.
- A summary passed through four iterations on its way to the API: the cell's reply, the polling task, the waiting query and its reply.
- The run controller waited up to 1.25 s for a fresh summary, and the API then discarded the report because of that wait.
- Each waiting call sent its own `GetLeadership` probes, which were a third of the cell's messages. Probes of etcd timed out during the caller's own stalls, and each cost a TLS handshake.

**Fix:** Both ages count from when the message was built, as far as the request's time and the kernel's receive time prove that. The limits are unchanged. The summary is a
notification, and its handler answers the waiting health queries through a `DeferredReply`, so no iteration lies between. Calls share their probes, and one iteration counts as
at most 40 ms of an etcd call's timeout.

Health reports that permitted a start, on virtual time, in 60 s with each of two seeds:

| Share of a core | Before | After |
|---|---|---|
| 1% | 169 of 169 | 216 of 216 |
| 0.7% | 3 of 37 | 133 of 133 |
| 0.6% | 1 of 43 | 94 of 95 |
| 0.5% | 0 of 41 | 8 of 54 |
| 0.3% | 0 of 48 | 0 of 37 |

**What failed:** We first changed only the ages, the probes and the timeouts. On a real cluster, summaries were still stale when the query saw them, so every query waited out its
1.25 s, and one of two trials had no start in 65 s. With the iterations removed, 83% of the summaries arrived fresh. A starved controller still lists etcd again and again, because
2 s between two answers count as a possible restore. We left that, since it guards against rollbacks.

**Tests:** `test_health_permits_most_starts_while_all_controllers_are_starved` in `simulation/test_starved_controller.py`, `unit/api/test_health_age.py`,
`unit/node/test_controller_client.py` and `unit/etcd/test_rpc.py`.

**Cost:** One more small message per summary. A busy process notices later that a call to etcd has timed out. The work budget of a start rose from 32 to 33 summaries, because one
moved there from the interval before it. A steady minute has 468, and had 472.
