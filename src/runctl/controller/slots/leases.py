"""The lease reconciler: every declared slot has an owner that works."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from runctl.controller.context import ActiveContext
from runctl.controller.servers.membership import Member
from runctl.controller.slots.capacity import CapacitySnapshot
from runctl.controller.slots.eviction import Cause, EvictionPolicy
from runctl.controller.slots.placement import place_slots, plan_rebalance
from runctl.etcd.keys import DIRECTIVES, SLOTS, SPEC
from runctl.etcd.store import Outcome, Transaction
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import Epoch, NodeKind, SlotId
from runctl.model.segments import Owner, SlotRecord
from runctl.node.signals import Signal
from runctl.protocol.leases import RebalanceReplicas
from runctl.protocol.queries import MoveSlots, RebalanceSlots, SlotMove, SlotMoveList
from runctl.transport.connection import INTERNAL_ERROR, Connection
from runctl.transport.errors import RefusedError

# The first placement waits for every readout process, or until none has arrived for this long.
BOOT_SETTLE_S = 3.0


class Grant(NamedTuple):
    slot: SlotId
    cause: Cause
    node: str | None
    is_gap_only: bool = False


class LeaseReconciler:
    def __init__(self, context: ActiveContext) -> None:
        self._context = context
        self._policy = EvictionPolicy(context)
        self._changed = Signal()
        # The slots that may need a new owner. A slot leaves the set once it is found not to.
        self._unchecked_slots = set(context.spec.slots_by_id)
        self._arrival_time = context.membership.clock.time
        # Held from a snapshot until its grants are committed, so that no capacity is granted twice.
        self._placement_lock = asyncio.Lock()
        context.membership.change_listeners.append(self._check_member)
        context.slots.listeners.append(self._check_record)
        context.mirror.get_view(SPEC).listeners.append(self._check_all_slots)
        context.mirror.get_view(DIRECTIVES).listeners.append(self._check_all_slots)
        context.condition_sources.append(self._list_conditions)
        context.router.add(MoveSlots, self._move_slots)
        context.router.add(RebalanceSlots, self._rebalance_slots)

    async def run(self) -> None:
        context, clock = self._context, self._context.membership.clock
        scan_time = clock.time
        while True:
            if clock.time - scan_time >= context.timing.progress_interval_s:
                scan_time = clock.time
                self._unchecked_slots |= self._policy.find_lagging_slots()
            # A silent owner that storage vouched for may have stopped writing since.
            for member in context.membership.list_members(NodeKind.READOUT):
                if not member.is_alive:
                    self._unchecked_slots |= context.slots_by_node[member.node.name]
            if self._unchecked_slots and await self._is_ready_to_place():
                async with self._placement_lock:
                    await self._commit_grants(self._plan_grants())
            await self._changed.wait(context.timing.flush_interval_s)
            await self._wait_for_related_failures()

    async def _wait_for_related_failures(self) -> None:
        """Owners that fail together can expire a heartbeat apart, and one transaction is quicker than several."""
        membership = self._context.membership
        timeout_s, interval_s = membership.timing.failure_timeout_s, membership.timing.heartbeat_interval_s
        heard_limit = membership.clock.time - timeout_s + 1.5 * interval_s
        members = membership.list_members(NodeKind.READOUT)
        while self._unchecked_slots and any(item.is_alive and item.heard_time < heard_limit for item in members):
            await self._changed.wait(interval_s)

    def _check_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.READOUT:
            self._arrival_time = self._context.membership.clock.time
            self._unchecked_slots |= self._context.slots_by_node[member.node.name]
            self._changed.notify()

    def _check_record(self, _key: str, old: SlotRecord | None, new: SlotRecord | None) -> None:
        self._unchecked_slots.update(record.slot for record in (old, new) if record)

    def _check_all_slots(self, *_: object) -> None:
        self._unchecked_slots.update(self._context.spec.slots_by_id, self._context.slot_records)
        self._changed.notify()

    async def _is_ready_to_place(self) -> bool:
        context = self._context
        # The commits of a controller that receives nothing still reach etcd, and would evict healthy owners.
        if not context.membership.hears_majority() and not await context.probe_store():
            return False
        return context.mirror.get_view(SPEC).get() is not None and (
            bool(context.slot_records)
            or all(member.is_reachable for member in context.membership.list_members(NodeKind.READOUT))
            or context.membership.clock.time - self._arrival_time > BOOT_SETTLE_S
        )

    def _may_be_isolated(self) -> bool:
        """When a partition ends, etcd can answer before the first heartbeat arrives."""
        membership = self._context.membership
        members = membership.list_members(NodeKind.READOUT)
        return all(map(membership.is_suspected, members)) and not membership.hears_majority()

    def _plan_grants(self) -> list[Grant]:
        context = self._context
        grants = []
        causes = {}
        for slot in sorted(self._unchecked_slots):
            if slot in context.spec.slots_by_id:
                if cause := self._policy.find_cause(slot):
                    causes[slot] = cause
            elif slot in context.slot_records and context.slot_records[slot].owner:
                grants.append(Grant(slot, Cause.OPERATOR, None))
        self._unchecked_slots = {*causes, *(grant.slot for grant in grants)}
        if not causes or self._may_be_isolated():
            return grants
        lagging_servers = {slot: self._find_server(slot) for slot, cause in causes.items() if cause is Cause.LAGGING}
        for server in filter(None, lagging_servers.values()):
            context.membership.record_lag(server)
        snapshot = CapacitySnapshot(context, self._policy.list_isolated_slots())
        candidates = snapshot.list_candidates()
        placement = place_slots([snapshot.build_demand(slot, lagging_servers.get(slot)) for slot in causes], candidates)
        stable_candidates = [candidate for candidate in candidates if not candidate.is_on_probation] or candidates
        gap_only_nodes = itertools.cycle([candidate.node for candidate in stable_candidates])
        for slot, cause in causes.items():
            if slot in placement:
                grants.append(Grant(slot, cause, placement[slot]))
            # With no candidate at all this controller may be the one that is cut off, so owners are left alone.
            elif candidates and (
                cause.is_owner_gone or (cause is Cause.DRAINING and context.slot_records[slot].is_gap_only)
            ):
                grants.append(Grant(slot, cause, next(gap_only_nodes), is_gap_only=True))
        return grants

    async def _commit_grants(self, grants: list[Grant], actor: str | None = None) -> list[Grant]:
        """Return the grants that were applied."""
        context = self._context
        sources = {grant.slot: self._find_server(grant.slot) for grant in grants}
        # A grant precedes the queued chain changes, because a whole takeover has yet to follow it.
        commits = [context.batches.submit(self._build_transaction(grant), is_urgent=True) for grant in grants]
        outcomes = await asyncio.gather(*commits)
        applied = [grant for grant, outcome in zip(grants, outcomes, strict=True) if outcome is Outcome.APPLIED]
        groups: defaultdict[tuple[Cause, bool], list[SlotId]] = defaultdict(list)
        for grant in applied:
            self._policy.record_grant(grant.slot, grant.cause)
            groups[grant.cause, grant.is_gap_only].append(grant.slot)
        for (cause, is_gap_only), slots in groups.items():
            old_servers = sorted({server for slot in slots if (server := sources[slot])})
            new_servers = sorted({server for slot in slots if (server := self._find_server(slot))})
            lease = "a gap-only lease, for lack of capacity," if is_gap_only else "a new lease"
            message = f"each of slots {format_slots(slots)} got {lease} because {cause.value}"
            message += f" (from {format_names(old_servers)} to {format_names(new_servers)})"
            servers = (*old_servers, *new_servers)
            context.record_event("slots_moved", message, actor=actor, slots=tuple(slots), servers=servers)
        return applied

    def _build_transaction(self, grant: Grant) -> Transaction:
        context = self._context
        incarnation = context.membership.members[grant.node].incarnation if grant.node else None
        owner = Owner(grant.node, incarnation) if grant.node and incarnation is not None else None
        old = context.slot_records.get(grant.slot) or SlotRecord(grant.slot, Epoch(0), None)
        record = SlotRecord(grant.slot, Epoch(old.epoch + 1), owner, grant.is_gap_only, old.chains)
        key = SLOTS.build_key(grant.slot)
        return Transaction({key: context.slots.get_revision(grant.slot)}, {key: SLOTS.encode(record)})

    def _find_server(self, slot: SlotId) -> str | None:
        member = self._context.find_owner(slot)
        return member.node.server.name if member else None

    async def _move_slots(self, _: Connection, request: MoveSlots) -> SlotMoveList:
        spec, target = self._context.spec, request.target_server
        if unknown_slots := [slot for slot in request.slots if slot not in spec.slots_by_id]:
            raise RefusedError(f"slots {format_slots(unknown_slots)} are not in the configuration")
        if target is not None and target not in spec.servers_by_name:
            raise RefusedError(f"server {target!r} is not in the configuration")
        async with self._placement_lock:
            snapshot = CapacitySnapshot(self._context)
            finished_moves = self._find_finished_moves(request)
            sources = {slot: self._find_server(slot) for slot in request.slots if slot not in finished_moves}
            demands = [snapshot.build_demand(*item) for item in sources.items() if target is None or item[1] != target]
            candidates = [candidate for candidate in snapshot.list_candidates() if target in (None, candidate.server)]
            candidates = [candidate for candidate in candidates if candidate.server not in request.excluded_servers]
            placement = place_slots(demands, candidates)
            if unplaced := [demand.slot for demand in demands if demand.slot not in placement]:
                subject = f"server {target} is down, is draining or has no" if target else "no other server has"
                raise RefusedError(f"{subject} capacity for slots {format_slots(unplaced)}; see `runctl get servers`")
            new_moves = (await self._commit_moves(placement, request.operator)).moves
            return SlotMoveList(sorted([*finished_moves.values(), *new_moves], key=lambda move: move.slot))

    def _find_finished_moves(self, request: MoveSlots) -> dict[SlotId, SlotMove]:
        """A grant compares the revision of the record that is read here, so each origin is moved at most once."""
        moves = {}
        for origin in request.origins:
            record, server = self._context.slot_records.get(origin.slot), self._find_server(origin.slot)
            if record is None or record.epoch <= origin.epoch:
                continue
            if server is None or server == origin.server or request.target_server not in (None, server):
                raise RefusedError(
                    f"a failover or another command gave slot {origin.slot} a new lease (epoch {record.epoch}, server "
                    f"{server}) after this request's first attempt; to move it again, use a new request ID"
                )
            moves[origin.slot] = SlotMove(origin.slot, origin.server, server, record.epoch)
        return moves

    async def _rebalance_slots(self, _: Connection, request: RebalanceSlots) -> SlotMoveList:
        self._context.broadcast(NodeKind.READOUT, RebalanceReplicas())
        async with self._placement_lock:
            candidates = CapacitySnapshot(self._context, self._policy.list_isolated_slots()).list_candidates()
            return await self._commit_moves(plan_rebalance(candidates), request.operator)

    async def _commit_moves(self, placement: dict[SlotId, str], operator: str) -> SlotMoveList:
        context = self._context
        sources = {slot: self._find_server(slot) for slot in placement}
        targets = {slot: context.spec.nodes_by_name[node].server.name for slot, node in placement.items()}
        grants = [Grant(slot, Cause.OPERATOR, node) for slot, node in sorted(placement.items())]
        applied = await self._commit_grants(grants, operator)
        if len(applied) < len(grants):
            reason = f"etcd confirmed only {len(applied)} of {len(grants)} moves; see `runctl get slots`"
            raise RefusedError(reason, INTERNAL_ERROR)
        return SlotMoveList(
            [
                SlotMove(slot, sources[slot], targets[slot], context.slot_records[slot].epoch)
                for slot in sorted(placement)
            ]
        )

    def _list_conditions(self) -> Iterator[Condition]:
        if slots := sorted(self._policy.list_isolated_slots()):
            yield Condition(
                key="slots_isolated",
                health=Health.AT_RISK,
                cause=f"slots {format_slots(slots)} are isolated because their owners keep crashing",
                remedy="read the owner's log with `runctl logs`; repair the front-end or `runctl exclude` the slots",
                slots=tuple(slots),
            )
