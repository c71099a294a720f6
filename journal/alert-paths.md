# Two paths for an alert

[What an acknowledgement means](alert-acknowledgement.md) replaces the spread of calls and the rule of the earliest acceptance.

## Problem

A dump's look-back starts with 5 s of ring headroom, and the dump must start without an etcd quorum. But only etcd knows
whether an alert ID is a duplicate of last week's.

## Options

1. Agents first, always. A replayed old alert would then capture 100 s of raw data before anyone noticed, and every agent
   would sync a file while the storage nodes write the look-back. Not built.
2. etcd first, and the agents only after a failure. An alert that is recorded while no controller is active would reach
   no slot. Not built.
3. Chosen: both paths always, with the agents 0.25 s later. By then a healthy etcd has exposed a duplicate. Without a
   quorum, the delay costs 5% of the headroom. The calls for a recorded alert are spread over a further 0.25 s
   (`status-snapshot.md`).

Two API servers may accept one ID at different ticks while etcd is down. Agents and etcd both keep the earliest
acceptance, so they converge without coordination, and the dump is never shorter than the first reply said.

## Mistakes

The first controller closed a dump as soon as its recorded window had passed. After an outage of etcd that raced with
the agents' reports: an alert that had extended the dump would have become a second dump, and a deferred stop would have
taken effect too early. This was found by reading, not by a failed test. The controller now ends no dump while a
reported alert is unrecorded, while etcd is unreachable, or in the first second of its term.

## A known cost

A log is written in order, so an alert cannot reach back before the point at which an earlier alert began capturing,
even if the ring still holds those ticks. They are reported as `alert_late`. In a racing-client trial with 27 dumps there
were 24 such gap records, which is the number of slots. Capturing a margin before each look-back would hide small differences,
but the ring is read oldest first, so the margin would come out of the headroom. It was not built. One cause of such records,
concurrent alerts that are recorded in reverse order, was removed later ([chaos](chaos.md)).

## Formats

The SNEWS 2.0 and GCN fields were checked against `cs_alert_schema.py` and `core/Alert.schema.json` in those projects.
Both have changed: SNEWS used `_id` before `id`, and GCN moved `test` from `alert_type` to `alert_tense`. The parser
accepts the old and the new names. Dates that are not ISO 8601 are not guessed. The dump then starts from the time of
acceptance with a warning, because refusing a real alert is the worse error.
