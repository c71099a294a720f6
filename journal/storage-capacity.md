# Staying within `disk_capacity_bytes`

## Problem

The archive's soak test once saw a disk above its capacity. That run's log was not kept, so each way past the limit was
reproduced in a unit test instead. Admission compared only payload with the capacity:

- Chunk metadata, block padding and the index files that are written later were not counted. With chunks of 100 bytes, a
  4 MiB disk held 5.15 MB.
- Gap records and fences had no limit, and each commit takes a 4 KiB block. A full disk grew for as long as it stayed full.
- An archiver could exceed a task's `max_bytes` by one read, did not count partly filled HDF5 chunks, and never compared
  the finished file with its free space.

## Options

| Option | Verdict |
|---|---|
| Let gap records and fences exceed the capacity | The first design. The excess has no bound. |
| Refuse them at the capacity | A 10 MB disk would stop takeovers after fewer than 80 commits. |
| Count everything, and compact gap records | Chosen. |

Payload leaves half of the essential reserve free, gap records a quarter and fences an eighth, and all leave room for a
checkpoint. A node that takes no run data puts its gap records in files of their own. When those have grown by an eighth
of the reserve, it writes their merged records as copies and deletes them. Copies already existed for repair, so the log
format did not change.

## Limits

- A recovered tail that does not fit in the reserve delays its slot's takeover until space is freed.
- If the capacity is lowered below the current usage, gap records and fences are still admitted.
- A file that an archiver is still writing can exceed the capacity by its first block. It is then deleted, not published.
- An offline reader that lists the files just before a compaction misses the gap records that it moves.
