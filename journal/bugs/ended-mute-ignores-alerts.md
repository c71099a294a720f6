# A mute that had ended still made alerts start no dump

**Problem.** The alert route began with a test of its mirror: a source that was muted there was ignored. The checks that follow, which
verify the store, only ever saw sources that the mirror did not list. A model tester found two ways in which the mirror has a mute that has ended, both on a real cluster:

| Steps | Result |
|---|---|
| Mute, snapshot etcd, unmute, pause the controllers, roll etcd back | The mirror adopts the older store. 27 of 30 alerts in 12 s were answered with `muted`. |
| Mute, cut one API server off from etcd, unmute through another | That server ignored an alert 3 s after the unmute, although it reached the controller. |

The [history position](../history-position.md) makes a recovery write the unmute back, but its tests looked only after the recovery.
The controller's lookup had the first fault too: its read is linearizable, but of whichever store answers.

**Options.**

| Option | Result |
|---|---|
| Ignore a mute whose record has a lower version than the mirror has shown | Rejected: a server that restarts together with the rollback has seen no higher one. |
| Ignore alerts only while the store is verified | Rejected: a stuck source would start dumps in every outage of the control plane, when nothing can mute it again or free the disks. |
| Remember the newest record that descends from a verified one, and ask again after a loss of contact | Chosen. |

Every mute and unmute raises the record's version, and nothing commits on an unverified store, so a higher version than a verified one is of the same history.
With a verified store, that record decides at once. Otherwise etcd or the controller decides within the 0.25 s that any alert waits for them, and the remembered mute
holds only if neither answers.

**Limits.** A server that has just started and reaches no controller captures a muted source's alert. A server that missed an unmute, and reaches neither etcd nor a controller,
still ignores the source; the client's broadcast then takes another server's acceptance.

**Tests.** `tests/unit/api/test_alert_senders.py` and `tests/simulation/test_alert_lookup.py`.
