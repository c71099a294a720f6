# A dump left a run without space, with no alarm before

**Found by** a trial on [25 machines](../separate-machines.md), and reproduced by an independent model tester.

**Symptom.** Health was `healthy` with no condition. A second dump, without a control plane and with one rack lost, then pushed disks into their reserve, and the run lost data as `storage_full`.

**Cause.** `filling` began at 75% of the space for runs. One dump can take far more than the remaining quarter, within seconds, and possibly while no controller can raise an alarm.

**Fix.** A disk is also `filling` once its share of one dump would leave runs no space. Health is `at_risk` if such disks are in so many racks that a dump and a rack's loss could use up a
nodeset's spare nodes.

The loss beside free disks had a second cause: a nodeset changed only when a disk reached its reserve, which needs a controller at that moment. It now also lists
nodes in `replica_count` + 1 racks that have room for a dump above their reserve, as far as the cell has them. If the cell has none, the run's loss remains, because a dump has priority.

**Test.** `tests/simulation/test_space_alarms.py`. The trial on 25 machines was not repeated.

**Cost.** One field in the storage report. Small disks raise the alarm earlier. While disks are filling, a nodeset has up to `replica_count` + 1 more nodes.
