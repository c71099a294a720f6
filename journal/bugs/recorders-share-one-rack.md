# The loss of one rack destroyed accepted trigger decisions

**Found by** a model tester on the candidate for 0.4.0.

**Symptom.** A module had three UDP front-ends in one rack and a fourth in another. When the first rack lost power, the last accepted triggers got no record, the run
counted none as incomplete, and every further trigger failed, even on the working slot.

**Cause.** The recorders were the three front-ends with the lowest slots. The API server ordered those three by rack, but the choice of the three ignored racks, and
slots are usually numbered rack by rack.

**Fix.** One function, `spread_frontends`, now orders front-ends for both purposes. An `apply` keeps the present recorders, unless they share one rack while the module
has front-ends in another. It then adds one there. The first version chose all three anew, and a model tester showed that this could change an old slot's streams, which a run refuses.

**Remaining.** If all front-ends of a run are in one rack, no second rack can record a decision.

**Test.** `tests/unit/runs/test_trigger_streams.py`.
