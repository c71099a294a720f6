# A failed archiver counted as a holder for five minutes

**Found by** a model tester, who removed an archiver's directories while it ran.

**Symptom.** `get storage` showed `failed`, but health was `healthy` and had no condition. One wiped disk then destroyed the run. An idle archiver on a
read-only volume even stayed `ready`.

**Cause.** The condition was derived from the list of files to repair, and a repair waits 300 s for an archiver that does not answer. An idle
archiver wrote nothing, so it could not notice that writes fail.

**Fix.** Health counts [confirmed copies](../confirmed-archive-copies.md), whatever the repair waits for. Each archiver syncs one byte of an unnamed
file every 2 s. If that fails or takes 30 s, its disk is `failed` and raises `archive_failed`. It then gets no task, and its copies permit no trim and
complete no drain. They are still read, and are the source of a repair after 300 s.

**Test.** `tests/simulation/test_archive_health.py`. Without the fix, all its tests fail except those that expect no condition.

**Cost.** One sync per archiver every 2 s, which was not measured. Health is `at_risk` during an archiver's reboot and a cut of the surface link, if
there are trimmed files. A report has the new field `volume_error`.
