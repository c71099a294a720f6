# A restore omitted the index of trigger records

**Symptom.** A run's first files were released, and etcd was lost. After `store restore`, its later records had no numbers, and its counts omitted the released ones.

**Cause.** Summaries counted as derived data, so the restore skipped them. But after a release they are the only record of those counts.

**Fix.** The restore merges each page by segment, and a stored summary wins. Restoring only absent pages is not enough: one listing before the restore stores the page again, without the released segments.

**Test.** `test_restore_brings_back_the_counts_of_released_records` in `tests/unit/api/test_trigger_records.py`, with and without such a page.

**Limit.** If no backup has the summaries of the released minutes, no record of them exists.
