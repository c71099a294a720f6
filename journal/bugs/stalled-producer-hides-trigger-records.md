# Triggers that were accepted while a front-end's producer hung got no record

**Found by** a model tester on the candidate for 0.4.0.

**Symptom.** The receiver of a UDP front-end was frozen for 40 s while its serving process ran. All 190 triggers were accepted, 98 got no record, and the dead time was 0.

**Cause.** A reply has one newest tick for all streams, and only the raw rings advanced it. The trigger streams expire by the clock, so their entries were deleted before
any writer could read them.

**Fix.** The latest trigger entry advances the newest tick too, after the lag that one stalled stream among several is allowed. The raw streams' results are then short,
as they already were in that case. A front-end without recent triggers behaves as before.

Refusing triggers during a stall was the first idea. It leaves those that were accepted just before the stall was noticed.

**Open: the fix hides the stall.** A model tester found that writers detect a stalled front-end only by its unchanged newest tick. So while triggers arrive, status now
says `slots_not_saving` instead of `slots_frontend_clock_stopped`, and the raw ticks are lost as `ring_overrun` instead of `frontend_down`, in 2 of 2 trials. No more data is lost.
The fix stays, because accepted triggers without a record are worse. The untried rule: a stream whose results stay empty below the newest tick has stopped. It must not
apply to results that are empty because the reply is full. `tests/unit/frontend/test_stalled_stream.py` has the expected failure.

**Test.** `test_decision_becomes_readable_while_every_producer_is_stalled` in `tests/unit/ring/test_open_frontend.py`.
