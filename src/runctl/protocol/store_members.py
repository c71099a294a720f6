"""Requests to the supervisor of an etcd member. They work while etcd has no quorum."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.spec import ServerSpec
from runctl.protocol.base import Done, Message, Request


class MemberState(StrEnum):
    # etcd is not running.
    WAITING = "waiting"
    LEARNER = "learner"
    # etcd runs as a voter in a cold start, and has not had a leader yet.
    STARTING = "starting"
    VOTER = "voter"


class RaftPosition(Struct, frozen=True, order=True, array_like=True):
    """The last entry of a Raft log. The order is the one in which Raft compares candidates."""

    term: int = 0
    index: int = 0


class MemberReport(Message, kw_only=True):
    server: str
    state: MemberState
    has_leader: bool = False
    has_stalled_peer_connection: bool = False
    # Random, and renewed whenever etcd exits.
    nonce: str
    # The cluster that the data directory belongs to: 0 if the log's header is malformed, and None if there is no data.
    cluster_id: int | None = None
    # While etcd runs this is a lower bound, read at its start or when another member saw a membership conflict.
    position: RaftPosition = RaftPosition()
    # This supervisor has held the data directory ever since the member was part of a quorum, so it is not older.
    is_verified: bool = False
    # etcd has repeatedly failed to start from the data directory. The cause may be temporary, such as a full disk.
    is_failing: bool = False
    # The member is failing, and a record of its log does not match its checksum.
    is_damaged: bool = False
    # This member has to start without data, but the running members disagree about the member IDs.
    sees_membership_conflict: bool = False
    # This member starts after the others, because it does not fit the membership that a longer log holds.
    is_deferred: bool = False
    # etcd runs without a leader, and its own log does not list it as a voter.
    is_unelectable: bool = False
    # An operator has given up this cluster, because none of its members can be elected. Its disks are discarded.
    abandoned_cluster_id: int | None = None
    # If this member bootstrapped the cluster: the nonces of all the members that were empty then.
    bootstrap_nonces: list[str] = []
    # The servers without etcd that do not answer, while too few others have confirmed the members of a new store.
    awaited_servers: list[str] = []
    # The newest list of members that the supervisor knows, and the generation of the spec that it is from.
    spec_generation: int = 0
    member_servers: list[ServerSpec] = []
    # The shorter of the two latest syncs of a probe file beside the data directory.
    sync_latency_s: float = 0.0
    # Why the member is waiting.
    reason: str = ""


class GetMemberReport(Request[MemberReport]):
    # Whether to update `has_stalled_peer_connection`, which takes about 20 ms.
    checks_connections: bool = True
    # The sender's list of members. The receiver may not know the sender, and would then never ask it for that.
    spec_generation: int = 0
    member_servers: list[ServerSpec] = []


class SkipAbsentMembers(Request[Done]):
    """An operator's decision that the present cold start goes on without the members and agents on `servers`.

    An unelectable member that `servers` names abandons its cluster.
    """

    servers: list[str]


class AgentsSkipped(Message):
    # False if no recovery was waiting for an agent, so that the request had no effect.
    was_waiting: bool


class SkipAbsentAgents(Request[AgentsSkipped]):
    """To the run controller: an operator's decision to recover etcd without the specs that `servers` have cached."""

    servers: list[str]
