"""The operators' `move` and `rebalance`."""

import asyncio
import contextlib
from collections.abc import Container, Iterable, Mapping

from runctl.capacity.placement import SlotLoad, copy_candidates, place_slots, plan_rebalance
from runctl.etcd.shift_tables import PlannedMove
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.protocol.queries import MoveSlots, RebalanceSlots, SlotMove, SlotMoveList, SlotOrigin
from runctl.reconciliation.command_guard import begin_command, record_command_failure
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.visibility import MAX_STALL_S
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.placement.leases import LeaseReconciler
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import INTERNAL_ERROR, Connection, Router
from runctl.transport.errors import RefusedError

# A loan takes about 1 s. The rolling restart waits 5 s for the whole move.
LOAN_TIMEOUT_S = 3.0
MAX_REBALANCE_RESULT_COUNT = 100


def _list_blocking_slots(request: MoveSlots, loads: Iterable[SlotLoad], placement: Container[SlotId]) -> list[SlotId]:
    """Return the slots that must move and have no target.

    Before a restart, an excluded slot may stay: it has nothing to save, and no cell lends room for it.
    """
    is_restart = bool(request.excluded_servers)
    return [load.slot for load in loads if load.slot not in placement and not (is_restart and load.is_excluded)]


class MoveService:
    def __init__(
        self, router: Router, table: SlotTable, membership: Membership, leases: LeaseReconciler, store: TermStore
    ) -> None:
        self._store = store
        self._table = table
        self._membership = membership
        self._leases = leases
        # A retry must see the result of the request that it repeats.
        self._lock = asyncio.Lock()
        # By command key, oldest first. The API server that asked can die before it has stored the reply, and after a
        # later move the stored plan no longer shows what the command did.
        self._rebalance_results: dict[str, SlotMoveList] = {}
        router.add(MoveSlots, self._move_slots)
        router.add(RebalanceSlots, self._rebalance_slots)

    def _find_server(self, slot: SlotId) -> str | None:
        member = self._membership.find_writer_member(self._table.get_record(slot).owner)
        return member.node.server.name if member else None

    async def _wait_for_failure_detection(self) -> None:
        """A server that failed while this controller was stalled counts as alive until its timeout has passed again."""
        membership, clock = self._membership, self._membership.clock
        is_resuming = clock.compute_unobserved_time(asyncio.get_running_loop().time()) > MAX_STALL_S
        resume_time = clock.time if is_resuming else membership.visibility.interruption_time
        interval_s = membership.timing.heartbeat_interval_s
        # The heartbeats that were buffered during the stall are read at the first step after it.
        end_time = resume_time + membership.timing.get_failure_timeout(NodeKind.READOUT) + 3 * interval_s
        while clock.time < end_time:
            await asyncio.sleep(interval_s)

    async def _move_slots(self, _: Connection, request: MoveSlots) -> SlotMoveList:
        async with self._lock:
            await self._wait_for_failure_detection()
            if request.excluded_servers and len(self._membership.cluster_spec.cells) > 1:
                await self._borrow_room(request)
            attempt = await begin_command(self._store.etcd, request.command_key, self._membership.cell)
            try:
                finished_moves = self._find_finished_moves(request, attempt.is_repeat)
                placement = self._plan_moves(request, finished_moves)
            except RefusedError as error:
                may_have_effect = request.is_partial or (
                    attempt.is_repeat and bool(self._list_superseded_origins(request))
                )
                await record_command_failure(self._store, attempt, error.reason, may_have_effect)
                raise
            if request.is_dry_run:
                return SlotMoveList([])
            new_moves = await self._commit_moves(placement, request.operator)
            return SlotMoveList(sorted([*finished_moves.values(), *new_moves], key=lambda move: move.slot))

    def _plan_moves(self, request: MoveSlots, finished_moves: Mapping[SlotId, SlotMove]) -> dict[SlotId, str]:
        spec, target = self._membership.spec, request.target_server
        if unknown_slots := [slot for slot in request.slots if slot not in spec.slots_by_id]:
            raise RefusedError(f"slots {format_slots(unknown_slots)} are not in the configuration")
        if target and target in spec.cells_by_server and target not in spec.servers_by_name:
            raise RefusedError(
                f"server {target} is in cell {spec.cells_by_server[target]}, and slots {format_slots(request.slots)} "
                f"can move only within cell {self._membership.cell}: {format_names(list(spec.servers_by_name))}"
            )
        if target and (uncabled_slots := [slot for slot in request.slots if not spec.is_cabled(slot, target)]):
            raise RefusedError(
                f"server {target} is not cabled to the front-end of slots {format_slots(uncabled_slots)}"
            )
        loads = self._build_loads(request, [slot for slot in request.slots if slot not in finished_moves])
        placement = self._place_loads(loads, target)
        if unplaced := _list_blocking_slots(request, loads, placement):
            subject = f"server {target} is down, is draining or has no" if target else "no other server has"
            raise RefusedError(f"{subject} capacity for slots {format_slots(unplaced)}; see `runctl get servers`")
        return placement

    def _build_loads(self, request: MoveSlots, slots: Iterable[SlotId]) -> list[SlotLoad]:
        planner, sources = self._leases.get_planner(), {slot: self._find_server(slot) for slot in slots}
        return [
            planner.build_load(slot, (*filter(None, [source]), *request.excluded_servers))
            for slot, source in sources.items()
            if request.target_server is None or source != request.target_server
        ]

    def _place_loads(self, loads: list[SlotLoad], target_server: str | None) -> dict[SlotId, str]:
        candidates = self._leases.get_planner().capacity.ledger.list_candidates()
        return place_slots(loads, [process for process in candidates if target_server in (None, process.server)])

    async def _borrow_room(self, request: MoveSlots) -> None:
        """Wait until the slots fit outside `excluded_servers`, which are about to restart, or for LOAN_TIMEOUT_S."""
        loads = self._build_loads(request, filter(self._membership.spec.slots_by_id.__contains__, request.slots))
        self._leases.moving_slots = {load.slot: load.excluded_servers for load in loads}
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOAN_TIMEOUT_S):
                    while _list_blocking_slots(request, loads, self._place_loads(loads, request.target_server)):
                        await asyncio.sleep(self._membership.timing.heartbeat_interval_s)
        finally:
            self._leases.moving_slots = {}

    def _list_superseded_origins(self, request: MoveSlots) -> list[SlotOrigin]:
        origins = (origin for origin in request.origins if origin.slot in self._membership.spec.slots_by_id)
        return [origin for origin in origins if self._table.get_record(origin.slot).epoch > origin.epoch]

    def _find_finished_moves(self, request: MoveSlots, is_repeat: bool) -> dict[SlotId, SlotMove]:
        """A grant compares the revision of the record that is read here, so each origin is moved at most once."""
        moves = {}
        for origin in self._list_superseded_origins(request):
            record, server = self._table.get_record(origin.slot), self._find_server(origin.slot)
            # After an earlier attempt, a new lease on the same server may be that of a later move back.
            if server == origin.server and (not is_repeat or server is None or server == request.target_server):
                continue
            if server is None or server == origin.server or request.target_server not in (None, server):
                raise RefusedError(
                    f"a failover or another command gave slot {origin.slot} a new lease (epoch {record.epoch}, server "
                    f"{server}) after this request's first attempt; to move it again, use a new request ID"
                )
            moves[origin.slot] = SlotMove(origin.slot, origin.server, server, record.epoch)
        return moves

    async def _rebalance_slots(self, _: Connection, request: RebalanceSlots) -> SlotMoveList:
        async with self._lock:
            await self._wait_for_failure_detection()
            store, cell = self._store.etcd, self._membership.cell
            attempt = await begin_command(store, request.command_key, cell, self._list_rebalance_moves)
            if attempt.is_repeat and request.command_key in self._rebalance_results:
                return self._rebalance_results[request.command_key]
            try:
                moves, placement = self._divide_planned_moves(attempt.planned_moves)
            except RefusedError as error:
                # Other cells may have moved their slots.
                may_have_effect = attempt.is_repeat or len(self._membership.cluster_spec.cells) > 1
                await record_command_failure(self._store, attempt, error.reason, may_have_effect)
                raise
            moves += await self._commit_moves(placement, request.operator, resets_nodesets=True)
            result = SlotMoveList(sorted(moves, key=lambda move: move.slot))
            if request.command_key:
                self._rebalance_results[request.command_key] = result
                if len(self._rebalance_results) > MAX_REBALANCE_RESULT_COUNT:
                    del self._rebalance_results[next(iter(self._rebalance_results))]
            return result

    def _list_rebalance_moves(self) -> tuple[PlannedMove, ...]:
        return tuple(
            PlannedMove(slot, self._find_server(slot), self._table.get_record(slot).move_count, node)
            for slot, node in self._plan_rebalance().items()
        )

    def _divide_planned_moves(self, plan: Iterable[PlannedMove]) -> tuple[list[SlotMove], dict[SlotId, str]]:
        """Return the cell's moves of `plan` that have happened, and the placement of the others if they still fit."""
        finished_moves, placement = [], {}
        for move in (move for move in plan if move.slot in self._membership.spec.slots_by_id):
            record, server = self._table.get_record(move.slot), self._find_server(move.slot)
            if server and record.owner and record.owner.node == move.target_node:
                finished_moves.append(SlotMove(move.slot, move.source_server, server, record.epoch))
            elif (server, record.move_count) == (move.source_server, move.move_count):
                placement[move.slot] = move.target_node
            else:
                raise RefusedError(
                    f"a failover or another command gave slot {move.slot} a new lease (epoch {record.epoch}, server "
                    f"{server}) after this rebalance was planned, and to move it now could undo that"
                )
        planner = self._leases.get_planner()
        processes = {process.node: process for process in copy_candidates(planner.capacity.ledger.list_candidates())}
        for process in processes.values():
            process.slot_loads = [load for load in process.slot_loads if load.slot not in placement]
        for slot, node in placement.items():
            if node not in processes or not processes[node].can_accept(load := planner.build_load(slot)):
                raise RefusedError(f"process {node} has failed or is full, so the rebalance cannot give it slot {slot}")
            processes[node].slot_loads.append(load)
        return finished_moves, placement

    def _plan_rebalance(self) -> dict[SlotId, str]:
        """Move the slots on borrowed servers to the cell's own as far as they fit, and then balance those servers."""
        candidates = self._leases.get_planner().capacity.list_measured_candidates()
        home_servers = self._membership.home_spec.servers_by_name
        home_processes = {process.node: process for process in candidates if process.server in home_servers}
        loads = [load for process in candidates if process.node not in home_processes for load in process.slot_loads]
        placement = place_slots(loads, [process for process in home_processes.values() if not process.is_in_backoff])
        for load in loads:
            if load.slot in placement:
                home_processes[placement[load.slot]].slot_loads.append(load)
        return placement | plan_rebalance(list(home_processes.values()))

    async def _commit_moves(
        self, placement: Mapping[SlotId, str], operator: str, resets_nodesets: bool = False
    ) -> list[SlotMove]:
        sources = {slot: self._find_server(slot) for slot in sorted(placement)}
        await self._leases.move_slots(placement, operator, resets_nodesets)
        moves = []
        for slot, source in sources.items():
            record, server = self._table.get_record(slot), self._find_server(slot)
            if server and record.owner and record.owner.node == placement[slot]:
                moves.append(SlotMove(slot, source, server, record.epoch))
        if len(moves) < len(placement):
            reason = f"etcd confirmed only {len(moves)} of {len(placement)} moves; see `runctl get slots`"
            raise RefusedError(reason, INTERNAL_ERROR)
        return moves
