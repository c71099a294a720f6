"""The process of a cell's controller. To the run controllers it is one more daemon."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from functools import cached_property

from runctl.controller.cell.term import CellTerm
from runctl.controller.election import CAMPAIGN_DELAY_S, WARM_UP_S, PeerHeartbeat, has_healthy_successor
from runctl.controller.process import Controller
from runctl.controller.term import ActiveTerm
from runctl.etcd.keys import find_key_slot, list_slot_key_ranges
from runctl.etcd.mirror import KeySelection
from runctl.etcd.store import Store
from runctl.frontend.clock import get_monotonic_time
from runctl.model.identifiers import CellId, SlotId
from runctl.model.slot_ranges import compress_slots
from runctl.model.spec import FIRST_CELL, ClusterSpec
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.protocol.cells import STANDBY_HOLD_S, GetCellSummary
from runctl.protocol.membership import (
    NOT_ACTIVE,
    HighWaterMarks,
    LeaveCell,
    NodeExit,
    NodeStop,
    Register,
    StorageReport,
)
from runctl.reconciliation.term_store import TermStore
from runctl.recovery.cell.detector import CellRollbackDetector
from runctl.recovery.rollback_detector import ObservedState
from runctl.slot_control.foreign_members import ForeignMembers
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError

# Longer than the commit that wins a term.
CAMPAIGN_STAGGER_S = 0.1
# After a cold start, how long a cell waits for its own servers once a run controller is active.
OWN_SERVERS_TIMEOUT_S = 3.0
MAX_POLL_INTERVAL_S = 1.5 * STANDBY_HOLD_S
# A run controller that fails stops polling all controllers of the cell. This outlasts their `is_polled`.
UNPOLLED_TERM_TIMEOUT_S = 2 * MAX_POLL_INTERVAL_S


class CellController(Controller[CellRollbackDetector]):
    def __init__(self, node: NodeContext, store: Store, state: ObservedState, cell: CellId) -> None:
        self._cell = cell
        self._cells_by_slot: dict[SlotId, CellId] | None = None
        # When an active run controller first and last asked for a summary, on the clock of the membership.
        self._first_poll_time, self._last_poll_time = math.inf, -math.inf
        super().__init__(node, store, lambda mirror: CellRollbackDetector(mirror, state))
        self.add(StorageReport, self._membership.record_storage_report)
        self.add(NodeStop, self._membership.record_stop)
        router = Router()
        router.add(NodeExit, self._membership.record_exit)
        router.add(GetCellSummary, self._send_summary)
        self._link = ControllerLink(node, router)

    def _create_term(self, term: int, record_message: Callable[[], None]) -> ActiveTerm:
        store = TermStore(self._mirror, term, self._node.node.name, self._cell)
        self._foreign_members.become_active()
        return CellTerm(
            self._node,
            store,
            self._membership,
            self._clock,
            record_message,
            self.rollback_detector,
            self._foreign_members,
        )

    @cached_property
    def _foreign_members(self) -> ForeignMembers:
        return ForeignMembers(self._cell, self._mirror, self._membership, self._node.network)

    def _reset_listeners(self) -> None:
        super()._reset_listeners()
        self._foreign_members.become_standby()

    def _register_member(self, connection: Connection, registration: Register) -> None:
        membership, active = self._membership, self.active
        is_unknown = (
            registration.node not in membership.members and registration.node in membership.cluster_spec.nodes_by_name
        )
        # An older store may have forgotten the daemon's leases, so it goes on saving until the store has been checked.
        if is_unknown and active and active.router.is_complete and registration.marks.term <= active.store.term:
            connection.send(active.publisher.build_leadership())
            connection.send(LeaveCell())
            return
        if is_unknown:
            self._foreign_members.admit_node(registration.node)
        super()._register_member(connection, registration)

    async def _run_background_tasks(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._link.run())
            group.create_task(self._announce_commits())
            group.create_task(self._foreign_members.run())
            # The spec that this process started with can be older than the store's, and name other slots.
            await self._mirror.wait_for_revision(1)
            self._mirror_own_slots()

    async def _announce_commits(self) -> None:
        """If this controller fails just after a grant, and etcd forgets that grant, a standby must know of it."""
        state, announced_version = self.rollback_detector.state, 0

        def has_version_risen() -> bool:
            return self.active is not None and state.marks.slot_version > announced_version

        while True:
            await self._mirror.changed.wait_until(has_version_risen)
            announced_version = state.marks.slot_version
            self._send_heartbeat()

    def _apply_spec(self, _key: str, _old: ClusterSpec | None, spec: ClusterSpec | None) -> None:
        super()._apply_spec(_key, _old, spec)
        if self._mirror.revision:
            self._mirror_own_slots()

    def _mirror_own_slots(self) -> None:
        """Another cell's new slot changes the filter too, because the first cell has every slot that no cell lists."""
        cells_by_slot = self._membership.cluster_spec.cells_by_slot
        if cells_by_slot != self._cells_by_slot:
            self._cells_by_slot = cells_by_slot

            def is_mirrored(key: str) -> bool:
                slot = find_key_slot(key)
                return slot is None or cells_by_slot.get(slot, FIRST_CELL) == self._cell

            other_slots = compress_slots(slot for slot, cell in cells_by_slot.items() if cell != self._cell)
            self._mirror.select_keys(KeySelection(is_mirrored, list_slot_key_ranges(other_slots)))

    async def _catch_up_with_term(self) -> None:
        """No watch has brought the earlier terms' commits. None can follow, because each compares its term."""
        self._mirror.request_listing()
        await self._mirror.changed.wait_until(lambda: self._mirror.is_complete)

    def _send_heartbeat(self) -> None:
        super()._send_heartbeat()
        if self._reconcilers is None or self._reconcilers.done():
            # A standby sees no commits. If it takes over an older store, only the active one's marks reveal that.
            versions = [peer.heartbeat.marks.slot_version for peer in self._list_peer_reports()]
            self.rollback_detector.add_marks(HighWaterMarks(slot_version=version) for version in versions)
        self._link.raise_marks(self.rollback_detector.get_shared_marks())

    def _is_polled(self) -> bool:
        return self._membership.clock.time - self._last_poll_time < MAX_POLL_INTERVAL_S

    def _has_polled_successor(self, peers: list[PeerHeartbeat]) -> bool:
        polled_peers = [peer for peer in peers if peer.heartbeat.is_polled]
        return has_healthy_successor(polled_peers, self._membership.alive_count)

    def _should_yield_term(self) -> bool:
        """If only the link to the run controller is cut, no election starts, and the cell would stay unavailable."""
        is_unpolled = self._membership.clock.time - self._last_poll_time > UNPOLLED_TERM_TIMEOUT_S
        return super()._should_yield_term() or (is_unpolled and self._has_polled_successor(self._list_peer_reports()))

    def _compute_campaign_delay(self, peers: list[PeerHeartbeat]) -> float:
        if not self._is_polled() and self._has_polled_successor(peers):
            return CAMPAIGN_DELAY_S
        return super()._compute_campaign_delay(peers)

    def _can_detect_rollback(self) -> bool:
        """An active run controller has compared the store with enough servers of the cluster.

        The cell's own servers are better witnesses, because they know its epochs, but they may never return.
        """
        wait_s = self._membership.clock.time - self._first_poll_time
        return super()._can_detect_rollback() or wait_s > OWN_SERVERS_TIMEOUT_S

    async def _confirm_campaign(self) -> bool:
        """Each cell tries the servers in another order, which spreads the active controllers over them."""
        names = deque(member.node.name for member in self._membership.peers)
        names.rotate(-self._cell)
        record = self._terms.values.get(self._term_key)
        candidates = {
            peer.heartbeat.node for peer in self._list_peer_reports() if not peer.heartbeat.was_recently_starved
        }
        candidates.discard(record.node if record else "")
        if rank := len(candidates.intersection(list(names)[: names.index(self._node.node.name)])):
            # At the first boot, the preferred controller may have started later than this one.
            await asyncio.sleep(rank * (CAMPAIGN_STAGGER_S if record else WARM_UP_S))
        return self._should_campaign() and await super()._confirm_campaign()

    async def _send_summary(self, connection: Connection, request: GetCellSummary) -> None:
        arrival_time = get_monotonic_time() - connection.measure_receive_age()
        self._last_poll_time = self._membership.clock.time
        self._first_poll_time = min(self._first_poll_time, self._last_poll_time)
        await self._checked.wait_until(lambda: self.active, STANDBY_HOLD_S)
        if not isinstance(self.active, CellTerm):
            raise RefusedError(f"{self._node.node.name} is a standby", NOT_ACTIVE)
        connection.send(await self.active.summaries.wait_for_summary(request, arrival_time))
