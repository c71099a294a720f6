# A restore on a new installation silently drops the configuration, exclusions and mutes

**Open.** The cluster then runs with the bundle's configuration, so a dump can be shorter than the operator has configured.

**Found by** a model tester on the candidate for 0.4.0. [The manual](../../docs/store.md) says that these are restored on a new installation, before its first `apply` or run command.

## On a real cluster

1. Install from bundles with `dump.duration_s: 6`. Run `token create snews --role alert`, `run start` and `run stop`.
2. Apply `dump.duration_s: 30`. Run `exclude 5`, `mute snews` and `store backup`.
3. Stop all agents, and delete everything in their data directories except those of storage and of the archivers. Start them with the first bundles.
4. After 20 s, and before any other command, run `store restore`.

The restore exits with 0, and status is `healthy` without a notice. The next dump lasts 6 s, and the exclusion and the mute are gone. `get config` exits with 2 ("unknown generation 3"), and
generation 1 of the history is the recovery's. That was so in 2 of 2 trials. With empty storage directories, 2 of 2 passed.

**Workaround, not tried.** After the restore, apply the intended file, and repeat the exclusions and mutes.

## Cause

The epochs on the storage disks start a recovery within seconds. It stores the bundle's spec and a control record (`_build_spec_puts` and `_restore_control` in `recovery/run/restoration.py`).
`plan_restore` and `_merge_control` (`api_server/store_restore.py`) take both for an operator's, and keep them.

## Untried fix

Mark a spec and a control record that a recovery has made without any daemon's memory of one, until the first command changes them. A restore replaces marked ones.

## Test

`tests/unit/api/test_late_restore.py` writes the recovery's records itself, so a fix that adds a mark must add it there too. It passes without those records.
