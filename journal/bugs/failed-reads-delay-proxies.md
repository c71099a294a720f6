# A cut-off writer's failed reads kept its oldest ticks from the proxies

**Found by** running a simulation test with other values of `SEED_OFFSET`.

**Symptom.** The last writer of a slot was cut off from its front-end without a control plane. Its ticks stayed unsaved for 5 to 7 s beside an idle proxy, in 10 of 12 seeds.

**Cause.** A range goes to no proxy while the writer has a claim on it that is under 1 s old. A cut-off writer's reads fail and are repeated, so
they stayed that recent. Each covers 6 s of ticks, and proxies got those only when they were about to expire.

**Fix.** The claims of a writer that cannot reach its front-end or storage do not count, as those of a blocked peer never did.

**Test.** `test_last_writer_that_is_cut_off_from_its_frontend_loses_nothing` in `tests/simulation/test_proxies.py` passes with 30 offsets. The test had a fault of its own too: it paused the
control plane at the moment when the run was recorded, so in most seeds no writer had the window. `run start` waits for that, and now the test does.

**Cost.** Ticks that a writer holds in memory when it loses storage can go to proxies up to 1 s sooner.
