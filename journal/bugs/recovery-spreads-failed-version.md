# A recovery of etcd started the version whose rollout had halted

**Found by:** an independent model tester of the clients.

**Symptom:** After etcd was wiped, both working replicas of a required trigger were replaced by the declared, broken version. A burst started no dump. By reading, every follower also lost its checkpoint.

**Cause:** The recovery restored the configuration, but only etcd had the good version and the checkpoints.

**Fix:** The run controller gives every agent the records of the unfinished rollouts, and the agents keep them on disk. A recovery writes back the newest, and the replicas start with the good version. It deletes the older store's other records: the first fix kept them, and a tester of that fix saw a rollback revive a halt that had ended. Run controllers keep the last checkpoints in memory, and write back those of a process of which the store has none. The first fix wrote back each absent one, and a tester of that fix saw a new checkpoint beside an old one omit 8 s from the states (`tests/unit/controller/test_checkpoint_cache.py`).

If the controllers restart while etcd has lost the checkpoints, followers begin as on a first start. That stays open. Checkpoints change every second and hold up to 200 kB, so they are not copied to the agents, and the controllers' disks are usually lost together with etcd's. Letting a running follower hand in its own checkpoint has not been tried: its token cannot be checked against a store without its record.

A later review, by reading only, found no small and safe fix:

| Copy of the checkpoints | Why it was not built |
|---|---|
| The controllers' `witness.json.gz` | The test wipes those disks too. Transitions wait for that file, which each replica would enlarge by up to 200 kB and change every second. |
| A separate file on the controllers' disks | It would help only if they restart with their disks. A standby that was off for days could then write back the state of a process that has since been removed and declared again. Checkpoints do not identify the declaration, so that needs a new field in the configuration. |
| Each replica's agent | Replicas hand slots over, so checkpoints are consistent only as a set. Copies from different moments can omit a slot or count its data twice, as the first fix showed. It would need a snapshot protocol, and a rule for an agent that does not answer. |

The last two add a stored format and a new way to resume from a wrong state.

**Test:** The last three tests of `tests/cluster/store/test_process_recovery.py`. One case is an expected failure.

**Cost:** One message to each agent per term and per change of a rollout. An unfinished rollout begins again. `config rollback` still needs the older file, which only a backup has.
