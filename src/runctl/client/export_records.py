"""Assembles listed trigger records from their slots' `triggered` logs, and writes them as one HDF5 file."""

import contextlib
import hashlib
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from runctl.api.schemas.data import ReadPlan
from runctl.api.schemas.trigger_records import RecordExportReport, RecordFilter, TriggerRecordInfo
from runctl.archive.disk import sync_and_evict
from runctl.client.export import build_slots_label, publish_files
from runctl.client.export_fetchers import BulkClient
from runctl.client.settings import ClientSettings
from runctl.model.blocks import LogRange
from runctl.model.checksums import compute_crc32c
from runctl.model.decisions import Decision
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.record_states import RecordState
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, ceil_to_grid
from runctl.records.assembly import Record, RecordAssembler
from runctl.records.batches import MAX_BATCH_TICKS, BatchSizer
from runctl.records.record_file import RecordFileWriter

_READER_COUNT = 4

_Batch = list[tuple[int | None, Record]]


class RecordExport:
    def __init__(
        self,
        settings: ClientSettings,
        plan: ReadPlan,
        on_progress: Callable[[float, int], None] | None,
        expected_count: int,
    ) -> None:
        """`plan` has the run's record and the slots to export."""
        assert plan.number and plan.grid_ticks
        self._settings = settings
        self._plan = plan
        self._run_number, self._grid_ticks = plan.number, plan.grid_ticks
        self._on_progress = on_progress
        self._expected_count = expected_count
        self._slots = frozenset(log.slot for log in plan.logs)
        self._decision_run_number: int = plan.record.get("original_number") or plan.number
        self._assembler = RecordAssembler(
            plan.grid_ticks, self._decision_run_number, keeps_payloads=True, slots=self._slots
        )
        self._start_tick, self._stop_tick = MAX_TICK, MIN_TICK

    def write_file(self, rows: Iterator[TriggerRecordInfo], path: Path, is_final: bool) -> RecordExportReport:
        """Each batch is written while the next is read. h5py would lose an interrupt, so it has a thread of its own."""
        report = RecordExportReport(files=[str(path.absolute())], is_final=is_final)
        with publish_files(path.parent, [path]) as (temporary_path,), ThreadPoolExecutor(1) as writer_thread:
            writer = writer_thread.submit(RecordFileWriter, temporary_path).result()
            try:
                written: Future[None] | None = None
                for batch in self._iterate_batches(rows):
                    if written:
                        written.result()
                    written = writer_thread.submit(self._write_batch, writer, temporary_path, batch, report)
                if written:
                    written.result()
                writer_thread.submit(writer.set_attributes, self._build_attributes()).result()
            finally:
                writer_thread.submit(writer.close).result()
            sync_and_evict(temporary_path)
        return report

    def _iterate_batches(self, rows: Iterator[TriggerRecordInfo]) -> Iterator[_Batch]:
        assembler, sizer, endpoints = self._assembler, BatchSizer(), self._settings.endpoints
        with contextlib.ExitStack() as stack:
            # They prefer different API servers, each of which is limited by one core.
            clients = [
                stack.enter_context(
                    BulkClient(replace(self._settings, endpoints=endpoints[index:] + endpoints[:index]))
                )
                for index in range(min(len(endpoints), _READER_COUNT))
            ]
            executor = stack.enter_context(ThreadPoolExecutor(_READER_COUNT))
            for batch_rows in _group_rows(rows, sizer):
                assembler.discard_records(batch_rows[0].tick)
                assembler.forget_pending_ranges()
                numbered = [(row.number, decision) for row in batch_rows if (decision := self._add_decision(row))]
                byte_count = 0
                while ranges := assembler.list_unread_cut_ranges(decision for _, decision in numbered):
                    byte_count += self._read_ranges(executor, clients, ranges)
                batch = [(number, assembler.build_record(decision)) for number, decision in numbered]
                fragments = [part for _, record in batch for parts in record.fragments.values() for part in parts]
                sizer.observe_batch(
                    len(batch_rows), len(fragments), max(byte_count, sum(len(part.payload) for part in fragments))
                )
                yield batch

    def _add_decision(self, row: TriggerRecordInfo) -> Decision | None:
        """Return None if the record has none of the exported slots."""
        window = row.tick - row.start_tick, row.end_tick - row.tick
        lifetime_ticks = self._plan.record["trigger_tail_ticks"]
        decision = Decision(row.id, row.type, row.tick, *window, lifetime_ticks, row.slots, self._decision_run_number)
        if self._slots.isdisjoint(decision.slot_ids):
            return None
        self._assembler.add_decision(decision, row.recorded_tick)
        self._start_tick, self._stop_tick = min(self._start_tick, row.start_tick), max(self._stop_tick, row.end_tick)
        return decision

    def _read_ranges(self, executor: Executor, clients: Sequence[BulkClient], ranges: list[LogRange]) -> int:
        """Return the bytes that were read."""
        futures = [
            executor.submit(clients[index % len(clients)].read_cuts, self._run_number, slots, *ticks)
            for index, (slots, ticks) in enumerate(_divide_ranges(ranges, self._grid_ticks))
        ]
        byte_count = 0
        for future in futures:
            for block in future.result():
                self._assembler.add_block(block)
                byte_count += block.size_bytes
        return byte_count

    def _write_batch(self, writer: RecordFileWriter, path: Path, batch: _Batch, report: RecordExportReport) -> None:
        writer.append_records(batch)
        # Writeback overlaps the transfer, instead of stalling the disk at the end.
        sync_and_evict(path)
        for _, record in batch:
            report.record_count += 1
            report.incomplete_count += record.state is RecordState.INCOMPLETE
            report.pending_count += record.state is RecordState.PENDING
        fragments = [part for _, record in batch for parts in record.fragments.values() for part in parts]
        report.payload_bytes += sum(len(part.payload) for part in fragments)
        report.corrupt_fragment_count += sum(compute_crc32c(part.payload) != part.crc32c for part in fragments)
        if self._on_progress:
            self._on_progress(
                report.record_count / max(1, report.record_count, self._expected_count), report.payload_bytes
            )

    def _build_attributes(self) -> dict[str, object]:
        start_tick, stop_tick = (self._start_tick, self._stop_tick) if self._stop_tick else (self._plan.start_tick,) * 2
        return {
            "start_tick": start_tick,
            "stop_tick": stop_tick,
            "run_number": self._run_number,
            "run": json.dumps(self._plan.record),
            "slots": format_slots(self._slots),
        }


def _group_rows(rows: Iterator[TriggerRecordInfo], sizer: BatchSizer) -> Iterator[list[TriggerRecordInfo]]:
    batch: list[TriggerRecordInfo] = []
    for row in rows:
        if batch and (len(batch) >= sizer.record_count or row.tick >= batch[0].tick + MAX_BATCH_TICKS):
            yield batch
            batch = []
        batch.append(row)
    if batch:
        yield batch


def _divide_ranges(ranges: list[LogRange], grid_ticks: int) -> Iterator[tuple[list[SlotId], TickRange]]:
    """Yield one request for each reader. A few slots are divided by tick, and many by slot."""
    slots_by_ticks: defaultdict[TickRange, list[SlotId]] = defaultdict(list)
    for slot, _, start_tick, end_tick in ranges:
        slots_by_ticks[start_tick, end_tick].append(slot)
    for (start_tick, end_tick), slots in slots_by_ticks.items():
        slot_count = math.ceil(len(slots) / _READER_COUNT)
        step_ticks = ceil_to_grid(math.ceil((end_tick - start_tick) / max(1, _READER_COUNT // len(slots))), grid_ticks)
        for index in range(0, len(slots), slot_count):
            for tick in range(start_tick, end_tick, step_ticks):
                yield slots[index : index + slot_count], (Tick(tick), Tick(min(end_tick, tick + step_ticks)))


def build_record_file_name(plan: ReadPlan, selection: RecordFilter, has_slot_filter: bool, is_decided: bool) -> str:
    """The name shows every way in which the file is less than all records of the run."""
    numbers = f"{selection.first_number or 1}-{selection.last_number or 'last'}" if selection.needs_number else ""
    parts = [f"run{plan.number:06d}", f"triggers{numbers}"]
    if has_slot_filter:
        parts.append(build_slots_label(log.slot for log in plan.logs))
    if (selection.start_tick, selection.end_tick) != (MIN_TICK, MAX_TICK):
        end = "end" if selection.end_tick == MAX_TICK else selection.end_tick
        parts.append(f"ticks{max(plan.start_tick, selection.start_tick)}-{end}")
    if (filters := (selection.id, selection.type, selection.state)) != (None, None, None):
        parts.append(f"filter{hashlib.sha256(json.dumps(filters).encode()).hexdigest()[:8]}")
    return "_".join(parts if is_decided else [*parts, "pending"]) + ".hdf5"
