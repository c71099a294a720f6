# Excluded slots kept their readout capacity

**Found by** an independent model tester of the data path.

**Symptom.** With room for 21 of 24 slots, an operator excluded 12, as status advised. The three slots without capacity stayed so, and lost a whole dump.

**Cause.** Nothing that counts capacity read the exclusions: placement, standby reservations, auxiliary writers, loans, the drain check and the writer's own count.

**Fix.** A slot that is excluded from runs and dumps, and has no unsaved requested tick in the ring, counts in none of these. It keeps its leases
while nobody needs the room, so that `include` works without a controller. If a slot of any cell does not fit, excluded slots first give up their owners, and then that slot is placed.

Two attempts failed. Placing and displacing at once briefly gave a process more owners than its capacity, which a seeded test caught. Waiting until
all requested ticks were decided freed nothing when the original case had left pending ranges, so only ticks in the ring count.

**Test.** `tests/simulation/test_excluded_capacity.py`. The original case now gives a complete dump.

**Cost.** A displaced slot that is included again has no capacity until servers return, and health then says so.
