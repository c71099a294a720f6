# An earlier installation's open run was stretched over the new runs

**Finder.** An independent tester. After a restore on a new installation, an old server returned with a run that was open when its installation
ended. That run of 3 s was recorded with 35 s. It contained a new run, counted that run's ticks as its own, and listed 729 slot-seconds as lost.

**Cause.** A recovery ended all such runs at one tick, and chose between two control records for it by their versions. The restore had raised
the new history's version above the old one's, so the choice fell on the wrong history.

**Fix.** Each run ends at the latest transition of a control record that lists it as open. That needs no choice of a history.
