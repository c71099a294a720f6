# A restore keeps a run's older tag

**Open. It gives a wrong answer.**

**Found by** a model tester on the candidate for 0.4.0. [The manual](../../docs/store.md) says that `store restore` brings back the tags that a recovery lacks.

## On a real cluster

1. Take three runs. Give runs 1 and 2 the tag `good` (`tag good --run 1 --reason test`).
2. Inject `snapshot-disk` on all etcd servers.
3. Tag run 1 as `bad`, run 2 as `none` and run 3 as `bad`. Run `store backup`.
4. Inject `rollback-disk` on those servers. Wait for the event `store_recovered` and for `healthy`, and run `store restore`.

`get runs --tag good` lists runs 1 and 2, although the restored events say "tagged run 1 as bad". That was so in 2 of 2 trials. With the snapshot before the first tags, 1 of 1 passed.

## Cause

`plan_restore` (`api_server/store_restore.py`) always prefers the store's tag or removal to the backup's (`current is not None`, and `opposite_tags`). A `RunTagRecord` has no time by which to order them.

## Untried fix

Let the later `run_tagged` event decide, as `find_untagged_runs` (`api_server/run_tags.py`) does for the removals of earlier releases.

## Test

`test_restore_replaces_the_tag_of_an_older_store` in `tests/unit/api/test_restored_history.py`, for a changed tag and for a removed one.
