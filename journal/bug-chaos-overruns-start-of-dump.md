# Chaos on two cells lost the first 0.25 s of a dump (open)

**Found by:** `tests/cluster/cells/test_chaos.py`, in one of three trials with seed 1.

**Symptom:** Slots 1, 3, 6, 8 to 10 and 11 more lost one grid interval of their raw stream as `ring_overrun`. It left the ring about 4 s after an outage of their front-end had ended, while racks r1 and r4 were being killed and restarted. The other slots lost that part of the dump as `frontend_down`. The audit passed.

**Cause:** Not diagnosed. Those slots saved nothing for some seconds after the outage. The front-end may no longer have had the ticks, so this may be a wrong reason and not a further loss.

**Fix:** None has been tried.

**Test:** That test, which is an expected failure that may pass.

**Cost:** None.
