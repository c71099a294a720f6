# An extended dump lacked a slot that had just been added

**Found by:** a model review of the code; a unit test confirmed it.

**Symptom:** A slot was added between the end of a dump's window and an alert whose look-back extended that dump. The
dump's record did not have the slot.

**Cause:** `apply` adds slots only to records whose window has not ended, and an extension kept the old slots.

**Fix:** An extension adds the configured slots that the dump lacks. Their earlier ticks are `excluded`.

**Test:** `test_slot_that_is_added_just_before_a_dump_is_extended_joins_it` in `tests/unit/runs/test_spec_change.py`.

**Cost:** One pass over the slots for each extension; not measured.
