# Review: what storage does on missing or old evidence

After [a returned node's data was recorded as lost](bugs/returned-lost-node-is-no-source.md), a model read each place in storage nodes, logs, repair and `declare-lost` that deletes data,
records a loss or reports a server as drained. The question was whether it can act on something unknown, not loaded yet or outdated. The fixes have tests; the other answers come from reading.
The archive's own decisions, including when to trim, are not covered.

| Place | Action | Answer |
|---|---|---|
| `log/commit.py`, `_close_holes` | Records a loss behind a fence | No. Each copyset needs an intact answer, or all answers. A writer that has not reported holds the hole open, and without a clock no tick has expired. |
| The same, with declared nodes | Counts them as empty | **Yes, fixed.** It did so for a node that worked and had not answered yet, that had returned and was restarting, or that a new controller had not heard. |
| The same, with a declared, failed disk | Counts it as empty | **Yes, [fixed](bugs/failed-disk-remedy-discards-data.md).** It could still be read. |
| The same, with damage | Chooses `storage_lost` | [Not since 6c7550b](bugs/frontend-outage-called-storage-lost.md). |
| `decide_slot`, `is_finished` | Drops a lease | Only through the declared nodes above. It waits for copies and unexamined ticks. |
| `_add_extents` | Adopts found data, and a node's trims | **Yes, [fixed](bugs/fenced-writer-reaches-the-log.md)** for a node that had missed a fence. A node's trims come only from etcd. |
| `slots/logs.py`, `_copy_extents` | Discards answers after a failed copy | No, it asks again. But health was `healthy` while copies failed; it now shows `storage_copy_failed`. |
| `storage/lost_nodes.py`, `_record_losses` | Replaces extents with gaps | **Yes, fixed:** a returned or failed node's restart, and a working node whose inventory request failed. It also needs a current catalogue and an unchanged set of nodes. |
| `storage/repair.py`, `_find_expired_tick` | Lets that proceed without a trusted clock | **Yes, fixed later.** Ticks whose copies were all declared lost were recorded while a ring still had them. It now waits one ring depth from the declaration, on the monotonic clock, which needs no front-end. |
| `_commit_replicas` | Removes a replica from an extent | No. It needs `replica_count` answers from current boots, and deletes nothing. |
| `storage/inventory.py` | Calls ticks missing | No. Only those committed before the request, and only for the boot that answered. |
| `cell/recovery.py` | Proceeds without declared nodes | **Yes, fixed** for one that has returned, without a test of its own. |
| `apply` | Removes a declared node | **Yes, fixed** likewise. |
| `list_drain_blockers` | Reports a server as drained | No for a cell that has not loaded, is rebuilding or has no current summary. Uncommitted data is covered by its lease. A current summary can precede an `undrain` and a second `drain`, but only if both follow it within its lifetime. |
| `StorageService.apply_trims` | Frees ticks | No. A deposed controller or an older store has lower trims. |
| `_delete_unused_files` | Deletes a file without live ticks | No. It does not run after a failed load, and needs a synced checkpoint. A [file that cannot be read](bugs/bad-sector-fails-storage-node.md) is kept. |
| `LogFiles.load_files` | Ignores a last commit with a damaged chunk | That is the loss of one copy. A restarted node proves no absence by itself, and repair refills it. |
| Reads and the scrub | Mark ticks as damaged after an I/O error | The mark is in memory, deletes nothing, and the next scrub clears it. A loss still needs a declaration. |
