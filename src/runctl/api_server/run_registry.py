"""Reading runs and dumps, and what is needed to account for their ticks."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Generic

from runctl.api.errors import NotFoundError
from runctl.api_server.context import ApiContext
from runctl.api_server.control_commands import fetch_present_tick, get_mirrored_control
from runctl.api_server.loss_cache import LossCache
from runctl.api_server.slot_statuses import read_slot_records
from runctl.api_server.store_guard import StoreGuard
from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.keys import ARCHIVE_LOSSES, TERM, TRIMS, Table, parse_log_key
from runctl.etcd.store import LIST_TIMEOUT_S, Entry, Store
from runctl.model.archive import ArchiveLoss, ArchiveRebuild
from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord, ControlRecord, DumpRecord, RunRecord
from runctl.model.gaps import Gap, GapReason, LogGap, merge_gaps
from runctl.model.identifiers import Stream
from runctl.model.leases import LogState
from runctl.model.run_state_cache import RecordT
from runctl.model.slot_ranges import SlotRanges, expand_slots
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, MIN_TICK
from runctl.protocol.runs import GetLogProgress, LogProgress
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.coverage import get_group_slots
from runctl.runs.tables import CONTROL, DUMPS, REBUILD, REGISTRY_VERSION, RUNS

PROGRESS_TIMEOUT_S = 1.5
# Decoding a page blocks the event loop for about 20 ms.
PAGE_RECORD_COUNT = 1000


class RecordCache(Generic[RecordT]):
    """Settled records change only together with REGISTRY_VERSION, so each is read from etcd once per version."""

    def __init__(self, store: Store, table: Table[RecordT]) -> None:
        self._store = store
        self._table: Table[RecordT] = table
        self._settled: dict[int, RecordT] = {}
        # Every record with a lower number is in `_settled` or in `_unsettled_numbers`.
        self._first_unread_number = 1
        self._unsettled_numbers: set[int] = set()
        self._lock = asyncio.Lock()

    async def list_records(self, unsettled: Sequence[RecordT], last_number: int) -> list[RecordT]:
        """Return all records as they were when the control record had `unsettled` and `last_number`."""
        # Requests share one reading of a long history, and a cancelled one leaves its pages to the next.
        async with self._lock:
            while self._first_unread_number <= last_number:
                keys = self._table.build_key(self._first_unread_number), self._table.build_key(last_number + 1)
                entries, _ = await self._store.get_range(*keys, limit=PAGE_RECORD_COUNT, timeout_s=LIST_TIMEOUT_S)
                numbers = self._add_entries(entries)
                self._first_unread_number = 1 + (numbers[-1] if len(entries) == PAGE_RECORD_COUNT else last_number)
            if ended_numbers := self._unsettled_numbers - {record.number for record in unsettled}:
                ended_keys = list(map(self._table.build_key, ended_numbers))
                self._add_entries((await self._store.get_keys(ended_keys, LIST_TIMEOUT_S)).entries)
            self._unsettled_numbers |= {record.number for record in unsettled if record.number not in self._settled}
        records = self._settled | {record.number: record for record in unsettled}
        return [records[number] for number in sorted(records) if number <= last_number]

    def _add_entries(self, entries: Iterable[Entry]) -> list[int]:
        """Return the numbers of their records."""
        records = [self._table.decode(value) for _, value, _ in entries if value]
        for record in records:
            if record.is_settled:
                self._settled[record.number] = record
                self._unsettled_numbers.discard(record.number)
            else:
                self._unsettled_numbers.add(record.number)
        return [record.number for record in records]


class RunRegistry:
    """A listing is linearizable at its read of the control record."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._registry_version: bytes | None = None
        self._clear_caches()
        # A store that goes back in time keeps its REGISTRY_VERSION until it is recovered, but it ends the term.
        context.mirror.get_view(TERM).listeners.append(lambda *_: self._clear_caches())

    def _clear_caches(self) -> None:
        self._runs = RecordCache(self._context.store, RUNS)
        self._dumps = RecordCache(self._context.store, DUMPS)

    async def _read_control(self) -> ControlRecord:
        control, version = (await self._context.store.get_keys([CONTROL.prefix, REGISTRY_VERSION.prefix])).entries
        if version.value != self._registry_version:
            self._registry_version = version.value
            self._clear_caches()
        return CONTROL.decode(control.value) if control.value else ControlRecord()

    async def list_runs(self) -> list[RunRecord]:
        # An older store lacks the latest runs, and an export would call their data `not_requested`.
        return await self._context.get_service(StoreGuard).read_verified(self._read_runs)

    async def list_dumps(self) -> list[DumpRecord]:
        return await self._context.get_service(StoreGuard).read_verified(self._read_dumps)

    async def _read_runs(self) -> list[RunRecord]:
        control = await self._read_control()
        return await self._runs.list_records(list(control.runs.values()), control.last_run_number)

    async def _read_dumps(self) -> list[DumpRecord]:
        control = await self._read_control()
        return await self._dumps.list_records(list(control.dumps.values()), control.last_dump_number)


async def read_control(context: ApiContext) -> ControlRecord:
    return (await context.read_record(CONTROL))[0] or ControlRecord()


async def read_numbered_record(context: ApiContext, table: Table[RecordT], number: int) -> RecordT:
    record, _ = await context.get_service(StoreGuard).read_verified(lambda: context.read_record(table, number))
    if record is None:
        noun = "run" if table.prefix == RUNS.prefix else "dump"
        raise NotFoundError(f"unknown {noun} {number}; see `runctl get {noun}s`")
    return record


async def read_snapshot(context: ApiContext, records: Sequence[CaptureRecord]) -> CaptureSnapshot:
    return await context.get_service(StoreGuard).read_verified(lambda: _read_snapshot(context, records))


async def _read_snapshot(context: ApiContext, records: Sequence[CaptureRecord]) -> CaptureSnapshot:
    rebuild, archive_rebuild = (await context.store.get_keys([REBUILD.prefix, ARCHIVE_REBUILD.prefix])).entries
    rebuild_tick = MAX_TICK if rebuild.value is None else REBUILD.decode(rebuild.value)
    undecided = [record for record in records if not record.is_settled or record.capture_end_tick > rebuild_tick]
    # The present comes first. Otherwise the ticks that one cell saves during the wait for another would be `pending`.
    if (present_tick := context.clock.get_present_tick()) is None:
        # After a rollback, the highest saved tick can precede a stopped run, whose ticks would count as future ones.
        present_tick = max(await fetch_present_tick(context) or MIN_TICK, get_mirrored_control(context).last_tick)
    progress = await _fetch_progress(context, undecided) if undecided else []
    loss_cache = context.get_service(LossCache)
    _, (archive_entries, _) = await asyncio.gather(
        loss_cache.refresh_losses(),
        context.store.get_range(ARCHIVE_LOSSES.prefix, ARCHIVE_LOSSES.prefix_end, timeout_s=LIST_TIMEOUT_S),
    )
    losses = loss_cache.list_losses(records)
    # These come last, so that ticks which were lost before they were archived keep their reason.
    losses += expand_archive_losses(ARCHIVE_LOSSES.decode(value) for _, value, _ in archive_entries if value)
    if archive_rebuild.value:
        losses += await _list_unexamined_gaps(context.store, ARCHIVE_REBUILD.decode(archive_rebuild.value))
    latest_records = await _read_unsettled_again(context.store, records)
    return CaptureSnapshot(losses, progress, present_tick, latest_records, rebuild_tick, bool(archive_rebuild.value))


async def _list_unexamined_gaps(store: Store, rebuild: ArchiveRebuild) -> list[LogGap]:
    """Trimmed ticks count as saved, but an older store has forgotten which of them were lost."""
    entries, _ = await store.get_range(TRIMS.prefix, TRIMS.prefix_end, timeout_s=LIST_TIMEOUT_S)
    trimmed_ticks = {parse_log_key(TRIMS, key): TRIMS.decode(value) for key, value, _ in entries if value}
    return [
        LogGap(slot, stream, Gap(start_tick, end_tick, GapReason.PENDING))
        for slot, stream, start_tick, end_tick in rebuild.list_unexamined_ranges(trimmed_ticks)
    ]


async def _fetch_progress(context: ApiContext, records: Sequence[CaptureRecord]) -> list[LogProgress]:
    """Ask only the cells of `records`, so that a cell without a controller delays no other partition's command."""
    client, request = context.controller.cells, GetLogProgress(min(record.start_tick for record in records))
    groups = {group for record in records for group in record.slot_groups}
    cells = {client.find_cell(slot) for group in groups for slot in get_group_slots(group)}
    replies = await client.call_available_cells(cells, request, PROGRESS_TIMEOUT_S)
    logs = [log for reply in replies.values() for log in reply.logs]
    if silent_cells := cells - replies.keys():
        slots = [slot for slot in context.spec.slots if client.find_cell(slot.slot) in silent_cells]
        logs += await _read_committed_progress(context, slots)
    return logs


async def _read_committed_progress(context: ApiContext, slots: Iterable[SlotSpec]) -> list[LogProgress]:
    """Without a controller, etcd still proves what is saved before each log's final tick."""
    records = (await read_slot_records(context)).values()
    states = {(record.slot, stream): state for record in records for stream, state in record.logs.items()}
    logs = []
    for slot in slots:
        for stream in slot.streams:
            state = states.get((slot.slot, stream), LogState())
            skipped = [Gap(*tick_range, GapReason.PENDING) for tick_range in state.skipped]
            logs.append(LogProgress(slot.slot, stream, state.final_tick, skipped, is_current=False))
    return logs


async def _read_unsettled_again(store: Store, records: Sequence[CaptureRecord]) -> list[CaptureRecord]:
    unsettled = [record for record in records if not record.is_settled]
    keys = [(RUNS if isinstance(record, RunRecord) else DUMPS).build_key(record.number) for record in unsettled]
    entries = (await store.get_keys(keys, LIST_TIMEOUT_S)).entries if keys else []
    return [(RUNS if key.startswith(RUNS.prefix) else DUMPS).decode(value) for key, value, _ in entries if value]


def expand_archive_losses(losses: Iterable[ArchiveLoss]) -> list[LogGap]:
    """Return the gaps of each log. Consecutive files are joined first, so the cost is not files times slots."""
    gaps_by_group: defaultdict[tuple[SlotRanges, Stream], list[Gap]] = defaultdict(list)
    for loss in losses:
        for file_range in loss.ranges:
            gaps_by_group[file_range.slot_ranges, loss.stream].append(
                Gap(file_range.start_tick, file_range.end_tick, loss.reason)
            )
    gaps_by_log: defaultdict[LogId, list[Gap]] = defaultdict(list)
    for (slot_ranges, stream), gaps in gaps_by_group.items():
        merged = merge_gaps(gaps)
        for slot in expand_slots(slot_ranges):
            gaps_by_log[slot, stream] += merged
    return [LogGap(*log, gap) for log, gaps in gaps_by_log.items() for gap in merge_gaps(gaps)]
