"""Keeps the losses that this controller remembers on the agents of storage servers too.

etcd and the controllers usually share servers, whose disks can go back together. A rebuilt log would then guess each
loss's reason, and adopt any unacknowledged data of its ticks.
"""

import asyncio
import contextlib
from dataclasses import dataclass

from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, Incarnation, NodeKind
from runctl.model.spec import list_server_nodes
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.loss_records import GetLossRecords, StoreLossRecords
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.recovery.cell.detector import CellRollbackDetector
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

SEND_INTERVAL_S = 1.0
QUERY_TIMEOUT_S = 1.0


@dataclass(eq=False)
class LossReplicator:
    """Call `run` in a task."""

    _membership: Membership
    _detector: CellRollbackDetector
    _network: Network

    def __post_init__(self) -> None:
        # By holder, what its agent has confirmed. A storage node that restarts may be on a server with a new disk.
        self._sent_losses: dict[tuple[str, Incarnation | None], dict[str, Gap]] = {}

    async def run(self) -> None:
        with contextlib.closing(PeerPool(self._network)) as peers:
            while True:
                await asyncio.sleep(SEND_INTERVAL_S)
                if self._detector.state.losses:
                    await self._send_losses(peers)

    async def fetch_losses(self) -> list[tuple[str, Gap]]:
        """Return what any agent of a working storage node has, because earlier terms may have chosen other holders."""
        losses: set[tuple[str, Gap]] = set()

        async def fetch_records(address: Address) -> None:
            with contextlib.suppress(TransportError):
                losses.update((await peers.call(address, GetLossRecords(), QUERY_TIMEOUT_S)).losses.items())

        with contextlib.closing(PeerPool(self._network)) as peers:
            await asyncio.gather(*map(fetch_records, sorted(set(map(_get_agent_address, self._list_candidates())))))
        return sorted(losses)

    async def _send_losses(self, peers: PeerPool) -> None:
        holders = {(member.node.name, member.incarnation): member for member in self._select_holders()}
        self._sent_losses = {holder: self._sent_losses.get(holder, {}) for holder in holders}
        losses = dict(self._detector.state.losses)

        async def send_changes(holder: tuple[str, Incarnation | None]) -> None:
            if (sent := self._sent_losses[holder]) != losses:
                request = StoreLossRecords({key: loss for key, loss in losses.items() if sent.get(key) != loss})
                with contextlib.suppress(TransportError):
                    await peers.call(_get_agent_address(holders[holder]), request, DISK_CALL_TIMEOUT_S)
                    self._sent_losses[holder] = losses

        await asyncio.gather(*map(send_changes, holders))

    def _select_holders(self) -> list[Member]:
        """A recovery goes on while fewer than `replica_count` racks are down, so one of these racks answers."""

        def rank_member(member: Member) -> tuple[bool, str]:
            return not {NodeKind.ETCD, NodeKind.CONTROLLER}.isdisjoint(member.node.server.roles), member.node.name

        members_by_rack: dict[str, Member] = {}
        for member in sorted(self._list_candidates(), key=rank_member):
            members_by_rack.setdefault(member.node.server.rack, member)
        return list(members_by_rack.values())[: self._membership.spec.replica_count + 1]

    def _list_candidates(self) -> list[Member]:
        return [member for member in self._membership.list_members(NodeKind.STORAGE) if member.is_alive]


def _get_agent_address(member: Member) -> Address:
    [agent] = list_server_nodes(member.node.server, NodeKind.AGENT)
    return agent.address
