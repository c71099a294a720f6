# The end of a reboot undid an operator's drain

**Found by:** an independent model tester of the operator's tools.

**Symptom:** An operator drained a server of the batch that a rolling reboot was waiting for. After `restart cancel`, it
was in service again.

**Cause:** `drain` recorded nothing for a server that was draining already, so the drain still belonged to the reboot.

**Fix:** `drain` removes the server from the reboot's own drains, and records an event. A finished or failed batch
undrains from the same list.

**Test:** `tests/unit/api/test_drain_during_reboot.py`.

**Cost:** None.
