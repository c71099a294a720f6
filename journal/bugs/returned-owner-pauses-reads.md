# An owner read nothing for 2 s after a partition

**Found by** a sporadic failure of `test_outage_of_2_s_of_a_whole_rack_moves_nothing`, in 2 of 60 seeds.

**Symptom.** After the partition had ended, ticks waited 0.55 s instead of under 0.4 s. Nothing was lost.

**Cause.** A blocked writer leaves its reads to [proxies](slow-writers-without-control-plane.md) for 2 s after each transfer. That pause outlasted the fault. The owner reported
that it was saving, so its standby only helped.

**Fix.** The pause ends when the writer is no longer blocked.

**Test.** `test_owner_that_has_used_proxies_reads_as_soon_as_it_reaches_its_frontend_again` in `tests/simulation/test_proxies.py`.

**Cost.** None measured.
