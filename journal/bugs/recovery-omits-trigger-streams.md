# A recovery loses the trigger streams that the present configuration lacks

**Open. It loses data** that was not archived, and makes archived trigger records unreadable through the API.

**Found by** a model tester on the candidate for 0.4.0. It breaks "Each accepted trigger gives exactly one record".

## On a real cluster

The cluster has archivers, and two modules with one front-end each, of which m2 has slots 3-5. It has the trigger type `{name: cosmic, before_s: 0.001, after_s: 0.002}`.
Each variant begins with `run start`, three times `trigger --type cosmic`, and `run stop`.

| Variant | Further steps | Trials that showed it | Control that passed |
|---|---|---|---|
| A slot is added again | Wait until `download --run 1` works. Apply m2 with slots 3-4, and 3 s later with 3-5. After 3 s, `verify --run 1` passes. Inject `wipe-disk` on all etcd servers, and wait for the event `store_recovered`. | 2 of 2 | No `apply`: 1 of 1 |
| The types are removed | The archivers are stopped throughout the run. Apply the file without `trigger_types`, and run `store backup`. Install anew from that file, keeping only the storage and archiver directories. Run `store restore` 20 s after the start. | 2 of 2 | The types stay: 1 of 1. A restore at once precedes the recovery, and passed too. |
| Slots are added | The same, but the `apply` gives m2 the slots 3-7, and the new installation gets `apply` before `store restore`. | 2 of 2, and 1 of 1 with the run archived | No slot is added: 1 of 1 |

Health is `healthy`, and the run has no lost or pending ticks. `verify`, `get triggers` and `export --triggers` fail with "the controller has not learned the saved tick of slot N yet; try again".
After a new installation, `download --run` exits with 0 without those streams. If the type is then declared again, the loss is final: `get triggers` lists 0 of 3 records and exits with 0,
`verify` reports 133 slot-s as lost, and `get gaps` and `get runs` list no loss.

## Cause

A slot's trigger streams depend on the history of applies (`assign_trigger_streams` in `model/trigger_streams.py`). A bundle or a first `apply` has no history, and a slot that is added again does
not get `decisions` back. But `_retire_leases` (`recovery/cell/restoration.py`) assumes that a slot's streams never change, and builds logs only for those of the present spec.
`_is_forgotten` (`archive_control/cell/removed_logs.py`) then skips the archived streams that the slot's record lacks.

[A late restore](late-restore-drops-settings.md) keeps the bundle's spec, which makes this more likely.

## Untried fix

Build a log for each stream that the spec, a storage node's inventory or the `slot_groups` of a known run names, and let the archive's trims add a stream to a slot's record.
An experiment that only added `decisions` to every slot with `triggered` made the test pass.

## Test

`test_recovery_keeps_the_decisions_of_a_run` in `tests/simulation/test_recovered_logs.py` is the first variant, without an archive. It passes without the two applies.
