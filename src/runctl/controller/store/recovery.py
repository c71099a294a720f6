"""Repairs a store that is older than the cluster, before any reconciler of the term acts on it.

Invariant: no number or epoch is used twice, and every stored tick ends up in a log. The counters are raised first. Each
slot then gets one retired lease on all storage nodes, and the log reconciler rebuilds its logs as after any failover.
The RECOVERY key exists from the first write to the last, so a successor repeats a recovery that was interrupted.
"""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.batching import merge_transactions
from runctl.controller.publisher import SCHEDULE_RECEIVERS
from runctl.controller.servers.membership import Member, Membership
from runctl.controller.slots.table import SlotTable
from runctl.controller.store.rollback_detector import RollbackDetector
from runctl.controller.term_store import TermStore
from runctl.etcd.keys import DIRECTIVES, LOSSES, SPEC, STATE_PREFIX, Table, parse_log_key
from runctl.etcd.process_tables import REPLICAS, RESTART
from runctl.etcd.shift_tables import CONFIGS, ConfigRecord
from runctl.etcd.store import (
    ABSENT_REVISION,
    LIST_TIMEOUT_S,
    STORE_RETRY_INTERVAL_S,
    Outcome,
    StoreUnavailableError,
    Transaction,
)
from runctl.log.commit import MAX_CHANGE_COUNT
from runctl.model.control import ControlRecord
from runctl.model.formatting import format_tick
from runctl.model.gaps import Gap
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import Epoch, NodeKind, SlotId, Stream
from runctl.model.leases import LogState, build_recovered_record
from runctl.model.run_state_cache import RecordT, merge_records
from runctl.node.signals import Signal
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.protocol.membership import GetRunStateCache
from runctl.protocol.storage import GetInventory
from runctl.runs.change import ControlChange
from runctl.runs.restoration import compute_rebuild_tick, settle_record, skip_used_numbers
from runctl.runs.tables import CONTROL, DUMPS, REBUILD, RUNS
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError

logger = logging.getLogger(__name__)

# The evidence that the store is older.
RECOVERY = Table(STATE_PREFIX + "recovery", str)
# A controller that is down may have seen later versions of a slot's record, so this many are skipped.
SKIPPED_VERSION_COUNT = 2**20
QUERY_TIMEOUT_S = 1.0
# All daemons remember about the same run state, so only this many are asked for it.
MAX_CACHE_SOURCE_COUNT = 32
# How long the recovery waits for the epochs of storage nodes that it could do without.
ABSENT_STORAGE_TIMEOUT_S = 3.0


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
class StoreRecovery:
    _store: TermStore
    _membership: Membership
    _table: SlotTable
    _router: Router
    _detector: RollbackDetector

    def __post_init__(self) -> None:
        self._marker = self._store.mirror.get_view(RECOVERY)
        self._evidence: str | None = None
        self._is_in_progress = False
        self._returned_members: dict[str, Member] = {}
        self._node_returned = Signal()
        self._membership.change_listeners.append(self._observe_member)

    async def recover_if_rolled_back(self, activate: Callable[[], None]) -> None:
        """Return at once after an ordinary failover. Otherwise `activate` makes the controller claim its term."""
        self._evidence = self._marker.get() or await self._detector.confirm_regression()
        if self._evidence is None and self._detector.has_seen_active_controller:
            return
        self._is_in_progress = True
        self._router.add(CheckDeclareLost, self._check_declaration)
        activate()
        self._evidence = self._evidence or await self._find_unrecorded_epoch(self._list_storage_members())
        if evidence := self._evidence:
            logger.warning("recovering an older store: %s", evidence)
            await self._collect_run_state_caches()
            while not await self._restore_control(evidence):
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
            self._store.record_event("store_older", f"etcd is older than the cluster: {evidence}")
            deadline = asyncio.get_running_loop().time() + ABSENT_STORAGE_TIMEOUT_S
            while not await self._retire_leases(deadline):
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
            await self._restore_losses()
            while self._marker.get():
                await self._store.commit(
                    Transaction({RECOVERY.prefix: self._marker.get_revision()}, deletes=[RECOVERY.prefix])
                )
            self._store.record_event(
                "store_recovered", "raised all numbers and epochs; the logs are rebuilt from storage"
            )
        self._is_in_progress = False
        self._detector.has_seen_active_controller = True

    async def run(self) -> None:
        """End the term if a storage node that returns shows that the store is older. The next term recovers it."""
        while True:
            await self._node_returned.wait()
            members, self._returned_members = self._returned_members.values(), {}
            if evidence := await self._find_unrecorded_epoch(members):
                puts = {RECOVERY.prefix: RECOVERY.encode(evidence)}
                await self._store.commit(Transaction({RECOVERY.prefix: ABSENT_REVISION}, puts))
                self._store.is_rolled_back = True

    def _observe_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.STORAGE and member.is_reachable:
            self._returned_members[member.node.name] = member
            self._node_returned.notify()

    async def _find_unrecorded_epoch(self, members: Iterable[Member]) -> str | None:
        """Name an epoch that one of `members` has seen and the store has not granted."""
        for node, inventory in (await call_members(members, GetInventory([]))).items():
            for slot, epoch in inventory.epochs.items():
                if epoch > (stored_epoch := self._table.get_record(slot).last_epoch):
                    return f"it has epoch {stored_epoch} of slot {slot}, but {node} has seen {epoch}"
        return None

    async def _collect_run_state_caches(self) -> None:
        """This controller may have been down, or its disk may have gone back together with etcd's."""
        members = [member for kind in SCHEDULE_RECEIVERS for member in self._membership.list_members(kind)]
        # An agent's cache survives its restart.
        members.sort(
            key=lambda member: (member.is_reachable, member.marks.schedule_version, member.node.kind is NodeKind.AGENT)
        )
        reports = await call_members(members[-MAX_CACHE_SOURCE_COUNT:], GetRunStateCache())
        self._detector.add_run_state_caches(report.cache for report in reports.values())

    async def _restore_control(self, evidence: str) -> bool:
        """Write the newest known spec, control record and registry entries, so that an open run or dump goes on."""
        mirror, seen = self._store.mirror, self._detector.state
        stored = self._store.control
        revisions = mirror.get_view(CONTROL).get_revision(), mirror.get_view(SPEC).get_revision()
        change = ControlChange(stored, self._membership.spec, None, self._store.controller_name)
        change.control = max(seen.control, stored, key=lambda control: control.schedule_version)
        if change.control.schedule_version < seen.marks.schedule_version:
            change.add_event(
                "run_records_lost",
                "no daemon remembers the transitions after "
                f"{format_tick(change.control.last_tick, change.spec.utc_offset_s)}; their data is kept "
                "and archived, but check the state of each partition with `runctl status`",
            )
        skip_used_numbers(change, seen.marks)
        try:
            puts = await self._settle_records(RUNS, merge_records(stored.runs, seen.runs.values()), change.control)
            puts |= await self._settle_records(DUMPS, merge_records(stored.dumps, seen.dumps.values()), change.control)
        except StoreUnavailableError as error:
            logger.warning("cannot read the registry of the older store: %s", error)
            return False
        if self._marker.get() is None:
            # A node that the older store declares lost may have been readmitted since.
            puts[DIRECTIVES.prefix] = DIRECTIVES.encode(replace(self._store.directives, lost_nodes=()))
        puts |= self._build_spec_puts()
        puts[RECOVERY.prefix] = RECOVERY.encode(evidence)
        puts[REBUILD.prefix] = REBUILD.encode(compute_rebuild_tick(stored, mirror.get_view(REBUILD).get()))
        # Declared processes are placed again, with epochs that derive from this term.
        deletes = [RESTART.prefix, *self._store.mirror.get_view(REPLICAS).values]
        transaction = merge_transactions([change.build_transaction(*revisions), Transaction({}, puts, deletes)])
        outcome = (await self._store.commit(transaction)).outcome
        logger.info("the commit that restores the control record has outcome=%s", outcome.name)
        return outcome is Outcome.APPLIED

    def _build_spec_puts(self) -> dict[str, bytes]:
        """Agents ignore a generation below theirs, so a spec that may be outdated gets a new one."""
        spec = self._membership.spec
        # A cluster with anything to recover has had a spec, even if only storage's epochs are left to show it. No
        # lease is granted while the store has none.
        seen_generation = max(1, self._detector.state.marks.spec_generation)
        stored = self._store.mirror.get_view(SPEC).get()
        if (stored.generation if stored else 0) >= seen_generation:
            return {}
        if spec.generation < seen_generation:
            spec = replace(spec, generation=seen_generation + 1)
        changes = ["recovered without its file; apply the file again"]
        record = ConfigRecord(
            generation=spec.generation, time=time.time(), operator=self._store.controller_name, changes=changes
        )
        return {SPEC.prefix: SPEC.encode(spec), CONFIGS.build_key(spec.generation): CONFIGS.encode(record)}

    async def _settle_records(
        self, table: Table[RecordT], records: dict[int, RecordT], control: ControlRecord
    ) -> dict[str, bytes]:
        """Return the puts for those of `records` that have left `control` but are not final in the registry."""
        unsettled = {(type(record), record.number) for record in control.list_records()}
        ended = {
            table.build_key(record.number): record
            for record in records.values()
            if (type(record), record.number) not in unsettled
        }
        # A run whose stop nobody remembers must not claim ticks that may never have been captured.
        end_tick = self._store.control.last_tick
        return {
            key: table.encode(settle_record(ended[key], end_tick))
            for key, value, _ in (await self._store.etcd.get_keys(list(ended), LIST_TIMEOUT_S)).entries
            if value is None or not table.decode(value).is_settled
        }

    def _list_storage_members(self) -> list[Member]:
        return self._membership.list_members(NodeKind.STORAGE)

    def _list_serving_nodes(self) -> list[str]:
        return [member.node.name for member in self._list_storage_members() if member.is_serving_storage]

    def _list_absent_members(self, present_nodes: Iterable[str]) -> list[Member]:
        excluded_nodes = {*present_nodes, *self._store.directives.lost_nodes}
        return [member for member in self._list_storage_members() if member.node.name not in excluded_nodes]

    def _intersects_every_copyset(self, nodes: Iterable[str]) -> bool:
        """A copyset's nodes are in distinct racks, so one is present if fewer racks than that have absent nodes."""
        absent_racks = {member.node.server.rack for member in self._list_absent_members(nodes)}
        return bool(nodes) and len(absent_racks) < self._membership.spec.replica_count

    async def _retire_leases(self, deadline: float) -> bool:
        """Writers save under their old leases until this has succeeded and the reconcilers start."""
        spec, slots, seen = self._membership.spec, self._table, self._detector.state
        if asyncio.get_running_loop().time() < deadline and self._list_absent_members(self._list_serving_nodes()):
            return False
        inventories = await call_members(self._list_storage_members(), GetInventory([]))
        epochs = dict.fromkeys(spec.slots_by_id, Epoch(0))
        epochs |= {slot: record.last_epoch for slot, record in slots.records.items()}
        for inventory in inventories.values():
            epochs |= {slot: max(epoch, epochs.get(slot, epoch)) for slot, epoch in inventory.epochs.items()}
        if not self._intersects_every_copyset(inventories) or any(map(slots.is_busy, epochs)):
            return False
        version_deficit = seen.marks.slot_version - sum(record.version for record in slots.records.values())
        commits = []
        for slot, epoch in sorted(epochs.items()):
            record = slots.get_record(slot)
            version = record.version + version_deficit // len(epochs) + SKIPPED_VERSION_COUNT
            streams = spec.slots_by_id[slot].streams if slot in spec.slots_by_id else tuple(Stream)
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
        for key, loss in self._detector.state.losses.items():
            slot, stream = parse_log_key(LOSSES, key)
            losses[slot].setdefault(stream, []).append(loss)
        slots = sorted(losses.keys() & self._table.records.keys())
        await asyncio.gather(*(self._restore_slot_losses(slot, losses[slot]) for slot in slots))

    async def _restore_slot_losses(self, slot: SlotId, losses: dict[Stream, list[Gap]]) -> None:
        """One slot can have more losses than fit in a transaction."""
        table = self._table
        for stream, gaps in losses.items():
            while missing := table.losses.list_unindexed_losses(slot, stream, gaps)[:MAX_CHANGE_COUNT]:
                commit = (
                    None if table.is_busy(slot) else table.commit_change(table.records[slot], {}, {stream: missing})
                )
                if commit is None or await commit is not Outcome.APPLIED:
                    await asyncio.sleep(STORE_RETRY_INTERVAL_S)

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
