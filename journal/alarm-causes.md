# One fault, one alarm

## Problem

Release 0.2.0 added every shortage of capacity, standbys and copies to the alarm of every rack that had a failure. A second failure
therefore made the first one's alarm more severe, which cancelled its shelf, and the older alarm was listed first. Recoveries and drains
raised alarms of their own. The console identified an announcement by the alarm's severity, and so missed a growth in scope.

## Whose consequence is it?

| Option | Result |
|---|---|
| Each condition names the servers that cause it | Not built. A shortage of capacity has no single cause, and six sources would have to agree. |
| The newest failure takes whatever is new | A shortage that appears a day later, or when another rack returns, still goes to the shelved alarm. |
| The same, but only for 60 s, and only until some node returns | Chosen. Each alarm stores its share, so a new controller keeps it. |

A controller that takes over within those 60 s does not know that the failure is recent, so a late consequence then gets an alarm of its
own. That errs on the side of one alarm too many. Two racks that fail within about 4 s both report the consequences.

## Recovery

The release suppressed these shortages for 10 s after a rack's condition ended. A drained server has no such condition, nor has the
control plane. Instead of detecting each kind of recovery, a shortage that nothing explains now waits before it raises an alarm. Health
shows it at once, and a condition that degrades capture never waits.

We first took 10 s for all of them. On `small`, an etcd member then raised an alarm for 2 s after its rack's return: its supervisor had
waited 9.7 s for the other members to drop their old connections, which may take 15 s. That shortage waits 30 s.

One cause of an alarm at a rack's return is still open. Once, on a loaded machine, etcd answered nothing for about 6 s just after the
returning member's supervisor had started, which was correctly recorded as an outage. Fourteen further returns, half of them on 0.2.0, delayed no
write by more than 0.5 s. By reading, `_join_as_learner` takes a peer whose report times out for one without a stalled connection, and
then removes the old member too early. That is not proven.

## Planned work

While a server is drained, a shortage of capacity raises no alarm, nor does one that names only drained servers. A failure during the
drain has its rack's alarm, which includes the shortage. Instead, `drain` lists beforehand each further failure that the cluster would
not absorb. For slots it compares only totals of `slot_capacity`, so it can miss a shortage that comes from cabling.

A drained server that does not answer has the state `off`. A flag beside `down` would have needed a change in every dashboard.

## Announcements

`change_count` also counts a clearing, so a console that used it would sound when an unacknowledged alarm clears. Alarms have
`announced_time` instead, which also orders them.

## Tests, and how they failed on 0.2.0

The cluster tests are in `tests/cluster/test_alarm_causes.py`, and `tests/unit/model/test_consequences.py` has the rules.

| Row | Case | On 0.2.0 |
|---|---|---|
| 92 | A shelved server, then another rack | The shelved server's alarm was listed first. |
| 93 | A rack with an etcd member returns | `store_members_missing` was raised. |
| 93 | A drained etcd server is switched off and on | `no_spare_capacity` was raised, and its state was `down`. |
| 93 | `drain --dry-run` | No such option. |
| 94 | An alarm grows from 1 slot to 13 (`tests/console/test_overview.py`) | No sound. |

The tests of the control plane's return pass on 0.2.0 too, because its needless alarms there depend on timing. In single trials, it
raised `store_members_missing` after the three etcd servers were killed, and `storage_copy_missing` after a power loss of the etcd and
controller servers. The same trials now raised neither.

The cluster tests ignore `storage_slow` and `store_members_slow`. At a load average of 190, five disks were really slow for 3 s, 21 s
after the control plane's return.

## Replaced tests

- `test_lost_rack_absorbs_lost_redundancy_but_never_a_degradation` has moved to `test_consequences.py`. That a shortage without a failure
  has its own alarm is now a separate test, because it waits.
- `test_etcd_member_of_a_lost_rack_…` shortens the new delay to the same length as the old one, and expects the active alarm first.
- `test_drained_server_raises_no_alarm_…` waits for the state `off` instead of `down`.
- `test_margins.py` and `test_archive_copies.py` expect "50 MB/s of the required 100 MB/s" and "1 archive file".
- `test_followed_output_reaches_a_pipe_and_any_terminal` used a colour code as its control sequence, which a terminal no longer gets. It
  now prints one and a clear-screen sequence, and requires the first to be omitted, the second to be escaped, and both to reach a pipe.
