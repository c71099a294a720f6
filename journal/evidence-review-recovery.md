# Review: does recovery delete or condemn data on missing evidence?

Each place in recovery, restore and history retention that deletes data, records a loss or ends a record was read against one
question: could it act on something that is merely unknown, not loaded yet, or older than the truth? The answers come from reading,
unless a row links to a bug with a test.

| Place | Action | Answer |
|---|---|---|
| `RunStateRecovery._build_spec_puts` | Chooses the storage nodes that are fenced | Yes, an old bundle. [Fixed](bugs/recovery-applies-stale-bundle.md). So is a generation that only absent agents have. |
| `RunStateRecovery._settle_records` | Ends a run whose stop nobody remembers | Yes, at the last known tick. It deletes nothing, and the true record [now replaces it](bugs/restore-keeps-truncated-run.md). |
| `RunStateRecovery._restore_control` | Clears declarations, replicas and a rolling restart | No loss: a cleared declaration makes the cells wait. |
| `CellRecovery._retire_leases` | Replaces all leases | No. The retired lease is fenced only when every storage node has answered or is declared lost. |
| `CellRecovery._restore_losses` | Writes remembered losses | No. Each was committed before. |
| `log.commit._find_trimmed_tick` | Takes the highest trim of any node | No. A node learns only committed trims. |
| `log.commit._close_holes` | Records a requested hole as lost | Yes, archived ticks whose trim was forgotten. [Fixed](bugs/recovery-marks-archived-lost.md). |
| `LostNodeHandler._commit_losses` | Records a declared node's extents as lost | Yes, with a catalogue that was not rebuilt yet. Fixed with the previous row. |
| `ArchiveLossRecorder._assess_file` | Records a file as lost | Yes, a [released](bugs/rollback-loses-release.md) or a [replaced](bugs/older-catalogue-lists-replaced-file.md) file. Both fixed. |
| `SavedLog._locate_file` | Calls ticks released | Yes. [Fixed](bugs/rollback-reports-released.md). |
| `ArchiveRecovery._update_unlisted_losses` | Records trimmed ticks without a file as lost | Only once every archiver has reported its files and releases. A file that returns cancels the loss. |
| `ArchiveRecovery._repeat_releases` | Releases a file again | No. It needs a logged release with the same SHA-256, and no copy may exist. |
| `CopyReconciler._withdraw_if_lost` | Withdraws an untrimmed file | No. It waits until every cell has restored its trims. |
| `ReleaseService._release_files` | Deletes files | Yes, with [unloaded](bugs/restored-runs-are-not-loaded.md) or missing records. Both fixed. |
| `plan_restore` | Ends open records, and adds losses and tags | Yes, [before the recovery](bugs/restore-ends-open-run.md) and [after a deletion](bugs/restore-revives-deleted-records.md). Both fixed. |
| `commit_command` | Any command, such as `apply` | Yes, on an older store. [Fixed](bugs/commands-precede-recovery.md). |
| `EtcdSupervisor._discard_data` | Discards a member's disk | Only beside a quorum, without a usable log, or on an operator's command. The directory stays as `data.previous`. |
| `EtcdSupervisor._try_cold_start` | Founds an empty store | Yes, from an old bundle. [Fixed](bugs/wiped-member-founds-second-store.md). |
| `HistoryPruner` | Deletes events, alarms, command results, samples and live time | No. It counts keys that it has just read, and never touches runs, dumps or losses. Keys are ordered by wall clock, so a record from a clock that was far behind is pruned early. |

**Later.** Command results are [no longer pruned early](history-position.md).
