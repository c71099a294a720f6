# A controller with a partial view fences writers that are saving

**Open. It loses data.** A controller that is cut off entirely loses nothing, but one that still hears some daemons can.

**Found by** a model tester on the candidate for 0.4.0. It breaks two [guarantees](../../docs/guarantees.md): one rack may fail "even while every controller and etcd member is
down, cut off or starved", and any two may while `tolerated_rack_loss_count` is 2.

## On a real cluster

Each trial starts a run, waits until the cluster is `healthy` and 2 s longer, and injects the faults. It then runs `sim restore all`, waits 3 s, and reads the run's gaps.
Triggers 3 and 4 use `six-racks` with three etcd members (`--set` gives server 0 of r4 and of r5 the roles `[storage]`), and also wait for `tolerated_rack_loss_count` 2.
Racks r1 and r2 then hold a quorum and a controller. In `examples/lab.yaml`, r1 to r3 do.

| Trigger | Steps | Trials with a loss | Control, without a loss |
|---|---|---|---|
| 1. A one-way cut, and a rack's loss | On `six-racks`: `sim fault network-partition all --peer role/controller --direction inbound`. After 4 s, `sim fault power-loss rack/r6` for 20 s. | 4 of 4, with 7 to 21 slot-s as `no_capacity`. On `small` with r4: 1 of 4, with 37 slot-s. | Both directions are cut: 1 of 1 on each profile. Readout processes are killed instead of the rack: 4 of 4. |
| 2. Lossy links | On `small`: `sim fault packet-loss all --peer role/controller`, at 93% for 45 s. | 2 of 2, with 108 and 30 slot-s. One trial each: 92% for 25 s lost 1.2, and 95% for 45 s lost 85. | One trial each: 100% and 88% for 45 s, and 60% and 80% for 25 s. |
| 3. A split of the control network | Give each underground server a `data_host`. For 20 s, `sim fault network-partition` of r3 to r6 and `rack/surface-r1`, with `--peer rack/r1 --peer rack/r2`. That cuts only each server's `host`. | 2 of 2. Three slots lost 6 to 7 s each as `cause_unknown`. | The peers are r5 and r6: 1 of 1. |
| 4. A flapping link | `sim fault network-partition rack/r1 rack/r2` for 7 s, a restore for 0.4 s, and the same fault for 13 s. | 3 of 3. In the first, two slots lost 5.7 s each. | No restore: 2 of 2. A restore of 0.8 s and of 1.5 s: one trial each. |

With triggers 1, 3 and 4, the loss lasts until the fault ends. With trigger 2, one slot also got about 30 epochs in 2.4 s. A plain cut of r1 and r2 loses nothing, but its alarm
`slots_no_capacity` says that data is lost.

## Cause

1. `Membership.is_isolated` (`reconciliation/servers/membership.py`) is false once the controller hears one writer and `replica_count` storage racks. With triggers 1 and 2,
   heartbeats still arrive although only the daemons on its own server are reachable. So it changes leases (`_can_place` in `slot_control/placement/leases.py`).
2. A slot's owner is silent, and its standby is working but unreachable, so it cannot be promoted. The few reachable writers fill up. For each further slot, `plan_leases`
   (`planning.py`) calls `assign_writers(record, {})`, which ends all its leases.
3. `can_retire` (`eviction.py`) retires them at once, because the slot has no owner.
4. The fence reaches a storage node. A writer stands down at the first `stale_epoch` from any node (`readout/core/writer.py`), and no new lease can reach it.

With trigger 1, the fence probably spreads from the storage node on the controller's server. That was inferred, and not traced on a real cluster.

## Untried fix

A slot that finds no new owner keeps the leases of all writers that are not known to have exited. A lease whose writer is only silent is retired only once a successor saves.
A majority test of the heartbeats would not cover trigger 1.

## Tests

`tests/simulation/test_partial_view.py` has an expected failure for each of triggers 1, 3 and 4. Each lost data with 7 of 7 seeds, and passed without its trigger with the one seed tried.

- They need 24 slots on six writers with a capacity of 6. With 12 slots and a capacity of 5, earlier versions of the cases lost nothing.
- The split lost nothing while the writers of both sides could reach each other, so the test keeps only the links to storage and to the front-end.
- A return of the whole link for 0.2 or 0.4 s lost nothing, because the simulated writers reconnect at once. The test restores only the links to storage.
- Trigger 2 has no test. At 93% for 30 s, the one seed tried with 24 slots lost nothing. Two trials of 45 s were stopped after 50 s of real time.
