# A writer's losses grew while the control plane was down

**Found by** reading, after [the same bug in its extents](extents-grow-in-long-outage.md).

**Symptom.** A front-end link that drops a fragment now and then adds one loss and one saved range each time. Every report to a peer or a controller carries all the losses above the final tick,
which stands still in an outage.

**Cause.** Unlike an extent, a loss cannot be forgotten. A fence finds the hole, but only the writer knows its reason.

**Fix.** The controller takes only a reason from a reported loss, and takes the hole's bounds from the fence. So all but the latest 500 losses are joined if they have one reason and only saved ticks
between them. The writer counts them as settled, which also joins its saved ranges. The early `data_lost` alarm, which does not wait for a fence, uses only the latest 500.

**Limit.** The list still gains an entry where the reason changes, or where unrequested ticks lie between two losses. No list of fixed size can keep any number of such boundaries.
Joining or dropping such entries would give lost ticks a wrong reason, which is worse than the growth. Keeping them on disk would not shorten the reports, which would need acknowledgements. Neither was built.

**Test.** `test_losses_that_the_writers_join_in_an_outage_enter_the_log_with_their_reason` in `tests/simulation/test_long_outages.py`, and `tests/unit/log/test_writer.py`.

**Cost.** After such an outage, older losses are reported when they are committed, and not before. If every copy of the saved ticks between two joined losses is destroyed without a trace, they get
the reason of those losses instead of `ring_overrun`.
