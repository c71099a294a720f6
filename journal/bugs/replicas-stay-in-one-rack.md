# Replicas that failures had put in one rack stayed there

**Found by:** the developers of the live trigger; see [live followers](../live-followers.md).

**Symptom:** after the other racks had returned, the loss of one rack could stop every replica of a trigger.

**Cause:** only replicas that shared a server were spread. An earlier rule for racks was withdrawn, because widening a `placement` then restarted a working replica.

**Fix:** a replica's record says whether the loss of its server has moved it to another rack. If all replicas share a rack, only such a replica moves.

**Test:** `test_replicas_that_a_failure_has_put_in_one_rack_are_spread_again` in `tests/cluster/processes/test_failed_servers.py`.

**Cost:** one more restart of one replica after such a failure, outside dumps. The stored field `ReplicaRecord.is_displaced` is new, and false by default.
