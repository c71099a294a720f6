# Repeated exits of all writers left half of the slots without an owner

**Found by** an independent model tester of the data path.

**Symptom.** After all 12 readout processes were killed five times, 6 s apart, 10 to 12 of 24 slots were `no_capacity` for a minute, and lost a whole dump.

**Cause.** Each exit counted against every slot of the process. After five, a slot may not share a process, although nothing pointed to its data.

**Fix.** A slot needs a process of its own only if it keeps its writers from catching up. Whenever one of them keeps up, the count falls back to three, at which
isolated slots share processes. Five exits without any catching up in between still count.

**Test.** `test_slots_that_catch_up_between_the_exits_of_all_writers_go_on_sharing_processes` in `tests/simulation/test_isolation.py`.

**Cost.** A slot that crashes its writer only now and then can share a process with others if none is empty.
