# What the archive's deletions and verdicts rest on

A model read each place in the archive, trims, `release` and `drain` that deletes data, records a loss or calls a server drained. The question was whether it could act on
something unknown, not loaded yet or older than the truth. The answers come from reading, except where a `bug-*.md` entry names a test.

## Deletions

| Place | Answer |
|---|---|
| Trim (`is_protected`, `_commit_trims`) | Only answering archivers count. **Fixed:** all copies could be on drained servers. **Remains:** a copy can fail in the up to 5 s between the request for a plan and its commit. |
| Trim plan (`ArchivePlanner`) | No. It waits for the request's revision of the trims, and stops at the final tick. |
| Trim on a storage node | No. An older trim deletes less. |
| Withdrawal (`_withdraw_if_lost`) | **Fixed:** it trusted trims that a rollback had lowered, and underground copies that were unreadable. The cells' summaries can be a few seconds old. |
| Surplus copy | **Fixed:** the copies that stay were not read. **Remains:** one of them can be checked long before the other. |
| Staged file that overlaps the archive | **Remains:** a staged repair copy of a trimmed file is deleted if the catalogue is lost and no published copy has been reported. That loses data only if all published copies are lost too. |
| Published file outside the catalogue | No. Protected files must hold all its ticks. |
| Manifest of a missing file | **Fixed:** it stays. |
| `.writing` files at a start | No. Such a copy has never allowed a trim, and one that matches its manifest stays. |
| Damaged or unreadable copy (`stage_copy`) | No. Its replacement is synced and checked first. |
| `release`: the files of a run or dump | **Fixed:** restored runs, and a dump in a file's last gap records, were missed. A dump without a record counts as real. **Remains:** an alert that etcd has not recorded is protected only by the look-back hold. |
| `release`: the look-back hold | No. Without a confirmed detector time, the file is kept. |
| `release`: the off-site mark | **Fixed:** `download --dump` succeeded with some of the files. The mark is still an operator's statement. |
| Catalogue entry of a released file | It waits for every inventory. A copy that returns later is catalogued again, which loses nothing. |

## Losses

| Place | Answer |
|---|---|
| `*.damaged` | **Fixed:** any I/O error counted. |
| `archive_file_lost` | **Fixed:** it named files with unreadable copies. **Remains:** `release` accepts such a file, and that makes its loss permanent. |
| `pending` | It claims nothing. |
| `storage_lost` of an archive file | Every archiver must answer or be declared lost. An empty mount point looks like a wiped disk, so the record is cancelled when a copy returns. |
| `storage_lost` after `declare-lost` of storage | No. It needs a description of the catalogue that is under 3 s old and newer than the declaration. |

## Drains

| Place | Answer |
|---|---|
| The archive's blockers | **Fixed:** no inventory meant no files, and one unchecked copy was enough. **Remains:** `apply` accepts the weaker drain of `runctl reboot`. |
| A controller's list of blockers | **Fixed:** it was incomplete during a recovery. |
| A cell's blockers | A cell without a summary blocks. **Fixed:** so does one that is rebuilding. **Remains:** after `undrain` and `drain` within one summary's age, the first drain's answer is used. |
| Declared processes | A silent server counts as running none. They hold no confirmed data. |
