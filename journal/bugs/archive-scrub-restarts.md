# The archive's scrub started again after each restart

**Found by** a model reviewer of the source, by reading.

**Symptom.** A pass needs 58 days for 100 TB. An archiver that restarts more often never checks its last files. The manual said that all files are read daily.

**Cause.** Each pass used the order of the manifests' directory, and nothing recorded its progress.

**Fix.** A check updates the modification time of the copy's manifest, and a pass starts with the oldest. The rate stays at 20 MB/s, and the manual now says so: a daily pass over 100 TB would take
1.2 GB/s of the disk. A higher rate was not tried.

**Test.** `test_scrub_reaches_every_copy_although_each_restart_interrupts_it`.

**Cost.** One `stat` and one `utime` for each copy in a pass, which were not measured.
