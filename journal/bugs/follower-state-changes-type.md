# `follower.state` changed the type of a subclass of `str`

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** A stored `Gap.reason` returned as a plain `str` after a restart, so a program failed only then.

**Cause:** Scalars were accepted by `isinstance`, and containers by their exact type.

**Fix:** Scalars need their exact type too, so an enum or a `numpy.float64` raises `ValueError` at the batch that stores it, as the
manual says.

**Test:** `test_state_that_cannot_be_restored_is_refused_before_the_next_batch`.

**Cost:** A program that stored such values must convert them. The changelog has that upgrade step.
