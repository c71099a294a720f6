"""The lease reconciler: every declared slot has an owner, a standby and a nodeset that work."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping

from msgspec.structs import replace

from runctl.controller.servers.membership import Member, Membership
from runctl.controller.servers.storage_nodes import list_storage_nodes
from runctl.controller.slots.capacity import CapacitySnapshot
from runctl.controller.slots.eviction import Cause, SlotHistory
from runctl.controller.slots.grants import assign_writers, retire_leases
from runctl.controller.slots.nodesets import NodesetAllocator, NodesetSelector, StorageNode
from runctl.controller.slots.planning import WriterPair, place_owners, place_standbys
from runctl.controller.slots.progress import ProgressTable
from runctl.controller.slots.table import SlotTable
from runctl.controller.slots.writers import WriterMonitor
from runctl.controller.watchdog import Watchdog
from runctl.etcd.store import Outcome
from runctl.model.directives import Directives
from runctl.model.health import Condition, Health, format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.leases import LogState, SlotRecord, Writer, WriterRole
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.model.timing import BOOT_SETTLE_S
from runctl.node.pacing import measure_iteration
from runctl.node.signals import Signal

# A pass blocks the event loop, and the next one waits this many times as long, so that etcd's replies are read in time.
PASS_DELAY_FACTOR = 4


class LeaseReconciler:
    def __init__(
        self,
        table: SlotTable,
        progress: ProgressTable,
        writers: WriterMonitor,
        membership: Membership,
        watchdog: Watchdog,
        get_directives: Callable[[], Directives],
        get_present_tick: Callable[[], Tick | None],
        record_event: Callable[..., None],
        can_commit: Callable[[], bool],
    ) -> None:
        """`can_commit` returns whether etcd answers and holds a configuration."""
        self._table = table
        self._progress = progress
        self._writers = writers
        self._membership = membership
        self._watchdog = watchdog
        self._clock = membership.clock
        self._get_directives = get_directives
        self._get_present_tick = get_present_tick
        self._record_event = record_event
        self._can_commit = can_commit
        self._changed = Signal()
        self._histories: defaultdict[SlotId, SlotHistory] = defaultdict(SlotHistory)
        self._storage_nodes: list[StorageNode] = []
        self._selector = NodesetSelector([], membership.spec.replica_count)
        self._arrival_time = self._clock.time
        self._is_placement_due = True
        # The candidates that the latest placement avoided. No event marks the end of a suspicion.
        self._suspected_nodes: list[str] = []
        # The slots that were isolated in the latest pass. No event marks the end of an isolation either.
        self._isolated_slots: set[SlotId] = set()
        # The slots that may need a change. A slot leaves the set once both its writers and its nodeset work.
        self._unchecked_slots: set[SlotId] = set()
        # What the latest checks found: slots without a working standby, with one copyset, and without spare capacity.
        self._unprotected_slots: set[SlotId] = set()
        self._single_copyset_slots: set[SlotId] = set()
        self.unreserved_slots: Collection[SlotId] = ()
        # Held from a snapshot until its grants are committed, so that no capacity is granted twice.
        self.placement_lock = asyncio.Lock()
        membership.change_listeners.append(self._check_member)
        table.lease_listeners.append(lambda _, record: self._unchecked_slots.add(record.slot))
        self.check_all_slots()

    async def run(self) -> None:
        while True:
            with self._watchdog.monitor_pass("leases"):
                async with self.placement_lock:
                    iteration = measure_iteration()
                    await self.reconcile_leases()
            if delay_s := min(PASS_DELAY_FACTOR * await iteration, self._membership.timing.eviction_timeout_s):
                await asyncio.sleep(delay_s)
            await self._changed.wait(self._membership.timing.progress_interval_s / 2)

    def check_all_slots(self, *_: object) -> None:
        self._unchecked_slots.update(self._membership.spec.slots_by_id, self._table.records)
        self._storage_nodes, self._is_placement_due = [], True
        self._changed.notify()

    def build_snapshot(self) -> CapacitySnapshot:
        draining_servers = self._get_directives().draining_servers
        isolated_slots = self._list_isolated_slots()
        exclusive_slots = {slot for slot in isolated_slots if self._histories[slot].needs_own_process(self._clock.time)}
        return CapacitySnapshot(
            self._table, self._progress, self._membership, draining_servers, isolated_slots, exclusive_slots
        )

    async def reconcile_leases(
        self, moves: Mapping[SlotId, str] = {}, actor: str | None = None, resets_nodesets: bool = False
    ) -> None:
        """Make one pass, which also moves the slots of `moves` to the given nodes. Hold `placement_lock`."""
        self._refresh_storage_nodes()
        self._unchecked_slots |= self._writers.list_suspect_slots()
        suspects = filter(
            None, map(self._membership.members.get, self._suspected_nodes if self.unreserved_slots else ())
        )
        self._is_placement_due |= not all(map(self._membership.is_unreliable, suspects))
        previous_slots, self._isolated_slots = self._isolated_slots, self._list_isolated_slots()
        self._is_placement_due |= not previous_slots <= self._isolated_slots
        records: dict[SlotId, SlotRecord] = {}
        causes: dict[SlotId, dict[Writer, Cause]] = {}
        for slot in sorted(self._unchecked_slots):
            records[slot], causes[slot] = self._check_slot(self._table.get_record(slot))
        if not self._can_commit():
            self._table.reserved_slots.clear()
            return
        if (moves or resets_nodesets or self._is_placement_due or any(causes.values())) and not self._is_booting():
            self._is_placement_due = False
            self._place_writers(records, causes, moves, resets_nodesets)
        old_records = {slot: old for slot, record in records.items() if record != (old := self._table.get_record(slot))}
        slots = [slot for slot in old_records if not self._table.is_busy(slot)]
        # The grant that is submitted last is committed first.
        slots.sort(key=lambda slot: records[slot].owner != old_records[slot].owner)
        self._table.reserve_slots(old_records.keys() - slots)
        outcomes = await asyncio.gather(*(self._table.commit_change(records[slot]) for slot in slots))
        applied = [slot for slot, outcome in zip(slots, outcomes, strict=True) if outcome is Outcome.APPLIED]
        self._is_placement_due |= len(applied) < len(old_records)
        self._record_moves([(old_records[slot], records[slot]) for slot in applied], causes, actor)

    def list_conditions(self) -> Iterator[Condition]:
        for key, slots, description, remedy in (
            (
                "slots_isolated",
                self._list_isolated_slots(),
                "are isolated because their owners keep crashing",
                "read the owner's log with `runctl logs`; repair the front-end or `runctl exclude` the slots",
            ),
            (
                "slots_unprotected",
                self._unprotected_slots | self._single_copyset_slots,
                "lack a working standby or a spare storage node",
                "none, unless it lasts more than a few seconds; then restore servers, or add some in another rack",
            ),
        ):
            if slots:
                cause = f"slots {format_slots(slots)} {description}"
                yield Condition(key=key, health=Health.AT_RISK, cause=cause, remedy=remedy, slots=tuple(sorted(slots)))

    def _list_isolated_slots(self) -> set[SlotId]:
        return {slot for slot, history in self._histories.items() if history.is_isolated(self._clock.time)}

    def _check_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.READOUT:
            self._arrival_time, self._is_placement_due = self._clock.time, True
            self._unchecked_slots |= self._table.slots_by_node[member.node.name]
        self._changed.notify()

    def _refresh_storage_nodes(self) -> None:
        nodes = list_storage_nodes(self._membership, self._get_directives())
        if nodes != self._storage_nodes:
            self._storage_nodes, self._selector = nodes, NodesetSelector(nodes, self._membership.spec.replica_count)
            for slot, record in self._table.records.items():
                if not (lease := record.find_lease(WriterRole.OWNER)) or not self._selector.is_ideal(lease.nodeset):
                    self._unchecked_slots.add(slot)

    def _is_booting(self) -> bool:
        """Return whether no owner is running and more readout processes or storage nodes are about to arrive."""
        membership = self._membership
        return (
            self._clock.time - self._arrival_time < BOOT_SETTLE_S
            and not (
                all(member.incarnation is not None for member in membership.list_members(NodeKind.READOUT))
                and all(member.storage_report for member in membership.list_members(NodeKind.STORAGE))
            )
            and not any(self._progress.find_report(record.owner) for record in self._table.records.values())
        )

    def _check_slot(self, record: SlotRecord) -> tuple[SlotRecord, dict[Writer, Cause]]:
        """Return `record` with its finished outgoing leases retired, and the writers that should be replaced."""
        slot, now, timeout_s = record.slot, self._clock.time, self._membership.timing.eviction_timeout_s
        history, spec = self._histories[slot], self._membership.spec
        statuses = self._writers.describe_writers(record, self._selector, self._get_directives().draining_servers)
        history.observe_writers(statuses, now)
        lease, standby = record.find_lease(WriterRole.OWNER), record.find_writer(WriterRole.STANDBY)
        causes = {
            writer: cause
            for writer in filter(None, (record.owner, standby))
            if (cause := history.find_cause(writer, statuses, now, timeout_s))
        }
        outgoing = [lease for lease in record.leases if lease.role is WriterRole.OUTGOING]
        is_protected = lease is None or (standby is not None and statuses[standby].is_working)
        has_spare_node = lease is None or self._selector.has_spare_node(lease.nodeset)
        # An owner that cannot save has a condition of its own.
        is_owner_working = record.owner is not None and statuses[record.owner].is_working
        (self._unprotected_slots.add if is_owner_working and not is_protected else self._unprotected_slots.discard)(
            slot
        )
        (self._single_copyset_slots.discard if has_spare_node else self._single_copyset_slots.add)(slot)
        if (lease is None) == (slot in spec.slots_by_id) or (lease and self._selector.can_improve(lease.nodeset)):
            self._is_placement_due = True
        elif not (outgoing or causes) and is_protected and has_spare_node and history.is_obsolete(now, timeout_s):
            self._unchecked_slots.discard(slot)
            del self._histories[slot]
        finished = [lease.epoch for lease in outgoing if history.can_retire(record, lease, statuses, now)]
        return retire_leases(record, finished), causes

    def _place_writers(
        self,
        records: dict[SlotId, SlotRecord],
        causes: Mapping[SlotId, Mapping[Writer, Cause]],
        moves: Mapping[SlotId, str],
        resets_nodesets: bool,
    ) -> None:
        membership, spec, table = self._membership, self._membership.spec, self._table
        pairs = {slot: self._build_pair(table.get_record(slot), causes.get(slot, {})) for slot in spec.slots_by_id}
        snapshot = self.build_snapshot()
        # This controller may be the one that is cut off, and no move could help, so the leases are left alone.
        if not snapshot.candidates or membership.is_isolated():
            return
        place_owners(pairs, snapshot, moves)
        self.unreserved_slots = place_standbys(pairs, snapshot)
        self._suspected_nodes = [node for node, candidate in snapshot.candidates.items() if candidate.is_suspected]
        leases = {
            slot: lease for slot, record in table.records.items() if (lease := record.find_lease(WriterRole.OWNER))
        }
        rates = defaultdict(float, {slot.slot: slot.dump_bytes_per_s for slot in spec.slots})
        owner_rates: defaultdict[str | None, float] = defaultdict(float)
        for slot, pair in pairs.items():
            owner_rates[pair.owner] += rates[slot]
        kept_leases = [] if resets_nodesets else [(lease, rates[slot]) for slot, lease in leases.items()]
        nodesets = NodesetAllocator(self._selector, kept_leases)
        # The busiest owners choose first, so that the others can even out the storage nodes' loads.
        order = {slot: (-owner_rates[pair.owner], pair.owner or "") for slot, pair in pairs.items()}
        for slot in sorted({*pairs, *leases}, key=lambda slot: (order.get(slot, ()), slot)):
            record, pair = records.get(slot) or table.get_record(slot), pairs.get(slot, WriterPair())
            nodeset = leases[slot].nodeset if slot in leases else ()
            if pair.owner and (resets_nodesets or slot in moves or not nodeset or self._selector.can_improve(nodeset)):
                process = snapshot.processes[pair.owner]
                nodeset = nodesets.allocate_nodeset(pair.owner, process.row or process.rack, rates[slot]) or nodeset
            if nodeset or not pair.owner:
                known_writers = {
                    lease.writer.node: lease.writer for lease in record.list_valid_leases() if lease.writer
                }
                owner, standby = (
                    membership.members[node].writer or known_writers[node] if node else None
                    for node in (pair.owner, pair.standby)
                )
                record = assign_writers(record, owner, standby, nodeset, spec.replica_count)
                records[slot] = self._complete_record(record)

    def _build_pair(self, record: SlotRecord, causes: Mapping[Writer, Cause]) -> WriterPair:
        """An evicted writer that is down gives up its role even if no other process can take it."""
        nodes: list[str | None] = []
        evicted_nodes = set()
        for writer in (record.owner, record.find_writer(WriterRole.STANDBY)):
            if writer is None or self._membership.has_exited(writer):
                nodes.append(None)
                continue
            member = self._membership.members[writer.node]
            nodes.append(writer.node if member.is_alive or writer not in causes else None)
            if writer in causes:
                evicted_nodes.add(writer.node)
                if member.is_alive and causes[writer] is not Cause.OPERATOR:
                    self._membership.record_lag(member.node.server.name)
        return WriterPair(nodes[0], nodes[1], evicted_nodes)

    def _complete_record(self, record: SlotRecord) -> SlotRecord:
        """Add the declared streams, and record whether the slot has capacity."""
        if (spec := self._membership.spec.slots_by_id.get(record.slot)) is None:
            return record
        no_capacity_tick = record.no_capacity_tick if record.owner else MAX_TICK
        if record.owner and no_capacity_tick == MAX_TICK:
            no_capacity_tick = self._get_present_tick() or MIN_TICK
        return replace(
            record, logs=dict.fromkeys(spec.streams, LogState()) | record.logs, no_capacity_tick=no_capacity_tick
        )

    def _record_moves(
        self,
        changes: list[tuple[SlotRecord, SlotRecord]],
        causes: Mapping[SlotId, Mapping[Writer, Cause]],
        actor: str | None,
    ) -> None:
        nodes = self._membership.spec.nodes_by_name
        groups: defaultdict[tuple[str, bool], list[tuple[SlotRecord, SlotRecord]]] = defaultdict(list)
        for old, new in changes:
            if old.owner != new.owner:
                cause = causes.get(old.slot, {}).get(old.owner, Cause.OPERATOR) if old.owner else None
                if cause:
                    self._histories[old.slot].record_move(cause, self._clock.time)
                groups[cause.value if cause else "it had no owner", new.owner is None].append((old, new))
        for (reason, is_unowned), pairs in groups.items():
            slots = tuple(old.slot for old, _ in pairs)
            sources, targets = (
                sorted(
                    {
                        nodes[owner.node].server.name
                        for record in side
                        if (owner := record.owner) and owner.node in nodes
                    }
                )
                for side in zip(*pairs, strict=True)
            )
            message = (
                f"each of slots {format_slots(slots)} got {'no' if is_unowned else 'a new'} owner because {reason}"
            )
            message += f" (from {format_names(sources)} to {format_names(targets)})"
            self._record_event("slots_moved", message, actor=actor, slots=slots, servers=(*sources, *targets))
