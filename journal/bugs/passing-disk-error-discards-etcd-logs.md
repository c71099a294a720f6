# A passing disk error discarded etcd's only current logs

**Found by** a model tester on 0.3.1, and reproduced on the candidate for 0.4.0.

**Symptom.** One member was cut off while the other two confirmed a logbook note and a token. The syncs of all three then failed for 4 s. After the cold start both
writes were gone, and health was `healthy`. A disk that was full for 15 s did the same.

**Cause.** The supervisor called a disk damaged after three exits of etcd. A cold start leaves damaged members out, so one of them started empty and elected the member
that was behind. The reader of the log had the same mistake: a failed read gave the position 0.

**Options.**

| Option | Result |
|---|---|
| Count an exit only while a probe write succeeds | Rejected on paper. An intermittent error passes the probe, and so does a disk with room for the probe but not for etcd's 64 MB log. |
| Only a checksum of the log counts | Rejected on paper. etcd's database has no checksums, so a member with a broken database would block every cold start that includes it. |
| **Chosen:** a checksum counts, and otherwise a failing member is left out only if that can lose nothing | Below |

**Fix.** After three exits the member is *failing*, and the supervisor verifies the checksums of its log. Only a mismatch that is no torn write makes it *damaged*.
A failing member is left out if a working member's log is at least as long, or if the working members must hold every acknowledged write. Otherwise it keeps its
place in the start order. Running members read their position again while another is failing, because the reported one dates from their start. A member that cannot
read its log gives no report, so the others wait for it as for an absent one. Beside a quorum it rejoins as usual.

A model tester then found that the first version could wait forever. With one server off, a member whose disk had failed for 10 s was left out because its log was
covered, so the two waited for the absent one, and it never tried again. Failing members now stay in while the others could only wait.

The tester also showed that one failing disk blocked a cold start of three members, if it had the longest log. That is usual for a leader that loses power last. We had
accepted this as a cost, because the other two lack a write if one of them has an older disk. But that takes two disk faults, and a cold start beside an empty disk
takes the same risk. So a working majority now starts without its failing members.

**Cost.** If most members fail permanently with intact logs, the store stays down until an operator repairs or empties their disks.

**Tests.** `tests/cluster/store/test_store_disk_errors.py`, `test_store_log.py` and `tests/unit/etcd/test_cold_start.py`.
