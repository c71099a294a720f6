"""Repairs a cell's part of a store that is older than the cluster, before any reconciler of the term acts on it.

Invariant: no epoch is used twice, and every stored tick ends up in a log. The run controller restores the schedule.
Each slot then gets one retired lease on all storage nodes of all cells, and its logs are rebuilt as after any
failover. The cell's key in CELL_RECOVERIES exists until the last write, so a successor repeats an interrupted recovery.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from operator import attrgetter

from msgspec.structs import replace

from runctl.etcd.keys import CELL_RECOVERIES, LOSSES, RECOVERY, Table, parse_log_key
from runctl.etcd.store import (
    ABSENT_REVISION,
    LIST_TIMEOUT_S,
    STORE_RETRY_INTERVAL_S,
    Outcome,
    StoreUnavailableError,
    Transaction,
)
from runctl.log.commit import MAX_CHANGE_COUNT
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord
from runctl.model.gap_totals import list_missing_totals
from runctl.model.gaps import Gap
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import FRONTEND_STREAMS, Address, CellId, Epoch, NodeKind, SlotId, Stream
from runctl.model.leases import LogState, build_recovered_record
from runctl.model.run_state_cache import MAX_RECORD_COUNT, RecordT
from runctl.model.schedule import Exclusion, Schedule
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MAX_TICK
from runctl.node.signals import Signal
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.protocol.storage import GetInventory, Inventory
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.recovery.cell.detector import CellRollbackDetector
from runctl.recovery.cell.loss_replication import LossReplicator
from runctl.runs.coverage import derive_schedule, get_group_slots, list_record_modules
from runctl.runs.restoration import settle_record
from runctl.runs.tables import DUMPS, RUNS
from runctl.slot_control.state.requests import RequestIndex
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError

logger = logging.getLogger(__name__)

# A controller that is down may have seen later versions of a slot's record, so this many are skipped.
SKIPPED_VERSION_COUNT = 2**20
QUERY_TIMEOUT_S = 1.0
# How long the recovery waits for the epochs of storage nodes that it could do without.
ABSENT_STORAGE_TIMEOUT_S = 3.0
# Runs and dumps do not record the addresses of their slots.
NO_FRONTEND = Address("", 0)


async def call_members(members: Iterable[Member], request: Request[ReplyT]) -> dict[str, ReplyT]:
    """Return the replies by node name, without those of the nodes that fail."""
    replies: dict[str, ReplyT] = {}

    async def call_member(member: Member) -> None:
        if member.connection and member.is_reachable:
            with contextlib.suppress(TransportError):
                replies[member.node.name] = await member.connection.call(request, QUERY_TIMEOUT_S)

    await asyncio.gather(*map(call_member, members))
    return dict(sorted(replies.items()))


@dataclass(eq=False)
class CellRecovery:
    _cell: CellId
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _router: Router
    _detector: CellRollbackDetector
    _loss_replicator: LossReplicator

    def __post_init__(self) -> None:
        self._requests = self._store.mirror.get_view(RECOVERY)
        self._orders = self._store.mirror.get_view(CELL_RECOVERIES)
        self._order_key = CELL_RECOVERIES.build_key(self._cell)
        self._evidence: str | None = None
        self._is_in_progress = False
        self._returned_members: dict[str, Member] = {}
        self._node_returned = Signal()
        self._membership.change_listeners.append(self._observe_member)

    def may_rebuild_logs(self) -> bool:
        """Return whether a recovery may have yet to retire the leases of this cell's slots."""
        return self._is_in_progress or self._orders.get(self._cell) is not None

    async def recover_if_rolled_back(self, activate: Callable[[], None]) -> None:
        """Return at once after an ordinary failover. Otherwise `activate` makes the controller claim its term."""
        self._evidence = await self._detector.confirm_regression() or self._get_stored_evidence()
        if self._evidence or not self._detector.has_seen_active_controller:
            self._is_in_progress = True
            self._router.add(CheckDeclareLost, self._check_declaration)
            activate()
            self._evidence = self._evidence or await self._find_unrecorded_epoch(self._list_storage_members())
            self._evidence = self._evidence or self._get_stored_evidence()
        if self._evidence:
            logger.warning("recovering an older store: %s", self._evidence)
            await self._wait_for_order(self._evidence)
        self._store.guards[self._order_key] = self._orders.get_revision(self._cell)
        self._orders.listeners.append(self._observe_order)
        if self._evidence:
            await self._recover_slots()
        self._is_in_progress = False
        self._detector.has_seen_active_controller = True

    async def fetch_history(self) -> list[RequestIndex]:
        """Return what the recent runs and dumps requested, so that a rebuilt log lists their holes as losses."""
        if not any(record.is_rebuilding for record in self._table.records.values()):
            return []
        runs, dumps = await self._read_recent_captures()
        spec = self._membership.spec
        history = [RequestIndex(build_history_schedule(runs, dumps, spec), spec)]
        if removed_slots := self._list_removed_slots([*runs, *dumps]):
            # The schedule requests nothing from a removed slot, so its history includes the runs that are still open.
            runs = [settle_record(run, self._store.control.last_tick) for run in runs]
            removed_spec = replace(spec, slots=removed_slots)
            history.append(RequestIndex(build_history_schedule(runs, dumps, removed_spec), removed_spec))
        return history

    def _list_removed_slots(self, records: Iterable[CaptureRecord]) -> tuple[SlotSpec, ...]:
        """Return the slots of `records` that have left the configuration, if this cell keeps their logs."""
        spec = self._membership.cluster_spec
        ordered = sorted(records, key=attrgetter("start_tick"), reverse=True)
        slots: dict[SlotId, SlotSpec] = {}
        for group in dict.fromkeys(group for record in ordered for group in record.slot_groups):
            for slot in get_group_slots(group).difference(spec.slots_by_id, slots):
                if spec.find_slot_cell(slot) == self._cell:
                    slots[slot] = SlotSpec(slot=slot, module=group.module, frontend=NO_FRONTEND, streams=group.streams)
        return tuple(slots[slot] for slot in sorted(slots))

    async def _read_recent_captures(self) -> tuple[list[RunRecord], list[DumpRecord]]:
        while True:
            try:
                return await self._read_recent_records(RUNS), await self._read_recent_records(DUMPS)
            except StoreUnavailableError:
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)

    async def _read_recent_records(self, table: Table[RecordT]) -> list[RecordT]:
        entries, _ = await self._store.etcd.get_range(
            table.prefix, table.prefix_end, limit=MAX_RECORD_COUNT, descending=True, timeout_s=LIST_TIMEOUT_S
        )
        return [table.decode(value) for _, value, _ in reversed(entries) if value]

    def _get_stored_evidence(self) -> str | None:
        return self._orders.get(self._cell) or self._requests.get()

    async def _request_recovery(self, evidence: str) -> None:
        compares = {RECOVERY.prefix: ABSENT_REVISION, self._order_key: ABSENT_REVISION}
        await self._store.commit(Transaction(compares, {RECOVERY.prefix: RECOVERY.encode(evidence)}))

    async def _wait_for_order(self, evidence: str) -> None:
        """Wait until the run controller has restored the schedule. An older one would skip requested ticks."""
        while self._orders.get(self._cell) is None or not self._detector.is_run_state_current():
            if self._get_stored_evidence() is None:
                await self._request_recovery(evidence)
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)

    def _observe_order(self, key: str, _old: str | None, evidence: str | None) -> None:
        """Another controller has found that the store is older, so the next term must recover this cell too."""
        if evidence and key == self._order_key:
            self._store.is_rolled_back = True

    async def _recover_slots(self) -> None:
        deadline = asyncio.get_running_loop().time() + ABSENT_STORAGE_TIMEOUT_S
        runs, dumps = await self._read_recent_captures()
        removed_slots = {slot.slot: slot for slot in self._list_removed_slots([*runs, *dumps])}
        while not await self._retire_leases(deadline, removed_slots):
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)
        await self._restore_losses()
        message = "raised all numbers and epochs; the logs are rebuilt from storage"
        puts = self._store.build_event_put("store_recovered", message)
        while self._orders.get(self._cell):
            await self._store.commit(Transaction({}, puts, [self._order_key]))
        self._store.guards[self._order_key] = ABSENT_REVISION

    async def run(self) -> None:
        """End the term if a storage node that returns shows that the store is older. The next term recovers it."""
        while True:
            await self._node_returned.wait()
            members, self._returned_members = self._returned_members.values(), {}
            if evidence := await self._find_unrecorded_epoch(members):
                await self._request_recovery(evidence)
                self._store.is_rolled_back = True

    def _observe_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.STORAGE and member.is_reachable:
            self._returned_members[member.node.name] = member
            self._node_returned.notify()

    async def _find_unrecorded_epoch(self, members: Iterable[Member]) -> str | None:
        """Name an epoch that one of `members` has seen and the store has not granted."""
        for node, inventory in (await call_members(members, GetInventory([]))).items():
            for slot, epoch in self._list_own_epochs(inventory):
                if epoch > (stored_epoch := self._table.get_record(slot).last_epoch):
                    return f"it has epoch {stored_epoch} of slot {slot}, but {node} has seen {epoch}"
        return None

    def _list_own_epochs(self, inventory: Inventory) -> list[tuple[SlotId, Epoch]]:
        """A disk can also have slots of other cells, whose records this controller does not see."""
        spec = self._membership.cluster_spec
        return [(slot, epoch) for slot, epoch in inventory.epochs.items() if spec.find_slot_cell(slot) == self._cell]

    def _list_storage_members(self) -> list[Member]:
        return self._membership.list_members(NodeKind.STORAGE)

    def _list_serving_nodes(self) -> list[str]:
        return [member.node.name for member in self._list_storage_members() if member.is_serving_storage]

    def _list_absent_members(self, present_nodes: Iterable[str]) -> list[Member]:
        excluded_nodes = {*present_nodes, *self._store.directives.absent_nodes}
        return [member for member in self._list_storage_members() if member.node.name not in excluded_nodes]

    def _intersects_every_copyset(self, nodes: Iterable[str]) -> bool:
        """A copyset's nodes are in distinct racks, so one is present if fewer racks than that have absent nodes."""
        absent_racks = {member.node.server.rack for member in self._list_absent_members(nodes)}
        return bool(nodes) and len(absent_racks) < self._membership.spec.replica_count

    async def _retire_leases(self, deadline: float, removed_slots: dict[SlotId, SlotSpec]) -> bool:
        """Writers save under their old leases until this has succeeded and the reconcilers start."""
        spec, slots, seen = self._membership.spec, self._table, self._detector.state
        if asyncio.get_running_loop().time() < deadline and self._list_absent_members(self._list_serving_nodes()):
            return False
        inventories = await call_members(self._list_storage_members(), GetInventory([]))
        epochs = dict.fromkeys(spec.slots_by_id, Epoch(0))
        epochs |= {slot: record.last_epoch for slot, record in slots.records.items()}
        for inventory in inventories.values():
            epochs |= {slot: max(epoch, epochs.get(slot, epoch)) for slot, epoch in self._list_own_epochs(inventory)}
        # The disks of a removed slot may be gone, so only the other slots' epochs indicate how many it has used.
        epochs = dict.fromkeys(removed_slots, max(epochs.values(), default=Epoch(0))) | epochs
        if not self._intersects_every_copyset(inventories) or any(map(slots.is_busy, epochs)):
            return False
        version_deficit = seen.marks.slot_version - sum(record.version for record in slots.records.values())
        commits = []
        for slot, epoch in sorted(epochs.items()):
            record = slots.get_record(slot)
            version = record.version + version_deficit // len(epochs) + SKIPPED_VERSION_COUNT
            # A slot's streams never change. Only for one that nothing describes must both be assumed.
            slot_spec = spec.slots_by_id.get(slot) or removed_slots.get(slot)
            streams = slot_spec.streams if slot_spec else tuple(record.logs or FRONTEND_STREAMS)
            logs = dict.fromkeys(streams, LogState()) | record.logs
            record = build_recovered_record(replace(record, version=version, last_epoch=epoch), spec)
            # The archive may show a forgotten epoch that is higher than those of the stored ticks after it.
            logs = {stream: replace(state, final_epoch=record.last_epoch) for stream, state in logs.items()}
            commits.append(slots.commit_change(replace(record, logs=logs)))
            await asyncio.sleep(0)
        slots.request_commit(epochs)
        return all(outcome is Outcome.APPLIED for outcome in await asyncio.gather(*commits))

    async def _restore_losses(self) -> None:
        """Write the remembered losses that the store lacks, so that the rebuilt logs keep their reasons."""
        losses: defaultdict[SlotId, dict[Stream, list[Gap]]] = defaultdict(dict)
        for key, loss in [*self._detector.state.losses.items(), *await self._loss_replicator.fetch_losses()]:
            slot, stream = parse_log_key(LOSSES, key)
            losses[slot].setdefault(stream, []).append(loss)
        slots = sorted(losses.keys() & self._table.records.keys())
        await asyncio.gather(*(self._restore_slot_losses(slot, losses[slot]) for slot in slots))

    async def _restore_slot_losses(self, slot: SlotId, losses: dict[Stream, list[Gap]]) -> None:
        """One slot can have more losses than fit in a transaction."""
        table = self._table

        async def commit_losses(losses: dict[Stream, list[Gap]], totals: dict[Stream, list[Gap]]) -> None:
            commit = (
                None if table.is_busy(slot) else table.commit_change(table.records[slot], {}, losses, totals=totals)
            )
            if commit is None or await commit is not Outcome.APPLIED:
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)

        for stream, entries in losses.items():
            gaps, totals = [gap for gap in entries if not gap.lost_ticks], [gap for gap in entries if gap.lost_ticks]
            while missing := table.losses.list_unindexed_losses(slot, stream, gaps)[:MAX_CHANGE_COUNT]:
                await commit_losses({stream: missing}, {})
            while missing := list_missing_totals(totals, table.losses.list_totals(slot, stream))[:MAX_CHANGE_COUNT]:
                await commit_losses({}, {stream: table.losses.list_totals(slot, stream) + missing})

    def list_conditions(self) -> list[Condition]:
        if not self._is_in_progress:
            return []
        cause, remedy = "etcd is being compared with storage after a cold start", "none; this takes a few seconds"
        if self._evidence:
            cause = f"etcd is older than the cluster ({self._evidence}), so it is being recovered from storage"
            if absent := [member.node.disk_name for member in self._list_absent_members(self._list_serving_nodes())]:
                remedy = f"restore the storage servers {format_names(absent)}, or `runctl declare-lost` them"
        return [Condition(key="store_recovery", health=Health.DEGRADED, cause=cause, remedy=remedy)]

    def _check_declaration(self, _: Connection, request: CheckDeclareLost) -> LossEstimate:
        nodes = [member.node for member in self._list_storage_members() if not member.is_serving_storage]
        if names := [node.name for node in nodes if request.server in (node.server.name, node.disk_name)]:
            return LossEstimate(names, sorted(self._membership.spec.slots_by_id))
        raise RefusedError(f"{request.server!r} is not one of the storage servers that the recovery of etcd waits for")


def _exclude_later_slots(record: CaptureRecord, slots: Iterable[SlotSpec]) -> Exclusion:
    """A window covers whole modules, which may have gained slots since `record` ended."""
    is_dump, modules = isinstance(record, DumpRecord), list_record_modules(record)
    covered = frozenset(slot.slot for slot in slots if is_dump or slot.module in modules)
    later_slots = covered.difference(*map(get_group_slots, record.slot_groups))
    return Exclusion(slots=later_slots, start_tick=record.start_tick, applies_to_dumps=is_dump)


def build_history_schedule(runs: list[RunRecord], dumps: list[DumpRecord], spec: ClusterSpec) -> Schedule:
    history = ControlRecord(
        runs={run.number: run for run in runs if run.stop_tick != MAX_TICK},
        dumps={dump.number: dump for dump in dumps},
    )
    exclusions = tuple(
        replace(exclusion, stop_tick=min(exclusion.stop_tick, record.capture_end_tick))
        for record in history.list_records()
        for exclusion in (*record.exclusions, _exclude_later_slots(record, spec.slots))
        if exclusion.slots
    )
    return derive_schedule(replace(history, exclusions=exclusions))
