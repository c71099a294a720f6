# A returning server replaced a restored configuration

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** After a backup, the old installation removed two storage servers. The underground was installed anew as at the backup, restored without an `apply`, and took a run
and a real dump. The surface then booted, and the recovery adopted its generation. That removed the two servers without a drain, so acknowledged ticks of the dump were unreadable.

**Cause.** [Configurations are ordered by the time of their `apply`](bug-old-installation-replaces-configuration.md), and a restored one kept the backup's time.

**Fix.** A restore that gives a store its configuration stores the present time in it, as `apply` does. Everything that orders configurations and rollouts then prefers it.

Preferring it only once the new installation has captured something was rejected. That compares the detector's clock with a wall clock, and an offset between them
would undo an `apply` in an ordinary rollback.

**Tests.** `tests/unit/api/test_restored_generations.py::test_later_generation_of_the_old_installation_does_not_replace_a_restored_configuration`.
The tester's script passes on a real cluster.

**Cost.** A server that returns after such a restore no longer brings back the changes from after the backup, so the operator applies the latest file. A server that is up
before the restore still provides them, because the recovery then comes first.
