"""Decides which members may start as voters when there is no quorum to join as a learner.

Invariant: the first leader after a cold start holds every acknowledged write that any voter still holds.

An acknowledged write is on a majority of the disks. Members wait until the absent, empty and damaged ones, plus one
disk that may be older without anyone knowing, are fewer than a majority, or until nobody is absent. Then some present
member holds every such write, and so does the longest log. Exactly a majority starts, longest log first. An election
needs all their votes, so Raft elects nobody whose log is shorter. The others then join as learners.

Only a checksum shows that a log is damaged. A member on which etcd merely keeps exiting is left out only if the others
are a majority with data, or one of them has a log that is as long. Otherwise it tries again, because its disk may be
failing only for a while.

A member that has to start without data takes its member ID from the running member with the lowest URL, which can be
one whose log ends before that ID was assigned. So it waits until the running members agree on the IDs. One that
disagrees with a longer log stops, keeps its disk, and starts last for as long as that longer log is running.
"""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from runctl.model.spec import compute_quorum
from runctl.protocol.store_members import MemberReport, MemberState, RaftPosition

MAX_OLDER_DISK_COUNT = 1


@dataclass(frozen=True)
class Wait:
    reason: str


@dataclass(frozen=True)
class Bootstrap:
    """Create a new cluster with the other members that hold one of `nonces`."""

    nonces: list[str]


@dataclass(frozen=True)
class StartFromDisk:
    pass


@dataclass(frozen=True)
class StartEmpty:
    """A majority of the disks is lost. Start without data, so that the member on `source_server` can be elected."""

    source_server: str


Decision = Wait | Bootstrap | StartFromDisk | StartEmpty


def is_voting(report: MemberReport) -> bool:
    return report.state in (MemberState.STARTING, MemberState.VOTER)


def decide_start(
    own: MemberReport,
    others: Sequence[MemberReport],
    member_servers: Collection[str],
    skipped_servers: Collection[str] = (),
    is_stalled: bool = False,
) -> Decision:
    """Decide for the waiting member `own`.

    `is_stalled` means that the running members are no quorum of the Raft configuration, because a membership change
    was interrupted. One more member then has to start.
    """
    reports = [own, *others]
    quorum = compute_quorum(len(member_servers))
    for report in others:
        if own.cluster_id is None and own.nonce in report.bootstrap_nonces:
            return Bootstrap(report.bootstrap_nonces)
    absent = sorted(set(member_servers) - {report.server for report in reports})
    if any(report.has_leader for report in others):
        return Wait("the other members have a leader; waiting to reach it and join as a learner")

    cluster_id = _choose_cluster_id(reports)
    is_anyone_awaited = not set(absent) <= set(skipped_servers)
    intact = _list_usable_reports(reports, cluster_id, len(member_servers), is_anyone_awaited)
    is_every_write_present = _is_every_write_present(intact, len(member_servers))
    if len(reports) < quorum or (is_anyone_awaited and not is_every_write_present):
        return Wait(f"waiting for {', '.join(absent)}, which may hold the only copy of an acknowledged write")

    running = [report for report in reports if is_voting(report) and report.cluster_id in (cluster_id, None)]
    if cluster_id is None and not running:
        return Bootstrap(sorted(report.nonce for report in reports))
    sources = [report for report in running if report in intact]
    waiting = [report for report in reports if report.state is MemberState.WAITING]
    waiting.sort(
        key=lambda report: (report in intact, report.cluster_id == cluster_id, report.position, report.server),
        reverse=True,
    )

    def can_start_last(report: MemberReport) -> bool:
        # If the longer log is lost or damaged meanwhile, a deferred member may hold the only copy of a write.
        is_covered = report not in intact or any(source.position >= report.position for source in sources)
        return report.is_deferred and is_covered

    waiting.sort(key=can_start_last)
    start_count = max(quorum - len(running), int(is_stalled))
    if sources:
        # An etcd without data queries the other members before it answers them, so two of them would block each other.
        start_count = min(start_count, 1)
    if own not in waiting[:start_count]:
        return Wait("waiting for the members with the longest logs to elect a leader")
    # A position is that of the member's start, so a voter has caught up whatever it reports.
    source = max(sources, key=lambda report: (report.state is MemberState.VOTER, report.position), default=None)
    # From a log without entries, etcd would start with no members, and tell that to every member that joins.
    if source and not own.position.index and (source.state is MemberState.VOTER or source.position.index):
        return StartEmpty(source.server)
    if own in intact or (not intact and own.cluster_id is not None):
        return StartFromDisk()
    return StartEmpty(source.server) if source else Wait("waiting for a member that has data to start")


def _list_usable_reports(
    reports: Sequence[MemberReport], cluster_id: int | None, member_count: int, is_anyone_awaited: bool
) -> list[MemberReport]:
    holders = [report for report in reports if cluster_id and report.cluster_id == cluster_id and not report.is_damaged]
    working = [report for report in holders if not report.is_failing]
    if _is_every_write_present(working, member_count):
        return working
    if is_anyone_awaited:
        # Without the failing members, the others could only wait.
        return holders
    if len(working) >= compute_quorum(member_count):
        # As after the loss of the failing disks, one of these has each acknowledged write.
        return working
    longest_position = max((report.position for report in working), default=RaftPosition())
    return [report for report in holders if not report.is_failing or report.position > longest_position]


def _is_every_write_present(reports: Sequence[MemberReport], member_count: int) -> bool:
    older_count = min(MAX_OLDER_DISK_COUNT, sum(not report.is_verified for report in reports))
    return member_count - len(reports) + older_count < compute_quorum(member_count)


def find_preferred_member(own: MemberReport, others: Sequence[MemberReport]) -> MemberReport | None:
    """Return the running member whose member IDs prevail over those of the running member `own`, if there is one."""
    cluster_id = _choose_cluster_id([own, *others])

    def get_rank(report: MemberReport) -> tuple[bool, RaftPosition, str]:
        is_source = is_voting(report) and report.cluster_id == cluster_id and not report.is_damaged
        return is_source, report.position, report.server

    running = [report for report in others if report.state is not MemberState.WAITING]
    preferred = max([own, *running], key=get_rank)
    return None if preferred is own else preferred


def list_unelectable_holders(reports: Sequence[MemberReport]) -> list[str]:
    """Return the servers that have log entries, if no member can ever be elected: every voter's disk is lost."""
    for report in reports:
        is_empty = report.state is MemberState.WAITING and (not report.position.index or report.is_damaged)
        if report.has_leader or not (report.is_unelectable or is_empty):
            return []
    return sorted(report.server for report in reports if report.is_unelectable and report.position.index)


def _choose_cluster_id(reports: Sequence[MemberReport]) -> int | None:
    """Return the cluster that most disks belong to. A disk can be from before a loss of the whole store."""
    counts = Counter(report.cluster_id for report in reports if report.cluster_id)
    holders = [report for report in reports if report.cluster_id is not None]
    if not holders:
        return None
    return max(
        holders, key=lambda report: (counts[report.cluster_id or 0], is_voting(report), report.position, report.server)
    ).cluster_id
