# A permitted front-end latency disabled auxiliary writers

**Found by** an independent model tester of the data path.

**Symptom.** With a readout latency of 0.8 s, a slot whose two writers had slow links got no auxiliary writer, and lost 9 to 14 s of a dump.
A fault-free `run start` also showed `slots_falling_behind`.

**Cause.** The unsaved age includes the time that a tick takes to reach the ring, and every test of "is this writer behind" used it. So all
processes were always behind, and none qualified as a helper.

**Fix.** A writer measures each front-end's latency, or takes the stated one if that is higher, up to the protocol's 1 s. Its reports carry it.
All judgements of a writer use the backlog, which is the age without the latency: the choice of helpers, the grant of an auxiliary lease, eviction, the
rescue beyond `slot_capacity`, the headroom trend, and a drill's saturation. Status still shows the whole age, and ring headroom is unchanged.
The archiver's rate limit still uses the whole age, so with such a latency a dump is archived at the normal rate.

**Test.** `tests/simulation/test_frontend_latency.py`. The original case now loses nothing, with a peak age of 1.9 s.

**Cost.** `SlotProgress` gains one field. A front-end that states more latency than it has delays an auxiliary writer by the difference.
