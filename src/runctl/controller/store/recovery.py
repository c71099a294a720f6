"""Repairs a store that is older than the cluster, before any reconciler of the term acts on it.

Invariant: no number or epoch is used twice, and every stored tick ends up in a chain. The counters are raised first.
Every slot is then fenced on the storage nodes, so their inventories are final and no earlier owner can save more. The
RECOVERY key exists from the first write to the last, so a successor repeats a recovery that was interrupted.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from runctl.controller.batching import merge_transactions
from runctl.controller.context import SCHEDULE_RECEIVERS, ActiveContext
from runctl.controller.servers.membership import Member
from runctl.controller.store.chain_rebuilder import ChainRebuilder
from runctl.controller.store.witness import StoreWitness
from runctl.etcd.keys import (
    DIRECTIVES,
    SPEC,
    STATE_PREFIX,
    Table,
)
from runctl.etcd.process_tables import REPLICAS, RESTART
from runctl.etcd.shift_tables import CONFIGS, ConfigRecord
from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction
from runctl.model.control import ControlRecord
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import Epoch, NodeKind, SlotId, Stream
from runctl.model.run_memory import RecordT, merge_records
from runctl.model.segments import SegmentId
from runctl.protocol.base import ReplyT, Request
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.protocol.membership import GetRunMemory
from runctl.protocol.storage import Fence, FenceEntry, GetInventory, Inventory
from runctl.runs.change import ControlChange
from runctl.runs.restoration import settle_record, skip_used_numbers
from runctl.runs.tables import CONTROL, DUMPS, RUNS
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError, TransportError

logger = logging.getLogger(__name__)

# The evidence that the store is older.
RECOVERY = Table(STATE_PREFIX + "recovery", str)
# An owner may hold an epoch that no storage node has seen, so this many are skipped.
SKIPPED_EPOCH_COUNT = 1000
QUERY_TIMEOUT_S = 1.0
STORAGE_CALL_TIMEOUT_S = 10.0
# etcd can be slow while its members rejoin, and a repeated read would be no faster.
REGISTRY_READ_TIMEOUT_S = 10.0
# All daemons remember about the same run state, so only this many are asked for it.
MAX_MEMORY_SOURCE_COUNT = 32
# How long a rebuild waits for storage nodes that it could do without.
ABSENT_STORAGE_TIMEOUT_S = 3.0
RETRY_INTERVAL_S = 0.1


async def call_members(members: Iterable[Member], request: Request[ReplyT], timeout_s: float) -> dict[str, ReplyT]:
    """Return the replies by node name, without those of the nodes that fail."""
    replies: dict[str, ReplyT] = {}

    async def call_member(member: Member) -> None:
        if member.connection and member.is_reachable:
            with contextlib.suppress(TransportError):
                replies[member.node.name] = await member.connection.call(request, timeout_s)

    await asyncio.gather(*map(call_member, members))
    return dict(sorted(replies.items()))


async def find_unrecorded_epoch(context: ActiveContext, members: Iterable[Member]) -> str | None:
    """Name an epoch that one of `members` has seen and the store has not granted."""
    for node, inventory in (await call_members(members, GetInventory([]), QUERY_TIMEOUT_S)).items():
        for slot, epoch in inventory.epochs.items():
            stored_epoch = record.epoch if (record := context.slot_records.get(slot)) else 0
            if epoch > stored_epoch:
                return f"it has epoch {stored_epoch} of slot {slot}, but {node} has seen {epoch}"
    return None


class StoreRecovery:
    def __init__(self, context: ActiveContext, witness: StoreWitness) -> None:
        self._context = context
        self._witness = witness
        self._marker = context.mirror.get_view(RECOVERY)
        self._evidence: str | None = None

    async def recover_if_older(self, activate: Callable[[], None]) -> None:
        """Return at once after an ordinary failover. Otherwise `activate` makes the controller claim its term."""
        context = self._context
        self._evidence = self._marker.get() or self._witness.describe_regression()
        if self._evidence is None and self._witness.has_seen_active_controller:
            return
        context.condition_sources.append(self._list_conditions)
        context.router.add(CheckDeclareLost, self._check_declaration)
        activate()
        self._evidence = self._evidence or await find_unrecorded_epoch(context, self._list_storage_members())
        if evidence := self._evidence:
            logger.warning("recovering an older store: %s", evidence)
            await self._collect_run_memories()
            while not await self._restore_control(evidence):
                await asyncio.sleep(RETRY_INTERVAL_S)
            context.record_event("store_older", f"etcd is older than the cluster: {evidence}")
            deadline = asyncio.get_running_loop().time() + ABSENT_STORAGE_TIMEOUT_S
            while not await self._rebuild_chains(deadline):
                await asyncio.sleep(RETRY_INTERVAL_S)
            while self._marker.get():
                await context.commit(
                    Transaction({RECOVERY.prefix: self._marker.get_revision()}, deletes=[RECOVERY.prefix])
                )
            context.record_event(
                "store_recovered", "raised all numbers and epochs, and rebuilt the chains from storage"
            )
        context.condition_sources.remove(self._list_conditions)
        self._witness.has_seen_active_controller = True

    async def _collect_run_memories(self) -> None:
        """This controller may have been down, or its disk may have gone back together with etcd's."""
        members = [member for kind in SCHEDULE_RECEIVERS for member in self._context.membership.list_members(kind)]
        # An agent's memory survives its restart.
        members.sort(
            key=lambda item: (item.is_reachable, item.marks.schedule_version, item.node.kind is NodeKind.AGENT)
        )
        reports = await call_members(members[-MAX_MEMORY_SOURCE_COUNT:], GetRunMemory(), QUERY_TIMEOUT_S)
        self._witness.add_run_memories(report.memory for report in reports.values())

    async def _restore_control(self, evidence: str) -> bool:
        """Write the newest known spec, control record and registry entries, so that an open run or dump goes on."""
        context, seen = self._context, self._witness.state
        stored = context.control
        revisions = context.mirror.get_view(CONTROL).get_revision(), context.mirror.get_view(SPEC).get_revision()
        change = ControlChange(stored, context.spec, None, context.node.node.name)
        change.control = max(seen.control, stored, key=lambda control: control.schedule_version)
        if change.control.schedule_version < seen.marks.schedule_version:
            change.add_event(
                "run_records_lost",
                f"no daemon remembers the transitions after tick {change.control.last_tick}; their data is kept "
                "and archived, but check the state of each partition with `runctl status`",
            )
        skip_used_numbers(change, seen.marks)
        try:
            puts = await self._settle_records(
                RUNS, merge_records(stored.runs, seen.runs.values()).values(), change.control
            )
            puts |= await self._settle_records(
                DUMPS, merge_records(stored.dumps, seen.dumps.values()).values(), change.control
            )
        except StoreUnavailableError as error:
            logger.warning("cannot read the registry of the older store: %s", error)
            return False
        if self._marker.get() is None:
            # A node that the older store declares lost may have been readmitted since.
            puts[DIRECTIVES.prefix] = DIRECTIVES.encode(replace(context.directives, lost_nodes=()))
        puts |= self._build_spec_puts()
        puts[RECOVERY.prefix] = RECOVERY.encode(evidence)
        # Declared processes are placed again, with epochs that derive from this term.
        deletes = [RESTART.prefix, *context.mirror.get_view(REPLICAS).values]
        transaction = merge_transactions([change.build_transaction(*revisions), Transaction({}, puts, deletes)])
        outcome = (await context.commit(transaction)).outcome
        logger.info("the commit that restores the control record has outcome=%s", outcome.name)
        return outcome is Outcome.APPLIED

    def _build_spec_puts(self) -> dict[str, bytes]:
        """Agents ignore a generation below theirs, so a spec that may be outdated gets a new one."""
        spec, seen_generation = self._context.spec, self._witness.state.marks.spec_generation
        stored = self._context.mirror.get_view(SPEC).get()
        if (stored.generation if stored else 0) >= seen_generation:
            return {}
        if spec.generation < seen_generation:
            spec = replace(spec, generation=seen_generation + 1)
        changes = ["recovered without its file; apply the file again"]
        record = ConfigRecord(
            generation=spec.generation, time=time.time(), operator=self._context.node.node.name, changes=changes
        )
        return {SPEC.prefix: SPEC.encode(spec), CONFIGS.build_key(spec.generation): CONFIGS.encode(record)}

    async def _settle_records(
        self, table: Table[RecordT], records: Iterable[RecordT], control: ControlRecord
    ) -> dict[str, bytes]:
        """Return the puts for those of `records` that have left `control` but are not final in the registry."""
        unsettled = {(type(record), record.number) for record in control.list_records()}
        ended = {table.build_key(item.number): item for item in records if (type(item), item.number) not in unsettled}
        # A run whose stop nobody remembers must not claim ticks that may never have been captured.
        end_tick = self._context.control.last_tick
        return {
            key: table.encode(settle_record(ended[key], end_tick))
            for key, value, _ in (await self._context.store.get_keys(list(ended), REGISTRY_READ_TIMEOUT_S)).entries
            if value is None or not table.decode(value).is_settled
        }

    def _list_storage_members(self) -> list[Member]:
        return self._context.membership.list_members(NodeKind.STORAGE)

    def _list_serving_nodes(self) -> list[str]:
        return [member.node.name for member in self._list_storage_members() if member.is_serving_storage]

    def _list_absent_members(self, present_nodes: Iterable[str]) -> list[Member]:
        excused = {*present_nodes, *self._context.directives.lost_nodes}
        return [member for member in self._list_storage_members() if member.node.name not in excused]

    def _hold_every_segment(self, nodes: Iterable[str]) -> bool:
        """A segment's replicas are in distinct racks, so one is present if fewer racks than that have absent nodes."""
        absent_racks = {member.node.server.rack for member in self._list_absent_members(nodes)}
        return bool(nodes) and len(absent_racks) < self._context.spec.replica_count

    async def _rebuild_chains(self, deadline: float) -> bool:
        context, members, serving_nodes = self._context, self._list_storage_members(), self._list_serving_nodes()
        is_early = asyncio.get_running_loop().time() < deadline
        # Owners capture until they are fenced, so the fence is sent only when the rebuild can be expected to finish.
        if not self._hold_every_segment(serving_nodes) or (is_early and self._list_absent_members(serving_nodes)):
            return False
        epochs = {slot: Epoch(SKIPPED_EPOCH_COUNT) for slot in context.spec.slots_by_id}
        reports = await call_members(members, GetInventory([]), STORAGE_CALL_TIMEOUT_S)
        stored_epochs = {slot: record.epoch for slot, record in context.slot_records.items()}
        for known_epochs in (stored_epochs, *(report.epochs for report in reports.values())):
            for slot, epoch in known_epochs.items():
                epochs[slot] = Epoch(max(epochs.get(slot, 0), epoch + SKIPPED_EPOCH_COUNT))
        fence = Fence([FenceEntry(SegmentId(slot, Stream.RAW, epoch, 0), epoch) for slot, epoch in epochs.items()])
        fenced = await call_members(
            (item for item in members if item.node.name in reports), fence, STORAGE_CALL_TIMEOUT_S
        )
        members = [member for member in members if member.node.name in fenced]
        inventories = await call_members(members, GetInventory(), STORAGE_CALL_TIMEOUT_S)
        return self._hold_every_segment(inventories) and await self._commit_chains(epochs, inventories)

    async def _commit_chains(self, epochs: Mapping[SlotId, Epoch], inventories: Mapping[str, Inventory]) -> bool:
        rebuilder = ChainRebuilder(self._context, inventories, self._witness.state)
        commits = []
        for slot, epoch in sorted(epochs.items()):
            commits.append(self._context.batches.submit(rebuilder.build_transaction(slot, epoch)))
            await asyncio.sleep(0)
        return all(outcome is Outcome.APPLIED for outcome in await asyncio.gather(*commits))

    def _list_conditions(self) -> list[Condition]:
        cause, remedy = "etcd is being compared with storage after a cold start", "none; this takes a few seconds"
        if self._evidence:
            cause = f"etcd is older than the cluster ({self._evidence}), so its chains are being rebuilt from storage"
            if absent := [member.node.server.name for member in self._list_absent_members(self._list_serving_nodes())]:
                remedy = f"restore the storage servers {format_names(absent)}, or `runctl declare-lost` them"
        return [Condition(key="store_recovery", health=Health.DEGRADED, cause=cause, remedy=remedy)]

    def _check_declaration(self, _: Connection, request: CheckDeclareLost) -> LossEstimate:
        for member in self._list_storage_members():
            if member.node.server.name == request.server and not member.is_serving_storage:
                return LossEstimate(member.node.name, sorted(self._context.spec.slots_by_id))
        raise RefusedError(f"{request.server!r} is not one of the storage servers that the recovery of etcd waits for")
