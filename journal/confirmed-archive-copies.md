# Health counts confirmed archive copies

**Problem.** Health came from the repair's list of files. So it inherited the repair's tolerance of 300 s, and a wait for every inventory. Both
[hid](bugs/silent-archiver-hides-missing-copies.md) [files](bugs/failed-archiver-counts-as-holder.md) with one copy, which one wiped disk destroyed.

**Decision.** Each pass of the run controller counts, for every file that the storage nodes no longer hold completely, the copies on archivers that
have reported recently and can write. The repair keeps its tolerance. The options below were judged by reading; none was built and timed.

| Option | Verdict |
|---|---|
| Shorten the repair's tolerance | No. A reboot would copy a whole archiver. |
| A condition for any silent archiver | No. It would never clear after a repair, and would be wrong for an archiver without files. |
| Count when health is queried | No. With the surface link cut, each query would visit the whole catalogue without yielding. |
| One timeout | No. A poll is answered after up to 100 deletions with their syncs, so an archiver with heartbeats gets 10 s, and one without gets 3 s. |
| Refuse polls on a read-only volume | No. Its files would be neither read nor copied, although they may be the last ones. |
| Take a full disk for a failed one | No. Its copies are intact, and it must still execute releases. |

**A new controller** keeps the stored alarms until each archiver has reported or timed out. That includes a condition that is part of a rack's alarm.
A shortage that has no alarm, because it is new or a drain explains it, is missing from health until the first pass, about 2 s into the term.

**A wrong guess.** The first test expected the condition to outlast a failover beside a spare archiver. It ended after 1.7 s, and rightly: the new
controller had no inventory of the silent archiver, so it restored the copies at once.
