"""Makes daemons of other cells members of this one.

Invariant: every configured node that a lease or an extent of the cell's slots names is a member. The reconcilers can
therefore fence, read and repair it, and hear what a writer holds before they retire its lease, as with the cell's own
nodes. This follows from the slots' keys alone, so it also holds for a store of a release that had no cells.

The nodes on loan are members too, and so are all storage nodes while the cell recovers an older store. The active
controller invites these daemons and dismisses them. A standby admits whichever of them register.
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Callable
from functools import partial

from runctl.capacity.placement import compute_full_share
from runctl.etcd.extent_pages import ExtentPage
from runctl.etcd.keys import CELL_RECOVERIES, EXTENTS, LOANS, SLOTS, SPEC, ValueT
from runctl.etcd.mirror import Mirror
from runctl.model.identifiers import CellId, NodeKind
from runctl.model.leases import SlotRecord
from runctl.model.loans import Borrower, CapacityShare, Loans
from runctl.model.spec import ClusterSpec, NodeSpec, list_server_nodes
from runctl.node.signals import Signal
from runctl.protocol.membership import JoinCell
from runctl.reconciliation.servers.membership import Membership
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.standing import REDIAL_INTERVAL_S

# A commit that was sent just before a loan ended can still name the node, so it stays a member for this long.
RELEASE_DELAY_S = 3.0
JOIN_TIMEOUT_S = 1.0


def _list_lease_nodes(record: SlotRecord | None) -> set[str]:
    leases = record.leases if record else ()
    return {item.node for lease in leases for item in (lease.writer, *lease.nodeset) if item}


def _list_extent_nodes(page: ExtentPage | None) -> set[str]:
    return {replica.node for replicas in {extent.replicas for extent in page or ()} for replica in replicas}


def compute_share(spec: ClusterSpec, loans: Loans, cell: CellId, node: NodeSpec) -> CapacityShare:
    """Return the part of the readout process `node` that `cell` may use. Its own cell has what is not lent."""
    remainder = compute_full_share(node)
    sibling_bytes_per_s = (node.server.bandwidth_bytes_per_s or 0.0) * (1 - 1 / node.server.readout_process_count)
    for borrowing_cell, borrower in loans.items():
        # `apply` may have lowered the capacity since the loan. A loan can use the bandwidth of the server's other
        # processes too, and the remainder of this one is then negative.
        limit = CapacityShare(remainder.slot_count, remainder.bytes_per_s + sibling_bytes_per_s)
        share = borrower.shares.get(node.name, CapacityShare()).limit_to_share(limit)
        if borrowing_cell == cell and spec.find_node_cell(node) != cell:
            # Without a limit on the server's bandwidth, any slot fits the room that was lent for another.
            return share if node.server.bandwidth_bytes_per_s else CapacityShare(share.slot_count, math.inf)
        remainder = remainder.subtract_share(share)
    return remainder if spec.find_node_cell(node) == cell else CapacityShare()


class ForeignMembers:
    """Call `run` in a task."""

    def __init__(self, cell: CellId, mirror: Mirror, membership: Membership, network: Network) -> None:
        self._cell = cell
        self._mirror = mirror
        self._membership = membership
        self._network = network
        # By node: the records and pages of extents that name it. It is built in each term, if there are several cells.
        self._reference_counts: Counter[str] | None = None
        self._is_active = False
        # When each foreign member was last required.
        self._required_times: dict[str, float] = {}
        self._proposed_loans: Loans | None = None
        self._changed = Signal()

    def become_standby(self) -> None:
        """The mirror's listeners have just been cleared."""
        self._is_active, self._reference_counts = False, None
        self._mirror.get_view(SPEC).listeners += [self.refresh_members, self._changed.notify]
        self._mirror.get_view(LOANS).listeners.append(self.refresh_members)
        self._mirror.get_view(CELL_RECOVERIES).listeners.append(self.refresh_members)

    def become_active(self) -> None:
        """The mirror has caught up with the new term, so it shows whether an earlier term's last commit has applied."""
        self._is_active = True
        self._mirror.get_view(SLOTS).listeners.append(partial(self._count_references, _list_lease_nodes))
        self._mirror.get_view(EXTENTS).listeners.append(partial(self._count_references, _list_extent_nodes))
        self.set_proposed_loans(None)
        self._changed.notify()

    def admit_node(self, name: str) -> None:
        """Make the daemon a member at the next refresh, which serves the hundreds that can register together."""
        self._required_times[name] = self._membership.clock.time

    def set_proposed_loans(self, loans: Loans | None) -> None:
        """While a commit of `loans` may or may not have applied, the cell uses only what it has in both cases."""
        self._proposed_loans = loans
        self.refresh_members()

    async def run(self) -> None:
        invitations: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                self.refresh_members()
                for name in sorted(self._membership.foreign_members - self._list_connected_nodes()):
                    if self._is_active and (name not in invitations or invitations[name].done()):
                        invitations[name] = group.create_task(self._invite_node(self._membership.members[name].node))
                has_one_cell = len(self._membership.cluster_spec.cells) == 1
                await self._changed.wait(None if has_one_cell else REDIAL_INTERVAL_S)

    def refresh_members(self, *_: object) -> None:
        membership, now = self._membership, self._membership.clock.time
        if len(membership.cluster_spec.cells) == 1:
            return
        loans = self._mirror.get_view(LOANS).get() or {}
        borrower = loans.get(self._cell, Borrower())
        self._required_times |= dict.fromkeys(self._list_required_nodes(borrower), now)
        self._required_times = {
            name: time for name, time in self._required_times.items() if time > now - RELEASE_DELAY_S
        }
        previous_members, previous_storage_nodes = membership.members, membership.borrowed_storage_nodes
        membership.borrowed_storage_nodes = frozenset(borrower.storage_nodes)
        names = set(self._required_times)
        if not self._is_active:
            names |= self._list_connected_nodes()
        shares = self._compute_shares(loans, names)
        if names != membership.foreign_nodes or shares != membership.shares:
            membership.foreign_nodes, membership.shares = names, shares
            # The lease reconciler plans anew when `membership.spec` is another object.
            membership.set_spec(membership.cluster_spec)
            self._changed.notify()
        changed_nodes = previous_members.keys() ^ membership.members.keys()
        for name in sorted(changed_nodes | (previous_storage_nodes ^ membership.borrowed_storage_nodes)):
            member = membership.members.get(name) or previous_members.get(name)
            if member and name not in membership.members:
                # It registers again, and the active controller answers with LeaveCell.
                membership.disconnect_member(member)
            elif member and name not in previous_members:
                # It could not have been heard before, so it has the whole eviction timeout to connect.
                member.last_heartbeat_time = now
            if member and member.node.kind is NodeKind.STORAGE:
                membership.notify_change(member)

    def _list_required_nodes(self, borrower: Borrower) -> set[str]:
        spec = self._membership.cluster_spec
        names = {*borrower.shares, *borrower.storage_nodes}
        if self._is_active:
            names.update(self._get_reference_counts())
        if self._mirror.get_view(CELL_RECOVERIES).get(self._cell):
            # The older store may have forgotten a loan too, so any disk can hold the cell's data.
            names.update(node.name for node in spec.list_nodes(NodeKind.STORAGE))
        return names.difference(self._membership.home_spec.nodes_by_name) & spec.nodes_by_name.keys()

    def _compute_shares(self, loans: Loans, foreign_nodes: set[str]) -> dict[str, CapacityShare]:
        spec, proposed = self._membership.cluster_spec, loans if self._proposed_loans is None else self._proposed_loans
        lent_nodes = {name for borrower in (*loans.values(), *proposed.values()) for name in borrower.shares}
        nodes = list(filter(None, map(self._membership.home_spec.nodes_by_name.get, lent_nodes)))
        for node in filter(None, map(spec.nodes_by_name.get, foreign_nodes)):
            if node.kind is NodeKind.READOUT:
                nodes += list_server_nodes(node.server, NodeKind.READOUT)
        return {
            node.name: compute_share(spec, loans, self._cell, node).limit_to_share(
                compute_share(spec, proposed, self._cell, node)
            )
            for node in nodes
        }

    def _get_reference_counts(self) -> Counter[str]:
        if self._reference_counts is None:
            self._reference_counts = Counter()
            for record in self._mirror.get_view(SLOTS).values.values():
                self._reference_counts.update(_list_lease_nodes(record))
            for page in self._mirror.get_view(EXTENTS).values.values():
                self._reference_counts.update(_list_extent_nodes(page))
        return self._reference_counts

    def _count_references(
        self, list_nodes: Callable[[ValueT | None], set[str]], _key: str, old: ValueT | None, new: ValueT | None
    ) -> None:
        if (counts := self._reference_counts) is None:
            return
        old_nodes, new_nodes = list_nodes(old), list_nodes(new)
        counts.update(new_nodes - old_nodes)
        for name in old_nodes - new_nodes:
            counts[name] -= 1
            if not counts[name]:
                del counts[name]

    def _list_connected_nodes(self) -> set[str]:
        members = [self._membership.members[name] for name in self._membership.foreign_members]
        return {member.node.name for member in members if member.connection and not member.connection.is_closed}

    async def _invite_node(self, node: NodeSpec) -> None:
        """The daemon's own cell may have no controller, so this controller tells it directly."""
        request = JoinCell(self._cell, [peer.node.address for peer in self._membership.peers])
        with contextlib.suppress(TransportError, TimeoutError):
            async with asyncio.timeout(JOIN_TIMEOUT_S):
                with contextlib.closing(await self._network.connect(node.address)) as connection:
                    await connection.call(request, JOIN_TIMEOUT_S)
