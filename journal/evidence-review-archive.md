# What the archive's deletions and verdicts rest on

A model read each place in the archive, trims, `release` and `drain` that deletes data, records a loss or calls a server drained. The question was whether it could act on
something unknown, not loaded yet or older than the truth. The answers come from reading, except where a `bug-*.md` entry names a test.

## Deletions

| Place | Answer |
|---|---|
| Trim (`is_protected`, `_commit_trims`) | Only answering archivers count. **Fixed:** all copies could be on drained servers. **Fixed:** a copy could fail in the up to 5 s of a plan. The copies are counted again before the commit (`test_archive_trims.py`). |
| Trim plan (`ArchivePlanner`) | No. It waits for the request's revision of the trims, and stops at the final tick. |
| Trim on a storage node | No. An older trim deletes less. |
| Withdrawal (`_withdraw_if_lost`) | **Fixed:** it trusted trims that a rollback had lowered, and underground copies that were unreadable. The cells' summaries can be a few seconds old, so intact copies [stay until the trim](bugs/recovery-forgets-removed-slots.md). |
| Surplus copy | **Fixed:** the copies that stay were not read. One can be checked long before the other, but a modification cancels its check, and a later silent decay is as likely just after the deletion. |
| Staged file that overlaps the archive | [**Fixed:**](bugs/uncatalogued-file-judged-by-trims.md) a staged repair copy was deleted if the catalogue was lost. |
| Published file outside the catalogue | It is never deleted. |
| Manifest of a missing file | **Fixed:** it stays. |
| `.writing` files at a start | No. Such a copy has never allowed a trim, and one that matches its manifest stays. |
| Damaged or unreadable copy (`stage_copy`) | No. Its replacement is synced and checked first. |
| `release`: the files of a run or dump | **Fixed:** restored runs, and a dump in a file's last gap records, were missed. A dump without a record counts as real. **Fixed:** an alert that etcd had not recorded was protected only by the look-back hold. It now blocks releases (`test_archive_overlaps.py`), [also if only cut-off agents may hold it](bugs/release-misses-isolated-alert.md). |
| `release`: the look-back hold | No. Without a confirmed detector time, the file is kept. |
| `release`: the off-site mark | **Fixed:** `download --dump` succeeded with some of the files. The mark is still an operator's statement. |
| Catalogue entry of a released file | It waits for every inventory. A copy that returns later is catalogued again, which loses nothing. |

## Losses

| Place | Answer |
|---|---|
| `*.damaged` | **Fixed:** any I/O error counted. |
| `archive_file_lost` | **Fixed:** it named files with unreadable copies. [**Fixed:**](bugs/release-gives-up-unchecked-file.md) `release` accepted such a file without `--force`. |
| `pending` | It claims nothing. |
| `storage_lost` of an archive file | Every archiver must answer or be declared lost. An empty mount point looks like a wiped disk, so the record is cancelled when a copy returns. |
| `storage_lost` after `declare-lost` of storage | No. It needs a description of the catalogue that is under 3 s old and newer than the declaration. |

## Drains

| Place | Answer |
|---|---|
| The archive's blockers | **Fixed:** no inventory meant no files, and one unchecked copy was enough. [**Fixed:**](bugs/archiver-drained-before-its-files-are-copied.md) `apply` accepted the weaker drain of `runctl reboot`. |
| A controller's list of blockers | **Fixed:** it was incomplete during a recovery. |
| A cell's blockers | A cell without a summary blocks. **Fixed:** so does one that is rebuilding. [**Fixed:**](bugs/drain-gives-up-only-archive-copy.md) after `undrain` and `drain`, the first drain's answer was used. |
| Declared processes | A silent server counts as running none. They hold no confirmed data. |
