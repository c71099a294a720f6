# A listener that knows when it is deaf

## Problem

Release 0.2.0 probed a feed's offsets with a second consumer. That shows that a broker answers, not that the consumer which forwards
gets anything. It also made two requests for every message, in order, and dropped a notice on its Kafka timestamp alone.

## Evidence of hearing

| Option | Result |
|---|---|
| Compare the forwarding consumer's position with the probed end offset | Not built. On a topic that is empty for years the two are equal, so deafness shows only when the supernova's notice is already waiting. |
| librdkafka's statistics | Not built. We found no time of a partition's last successful fetch in them. |
| Seek the forwarding consumer to its own position every 5 s, and await the end-of-partition event | Chosen. Only a successful fetch produces the event. |

A partition without that event for 10 s gets a new consumer, which forgets leader epochs. The same event bounds a later message's age
by the listener's monotonic clock, so no other clock matters while it runs. For the replay at a start, the record's timestamp and the
trigger time must both be old.

The first test injected `NOT_LEADER_FOR_PARTITION`, and no alarm came. We guessed that the client had used up the 10,000 errors, but
a million changed nothing. The client's debug log gave the cause: the mock puts the true high watermark into an error response, and
librdkafka reports the partition's end whenever that equals its position, whatever the error. The listener has then missed nothing yet,
and the alarm comes once a notice is waiting. As far as we know, a real broker sends -1 with an error, which gives the alarm without a
notice; we had none to try. `TOPIC_AUTHORIZATION_FAILED` gives it with the mock, because of the client's backoff of 5 s.

## Replays

The partition's last end was at first applied to every record. After a reconnection, the whole replay then counted as seconds old,
so a notice of last year would have started a dump. The listener now remembers each partition's last 1,000 records, and drops those.
A record that is not among them gets the end's time only if its offset or its timestamp is past that end. An offset alone would
hide a recreated topic's notices, and the remembered records alone would not cover a consumer that is reset to the log's start.

Fetching GCN's tokens ourselves would control the request rate exactly, but would replace the library's code on a path that cannot be
tried against the real feed. Closing both consumers after a rejection gives the same backoff. Only OAuth's and SASL's rejections count, so
an outage of the internet link does not leave the listener asleep.

## Delay of a new notice

Mock brokers on loopback, three alternating runs each, on a shared machine. A stand-in client takes 50 ms per notice and no time
for the clock, which favours the release: its 1,000 clock requests are free here.

| Case | 0.2.0 | Now |
|---|---|---|
| After 140 copies of another | 7.3, 7.3, 7.6 s; 283 requests | 0.07, 0.08, 0.09 s; 3 |
| A start on 999 old messages | 0.24, 1.03, 1.06 s; 1,002 requests | 0.66, 0.66, 0.67 s; 1 |
| A start while a later partition's broker is down | 0.2, 1.0, 1.0 s | 0.56 s each |

## Tests, and how they failed on 0.2.0

They are in `tests/listener/test_broker_faults.py`, except the truncated envelope, which needs a cluster.

| Row | Case | On 0.2.0 |
|---|---|---|
| 78 | Refused fetches; a recreated topic | No alarm in 45 s; no notice in 45 s |
| 78 | A notice behind `NOT_LEADER_FOR_PARTITION` | No alarm in 45 s |
| 79 | Old messages and copies; the first partition has no broker | A request for each; no partition was read |
| 80 | A truncated envelope; a slow producer; a topic's name | No alarm; no notice; no such option |
| 81 | A missing topic and a test notice; rejected credentials | Both tests failed; no alarm named the credentials |

The tests of a replay and of a rejection of only the metadata consumer also failed on the first version of this design.

## Replaced tests

The cluster test's old notice had an old Kafka timestamp and a present trigger time. That is now the slow producer, which must be
forwarded, so the old notice is old by both.
