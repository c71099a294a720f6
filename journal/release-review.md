# Release review

The packages were written in parallel, so the risks were repeated logic, assumptions that nobody had looked up, and pages
that disagree. A model that had written none of the code did this review.

## Linux

Checked against man-pages 6.03, and for the second row against the kernel's `errseq_sample`. This was reading: no test
cuts the power of a real disk, and the simulated power loss does not undo directory changes.

| Assumption | Source | Result |
|---|---|---|
| A synced file can be found after a power loss | fsync(2): only if its directory is synced too | **Three mismatches, fixed.** An archiver did not sync the entry of its own directory, or that of `released.jsonl`. The client configuration was renamed with no sync at all. Storage was right. |
| Syncing a new descriptor reports the write errors of HDF5's own | fsync(2) promises that only for descriptors that were open at the time. `errseq_sample` also gives a new one any error that nobody has seen; its first version did not. | Holds on the supported kernels. Archivers also read the file back. |
| `fdatasync` makes an append's new size durable; `O_DIRECT` alone does not | fsync(2), open(2) | Holds; every commit is synced. |
| A file system without `O_DIRECT` gives `EINVAL`; direct I/O from private memory must not overlap a fork | open(2) | Holds; a storage node never forks. |
| `POSIX_FADV_DONTNEED` makes the read-back come from the disk | posix_fadvise(2): it is advice, and skips dirty pages | The file is synced first. Eviction stays best effort. |
| Preallocated blocks cannot give `ENOSPC` | posix_fallocate(3) | Holds, and a second `ENOSPC` is handled anyway. |
| A rename replaces its target atomically | rename(2) | Holds. |
| The parent-death signal follows the parent process | prctl(2): it follows the forking *thread*, is not sent if that has already exited, and is cleared by a set-user-ID program | Holds: both callers fork in the main thread and then check `getppid`. |
| A subreaper inherits every orphan | prctl(2): the attribute is not inherited by a fork | Holds; the monitor sets it again under the reaper. |
| An abstract socket's address is freed with its last descriptor, and has no permissions | unix(7) | Holds; both ends check `SO_PEERCRED`. |
| A pidfd becomes readable at exit, also for a process that is not a child | pidfd_open(2) | Holds from Linux 5.3, the documented minimum. |
| Ignored signals stay ignored across `exec` | execve(2) | Handled for `SIGPIPE`, `SIGXFSZ` and `SIGCHLD`. |
| CPU and I/O priority are per thread | getpriority(2), ioprio_set(2) | Holds; the archiver sets both before it starts threads. |
| The heartbeat socket gets the 4 MiB that it asks for | socket(7): `net.core.rmem_max` is the limit | **Mismatch.** An unprivileged process cannot raise it, so the deployment guide now does. |

## HDF5

Checked by experiment with h5py 3.16 and HDF5 2.0.

| Assumption | Result |
|---|---|
| HDF5 1.10 reads the files | `h5dump` 1.10.1 read the sample, and extracted an identical 11 MB chunked payload from a new file. |
| Closing a file does not sync it | `strace` shows no `fsync` or `fdatasync`. The archiver and `export` sync after the close. |
| `locking=False` takes no lock | `strace` shows no `flock`. h5py's documentation says that `HDF5_USE_FILE_LOCKING` overrides it. |
| A run's record fits in an attribute | A string of 300,000 characters was written, and read by 1.10.1. |

## Other findings

- The configuration accepts IPv6 hosts, but the heartbeat sockets were IPv4 only. They now follow the address. Only the
  sockets are tested; the simulator has no IPv6.
- The token cache had no format version, and the archive manifest had no sample. Both now do. The sample of the etcd keys
  had no directives, restart or recovery record; a test now demands a sample of every table.
- The quorum size, the parent-death signal and the version header of state files each existed two to four times. vulture
  found one dead function; its other reports were callbacks and commands that are registered by name.
- The client built a default request ID in two ways, which differed for an empty ID. Since eb8f2df there is one way, and
  an empty ID is refused.
- The polling loops of the tests, the benchmarks and the promise check stay separate, because they raise
  different errors and the promise check must import nothing from the product.

## Checks that were changed after a failure

**The audit's exception for a bridge was less strict than it needed to be.** A later owner links an inherited spool through
a segment of its own, higher epoch, so the old rule, that segment epochs never decrease, was wrong. The exception required
older epochs of the bridge's fragments, but accepted any gap record. So the segment of a stale owner could follow that of
a later owner that had written only `no_capacity` records, which the old rule caught. A real bridge's gap records carry the
epoch of the segment before them, so the exception now requires an older epoch of every record. A unit test has both cases.
A segment with no stored copy still passes this rule; unless it is trimmed or declared lost, it is reported as `missing`.

**The ring-outage test is as strict.** It reads the acknowledged ticks half a ring after the fault. Gap records are
acknowledged too, so a sample taken after a whole ring can lie inside the gap. The comparison with the gap's start is
still exact: a gap record written in the first half of the ring, or data saved after it, makes the two differ. The first
version of the test was never committed, so this is a judgement of the present one.

**The slow-disk test's grant count is as strict about the controller.** It subtracts only the grants that an operator
requested, and still demands exactly one other. With the slow-disk exception of the eviction policy disabled, it fails on
all five seeds, including the one whose operator moves the slot.

**The 10 s age limit of the compound faults was too wide for two of the three scripts.** The slow-store scripts peak at 3.7 s,
and now have the usual 5 s. The slow-disk script keeps 10 s, the bound of P5. Its peaks are 4.1 to 9.8 s, so one seed is
0.2 s from breaking the promise, and other seeds may break it.

**The rollback test's allowance for `alert_late` had no bound**, so it would have accepted the loss of ticks that a run had
asked for. The review bounded it, and dbf429d removed it.

**The chaos growth limits had been fitted to the runs that they judge**, and let a leak pass. d2bba11 restored 64 MiB and
32 files, measured between minima. Only the first connection to and from each live process is exempt.

**The oracle's rule for `alert_late` is stricter, except in one case, which is now closed.** The old rules contradicted each
other once an owner had saved `alert_late` on timely ticks. The new one still expects exactly one reason per tick, adds
runs and single alerts, and drops a margin. But it accepted `ring_overrun` anywhere in an alert's window, even for a slot that
the dump excluded. It now does so only on the ticks that the dump requested. The same commit narrowed the backfill
tests' gap lists to the raw stream; they cover every stream again.

**The audit's rule for `alert_late` is as strict.** An indexed `ring_overrun` replaces a stored `alert_late`. That leaves
the lost ticks unchanged and only moves blame to the system. Without the entry, the ticks are still `hidden`. Unlike the
oracle, the audit has never rejected a stored `alert_late` on ticks that only a run requested in time.

**The rack tests were less strict than `test_nodes_that_went_silent_together_expire_together`**, which was removed with the
mechanism that it tested. They showed that a rack expires together, but neither the exact timeout, nor that a server that
stalls meanwhile survives. Both have a test again.

## Bugs found by reading the whole code

| Commit | Bug |
|---|---|
| 4b48da1 | A cached reader outlived the repair of an archive copy, and served the corrupt payload. |
| 6e769ee | After an error in measuring the disk, an archiver reported its task as running forever. |
| 00dc830 | A short write to the release log went unnoticed, and damaged the next entry. |
| d30fbf3 | A lost file that was partly trimmed raised no alarm, and blocked later trims. |
| ea0da52 | Releasing such a file trimmed the ticks that were still underground. |
| 743d4f6 | `get config --json` retyped scalars, a retry with a revoked token reported that nothing changed, and the console got invalid IPv6 URLs. |
| 2613148 | Timely ticks were listed as `alert_late` in [three more ways](seeded-simulation.md#losses-that-were-attributed-to-a-late-alert) than a seed had shown. |
| 0321d71 | An unlisted spool split a rebuilt segment, and one piece was never repaired. |

A review of the commits from 4b48da1 to 7463b5d found one regression. A readout process that heard no front-end kept its
heartbeats suspended until it had redialled a controller, which can take longer than the failure timeout. With the front-end down,
isolating all controllers for 5 to 6 s moved slots in 10 of 10 seeds, against none without the suspension. Heartbeats now resume
when the last connection closes. Of 8 seeds, none then moved a slot for silence, and one moved slots for lag.

That review left these unchanged:

- With the front-end down, isolating all controllers for up to 3.5 s moves the slots of healthy owners in most seeds, with or
  without the suspension. Some get gap-only leases. It was fixed afterwards (`rack-timeout.md`).
- A reason can change from `alert_late` to `ring_overrun`, so "what was shown changes only from `pending`" no longer holds
  for reasons. The lost range stays the same, so P1 to P6 hold. `check_interim_reports` compares reasons, and would fail on
  a record with that change.
- From reading only: a throttled query that is waiting when a term ends is answered from that term's last state. And while
  one archiver has never reported to a new controller, the inherited alarms about copies and free space do not clear.

## An open failure

At a load average of about 150, the ring-outage test failed once with "a healthy slot changed owner". 5.5 s after one module's
generator was paused, 11 of the other module's 12 slots were moved because their owners "did not keep up", and the active
controller was replaced within the same 40 ms. The test stopped before its audit, so it does not say whether those slots
lost data. It was not changed or repeated.

The cause is not known. A stall of every disk moved no slot in 5 cluster trials, nor, with the store's commits stalled too,
in 36 simulated ones. Two candidates come from reading the eviction policy. A front-end that is slow, but answers the clock
poll, counts against the owners of its slots. And a stuck commit is reported after 1 to 2 s, while an owner is evicted
about 1.8 s into the stall at the earliest.

## Installation

As an unprivileged user with Python 3.11.2 and an empty cache, the demo passed from a fresh clone (`make demo`), from a
wheel, and from `pip install git+file://...`. About 70 commands from the manual, with names adapted, succeeded on one `small`
cluster. The deployment guide's root and systemd commands, `store recover`, `declare-lost`, the benchmarks and the audit on
separate machines were not among them.
