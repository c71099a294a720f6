# Triggers that were accepted while a front-end's producer hung got no record

**Found by** a model tester on the candidate for 0.4.0.

**Symptom.** The receiver of a UDP front-end was frozen for 40 s while its serving process ran. All 190 triggers were accepted, 98 got no record, and the dead time was 0.

**Cause.** A reply has one newest tick for all streams, and only the raw rings advanced it. The trigger streams expire by the clock, so their entries were deleted before
any writer could read them.

**Fix.** The latest trigger entry advances the newest tick too, after the lag that one stalled stream among several is allowed. The raw streams' results are then short,
as they already were in that case. A front-end without recent triggers behaves as before.

Refusing triggers during a stall was the first idea. It leaves those that were accepted just before the stall was noticed.

**Test.** `test_decision_becomes_readable_while_every_producer_is_stalled` in `tests/unit/ring/test_open_frontend.py`.
