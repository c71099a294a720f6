# Members with empty or older disks

## Problem

Raft assumes that a disk keeps what it acknowledged. Let A lag, B and C acknowledge a write, and B restart from an older
disk while C is down. A and B then elect a leader without that write, and B cannot know.

## Options

| Option | Result |
|---|---|
| Peers remember each member's last index | Misses a snapshot taken after the last contact with A. Rejected on paper. |
| Wait some seconds for C, then go on | Only delays the loss. Rejected on paper. |
| `--force-new-cluster` on the longest log | It discards entries past the stored commit index (`etcdserver/raft.go`), which can lag an acknowledged write. Rejected after reading the source. |
| Always rejoin as a learner; without a quorum, start the majority with the longest logs | Chosen |

A rejoin took 0.15 to 0.36 s from starting etcd to voting, with up to 8 MiB of data, so it is done on every start. The
last log position is read from the write-ahead log, because etcd reports only its commit index, and only after it has
voted. A test enumerates every majority, every single older or empty disk and every arrival order, for 3 and 5 members.

## Cost

Three members cannot cold-start with one absent: that state is indistinguishable from the one above. Five members
tolerate one. `store recover` lets an operator accept the risk, as `declare-lost` does for storage.

If most disks are empty, an empty member does vote, once everybody is present, so that the survivor can be elected.
Nothing better exists, and the recovery of an older store takes over from there.

## Failures

- A sole surviving disk could not be elected when its own promotion was the last entry: it had not synced the commit
  index, so it restarted as a learner. A member now commits once after its promotion.
- A blackout during a rejoin can leave a learner among the longest logs, so one more member has to start. The first
  version did that after 10 s without a leader. Review showed that this would let an older disk replace a frozen etcd
  whose supervisor still answers. It now requires every running member to answer, and one of their configurations to show the missing voter.
- etcd's strict reconfiguration check refuses a learner while any voter is down, so it is off. Supervisors remove only
  members that are stopped, and `apply` checks changes of the roles.
- CI lost a quorum for good while replacing two members in a row. Only the leader removed undeclared members, once a
  second, so s4 voted while the stopped s1 still counted: four voters, and a quorum of all three declared ones. Suspending
  the other supervisors reproduces it. The first fix removed such members before a promotion. A new test then failed in
  the same way after a cold start, so every start now does it. If the member that fails in that state is still declared,
  its restart restores the quorum after 5 s.
- From reading: the removal read the configuration before the members, and so could remove a member that was declared
  and added in between. It also took a member that its monitor had not yet discovered for stopped.
- With six test workers on six busy cores, 5 of 132 tests timed out in a cold start. Each report scanned
  `/proc/net/tcp` (0.1 s with 10,000 sockets), a waiting member asks ten times a second, and one report that took over 1 s
  restarted the 5 s timeout of the election. The scan now runs only while there is a leader, and only a newly started
  member or a change in having a leader restarts the timeout.

## Outdated member IDs in a cold start

A chaos trial lost the quorum permanently. The voters were B and C. A was a learner that lost power after it had received
1,952 of about 4,500 entries, and B's log was corrupt. B had to start without data to vote for C. etcd takes its member ID
from the first peer that answers, in the order of the URLs, whichever member the supervisor has consulted. That was A, whose
log ended before B's last rejoin. So B took an ID that had been removed, C rejected it, and etcd exited with status 0, on
every attempt. Release 52dfffc does the same. The first guess, that A's disk had been rolled back, was wrong.

| Option | Result |
|---|---|
| Name only C in `--initial-cluster` | etcd requires the list to match the membership. Rejected on paper. |
| Never start a learner's disk | Misses a learner that is still running, and a lagging voter among five members. Rejected on paper. |
| Restart all members, longest log first | The only complete copy can be in a running etcd whose disk is corrupt. Rejected on paper. |
| An empty member waits until the running members agree on the IDs. Of two that disagree, the shorter log stops. | Chosen |

Stopping loses nothing: the disk stays, and the member starts last only while a running member has a log that is at least as
long. A voter's reported position dates from its start, so running members read their logs again before they compare them.
In the test of the trial's sequence, the quorum returns about 9 s after the restart, 5 s of which are the election's timeout.

The tests found two more failures:

- An empty member that had been removed for a rejoin kept the first position in the start order, although it could not start,
  and so blocked the empty voter behind it. It now starts last too. Release 52dfffc has this failure as well.
- The first version of the fix let two of five members start empty at the same moment. In one of two trials there was no
  quorum within 60 s, and the peer port of one never answered. An empty etcd queries its peers before it answers them, which
  is the likely cause. Once a member with data runs, the others now start one at a time.

Not solved: if the only surviving disk is that of a learner that had not caught up, no member can be elected.
