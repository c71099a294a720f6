# With uneven racks, the reserve for two dumps did not hold one

**Found by** an independent model tester of the data path.

**Symptom.** With 8, 1, 1 and 1 disks in four racks and storage full of run data, the first dump lost 76 to 118 of 360 slot-seconds, and nothing had warned.
With 3, 3, 3 and 2 disks, the second dump once lost 16.

**Cause.** The reserve was divided equally among all nodes. But writers stop once fewer than `replica_count` racks have space, and a rack holds one copy of a tick at most.

**Fix.** `model/dump_reserve.py` assumes the worst order of filling, in which the largest `replica_count` - 1 racks keep their space. It also covers one dump after any rack's loss,
so the reserve need not grow when nodes fail, which would stop runs at the worst time. Draining and declared nodes do not count. A node's start, `config check` and `doctor` now use the
node's cell, as its controller did, and `config check` names a single disk that is too small.

**Test.** `tests/unit/model/test_dump_reserve.py`. On the real cluster, once each: the even layout saves both dumps. The uneven one saves the first, and loses 236 slot-seconds of
the second, because a disk reserves at most half of itself. `config check` and `storage_undersized` now say so in advance.

**Cost.** A larger reserve: by a third with four equal racks, and 953 TB of disks instead of 858 for `examples/lab.yaml`.
