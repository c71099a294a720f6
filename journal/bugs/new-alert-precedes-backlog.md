# A new alert was recorded before the backlog that connects it with an open dump

**Problem.** A model tester sent 300 overlapping alerts through a 30 s outage of the control plane, on saturated cores and with dumps of 6 s. The dump that had begun before the outage
kept 2 alerts, and a second dump got 298. Three trials with 27 alerts each gave one dump, so the order of events in the first is not known.

Reading found an order with that result, and the simulation confirmed it. The controller [asked the agents](../alert-batches.md) only once it had heard of an old alert, and an API server that records in its place never asked.
A new alert that came first began after the open dump's end, and started another. The backlog then extended that one backwards, over the first.

**Decision.** Whoever is about to record an alert that begins after an open dump asks the agents first. Asking before every batch was rejected: silent agents would delay the number of a supernova's first alert.
If no agent answers in time, as may have happened in the trial, the dumps can still be split. Both are complete.

**Test.** `test_new_alert_that_is_recorded_before_a_backlog_extends_the_dump_that_the_backlog_continues` in `tests/simulation/test_alert_backlog.py`.
