# A rollback of etcd put ended drains back in force

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** etcd went back to an image from the maintenance of one rack, while servers of the next rack were drained and off. The first rack was drained again, and three slots
lost a run and a whole dump as `no_capacity` beside its idle servers.

**Cause.** The recovery cleared the older store's declarations, but kept its drains, without any check of their hazards. It also kept those of a `reboot` whose record it deleted.

**Fix.** The recovery cancels all stored drains, and an event names the servers. Making them pending was rejected: an ended drain would then start whenever it became safe. A
recovery that only a `restore` has requested keeps them, because that store is not older.

**Test.** `tests/simulation/test_rollback_drains.py`.

**Cost.** A drain that still applied must be repeated. Until then its server can get work, and switching it off is an ordinary failure.
