# Live time counted disks without room for a dump as live

**Found by:** the journal, which listed it as a limit in `supernova-live-time.md`.

**Symptom:** Four disks that each had room for 0.4 of a dump gave 100% live time, although two copies need 0.5 each.

**Cause:** Only the disks' admission of a dump's first bytes was checked.

**Fix:** The free bytes of the racks, each limited to one copy, must add up to `replica_count` dumps at the declared rates. This
is the least that a dump needs; writers that fill the disks unevenly can need more.

**Test:** `tests/simulation/test_live_time_space.py`.

**Cost:** One sum over a cell's slots for each summary of live time. The time was not measured.
