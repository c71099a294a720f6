# Many alerts in one dump

## Problems

| Symptom | Cause |
|---|---|
| At five alerts per second, the writers' CPU use grew from 0.41 to 0.94 cores in 105 s (0.40 to 0.88 in a second trial). On full cores, data was lost. | Writers and agents held each alert for 110 s. Each was a window of every log, and was sent, saved and reported again with each new one. An API server retried each separately to a silent agent. |
| On a slow etcd, `mute` and `run next` [timed out](bugs/frequent-alerts-block-commands.md). | Each alert's commit made the command's compare fail. |
| The alerts of an outage [became two dumps](bugs/held-alerts-split-dump.md). | The latest alert was recorded first, and the oldest, which did not overlap it, second. |
| A stop landed inside a dump without a word. | It did not say that agents were silent. |
| One dump began 9.8 s back instead of 5 s. | The client counted the time until it had read the `/clock` reply as the alert's age. |

## Holding a cover

`select_covering` keeps the alerts that are needed for the same ticks, the same timeliness of each tick, and the same deferral of
exclusions. A series needs its first and its latest alert, and a few more per dump duration. A property test compares all three with the whole set.

Merging into one synthetic window was the first idea. It loses `accepted_tick`, which decides between `alert_late` and `ring_overrun`, and
an agent must report real alerts after a rollback of etcd. A subset needs no new type and no new file format.

Writers, and an API server's retries to each agent, hold only a cover. An agent holds every unrecorded alert, because their IDs must reach
etcd, but sends only the cover. Of the recorded ones it keeps the cover and the latest eight. After a rollback, the dump's whole window
returns, and the IDs in between may be forgotten. During an outage, an agent's file and report still grow with each alert.

With that, the same trial used 0.35, 0.40, 0.34, 0.34, 0.40 and 0.36 cores in its six intervals. It ran once, with the batches below, so their
separate gains are not known.

A dump lists only 20 alerts, and writers matched alerts with dumps by that list. So a cancelled drill with more alerts went on being
captured. They now compare ticks.

## One recorder

An API server makes one attempt, and only if no dump of the alert's kind is open. It gives every other alert to the run controller, which
pauses for eight commit latencies after each batch. The first attempt of a command can fail at any time in the pause, so the pause must fit
two. The minimum of 0.15 s is for a fast etcd with a slow health check, and is below the 0.25 s after which an alert is delivered twice.

| Alternative | Why not |
|---|---|
| A key of its own for mutes | It changes the stored format, and does not help `run next`. |
| No commits by API servers but the first | With etcd up and no run controller, later alerts would get no number, which they do in 0.3.1. So a server commits its own batch then, with the same pauses. |
| Sorting alone against split dumps | It fails if an API server opens the dump with the latest alert. `move_bridges_first` records first the alerts that connect an open dump with earlier ones. The controller also asks all agents before it records a backlog. |

Batches brought a new problem: some alert is always waiting, and the controller made no timed transition while any was. Alerts that only
move the end of a dump with 2 s or more to go no longer count, because that dump already defers whatever they would.

A command used to commit the held alerts and then itself, and so competed with the controller twice. It now adds them to its own
transaction, and asks the agents before it reads the record, so that a silent agent does not widen the time in which its compare can fail.

A stop warns only if the silent agents include storage servers in `replica_count` racks. With fewer, an acknowledged alert has reached
an agent that answered, and a warning at every stop beside one dead server would teach operators to ignore it.

## The client's clock

One slow reading cannot show whether the server stalled before it read its clock or the client stalled afterwards. Using the request's time
instead would cut the look-back after a frozen server, which is worse. So a reading gives two bounds. The client intersects them with those of
the last 30 s, reads once more if they are over 0.25 s apart, and takes the earlier one.

A client that was slow for both readings still moved its trigger back, by 4 s in the test. More readings would only delay the alert. But the
kernel knows which side stalled: `TCP_INFO` has the time since the connection last received data. The client now takes that as the reply's
time. Another request on that connection only makes it later, which is safe. Off Linux, only the second reading helps.
