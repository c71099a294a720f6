# `apply` counted drained and failed servers as capacity

**Found by** independent model testers of the operator's tools and of the data path.

**Symptom.** With a rack drained in a run, `apply` set two other servers' `slot_capacity` to 0, and three slots lost data without any fault. With one of three storage racks
down in a dump, it accepted `replica_count: 3`, and all capture stopped.

**Cause.** The check summed the file's `slot_capacity`. It knew no drain, failure, bandwidth limit or storage rack.

**Fix.** It runs the controllers' placement on the servers that are neither down nor being drained, without the excluded slots, and refuses a change that leaves more slots unplaced.
A higher `replica_count` is compared with the racks that the drain check counts. `config check` warns of slots that fit no bandwidth limit.

**Test.** `tests/unit/api/test_apply_capacity.py`. Both original cases now end at the refusal, which the tests require.

**Cost.** During a run or dump, an `apply` that lowers capacity, adds slots or raises `replica_count` needs a controller.
