"""Lists a run's trigger records. It reads only the segments that can hold a selected record."""

import asyncio
import contextlib
from collections import defaultdict

from runctl.api.errors import CommandRefusedError, UnavailableError
from runctl.api.schemas.trigger_records import MissingRange, RecordQuery, TriggerRecordInfo, TriggerRecordPage
from runctl.api_server.trigger_index import RunIndex
from runctl.api_server.trigger_reads import list_run_logs
from runctl.archive.source import ReleasedRangeError
from runctl.log.reader import UnreadableRangeError
from runctl.model.gaps import Gap
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId
from runctl.model.record_states import RecordState
from runctl.model.ticks import MAX_TICK, Tick, TickSet
from runctl.records.assembly import Record
from runctl.records.segments import (
    Segment,
    count_numbered_records,
    find_final_prefix,
    find_segment_index,
    get_segment_ticks,
    list_first_numbers,
)

INDEX_TIMEOUT_S = 30.0
# A page that has taken this long ends with its current segment.
MAX_PAGE_DURATION_S = 2.0


async def read_record_page(index: RunIndex, query: RecordQuery) -> TriggerRecordPage:
    await index.refresh_segments(INDEX_TIMEOUT_S)
    unmatched = TickSet()
    if query.id is not None:
        unmatched = await index.create_reader().find_unmatched_ticks(query.id, query.start_tick, query.end_tick)
    run, segments, loop = index.run, index.segments, asyncio.get_running_loop()
    first_numbers, deadline = list_first_numbers(segments), loop.time() + MAX_PAGE_DURATION_S
    final_tick, final_count = find_final_prefix(run.start_tick, segments)
    page = TriggerRecordPage(
        records=[],
        next_tick=None,
        record_count=sum(segment.summary.record_count for segment in segments if segment),
        incomplete_count=sum(segment.summary.incomplete_count for segment in segments if segment),
        numbered_count=count_numbered_records(segments),
        final_tick=final_tick,
        final_count=final_count,
        present_tick=index.get_present_tick() if run.stop_tick == MAX_TICK else None,
        is_final=index.is_final,
    )
    has_read = False
    for position in range(find_segment_index(run.start_tick, query.start_tick), len(segments)):
        start_tick, end_tick = get_segment_ticks(run.start_tick, position)
        first_number = first_numbers[position] if position < len(first_numbers) else None
        if start_tick >= query.end_tick:
            break
        segment, is_unmatched = (
            segments[position],
            not unmatched.list_missing_ranges(max(start_tick, query.start_tick), min(end_tick, query.end_tick)),
        )
        if not _may_have_selected_record(segment, first_number, query, is_unmatched):
            continue
        # A segment that two pages share is read twice.
        is_full = page.records and segment and len(page.records) + segment.summary.record_count > query.limit
        if is_full or (has_read and loop.time() > deadline):
            page.next_tick = start_tick
            break
        try:
            has_read, rows = True, await _list_segment(index, position, segment, first_number, query)
        except ReleasedRangeError as error:
            raise CommandRefusedError(
                f"{error}; use the off-site copies, or select the trigger records from tick {end_tick} on"
            ) from error
        except UnreadableRangeError as error:
            raise UnavailableError(f"{error}; check `runctl get storage`, and try again") from error
        for row in rows:
            if len(page.records) >= query.limit and row.tick > page.records[-1].tick:
                page.next_tick = row.tick
                return page
            page.records.append(row)
    return page


def _may_have_selected_record(
    segment: Segment | None, first_number: int | None, query: RecordQuery, is_unmatched: bool
) -> bool:
    if first_number is not None and query.last_number is not None and first_number > query.last_number:
        return False
    if segment is None:
        return True
    summary = segment.summary
    if query.needs_number and (
        first_number is None or first_number + summary.record_count <= (query.first_number or 1)
    ):
        return False
    if not (segment.is_final and summary.is_recorded):
        return True
    counts = {
        RecordState.COMPLETE: summary.record_count - summary.incomplete_count,
        RecordState.INCOMPLETE: summary.incomplete_count,
    }
    return bool(counts.get(query.state) if query.state else summary.record_count) and not is_unmatched


async def _list_segment(
    index: RunIndex, position: int, segment: Segment | None, first_number: int | None, query: RecordQuery
) -> list[TriggerRecordInfo]:
    reader, logs = index.create_reader(), list_run_logs(index.run)
    ticks = get_segment_ticks(index.run.start_tick, position)
    summary = segment.summary if segment and segment.is_final else None
    # The assembler of a segment that is not final has read nearly everything already.
    async with contextlib.nullcontext() if summary else index.lock:
        assembler = (None if summary else index.assemblers.get(position)) or reader.create_assembler()
        await reader.feed_assembler(
            assembler, lambda: assembler.list_unread_decision_ranges(logs, ticks, searches_cuts=False)
        )
        has_all = summary and summary.is_recorded and len(assembler.list_decisions(ticks)) == summary.record_count
        if not has_all:
            await reader.feed_assembler(assembler, lambda: assembler.list_unread_decision_ranges(logs, ticks))
            is_short = segment and len(assembler.list_decisions(ticks)) < segment.summary.record_count
            if is_short and assembler.find_final_tick(logs, ticks) < ticks[1]:
                raise UnavailableError(
                    f"some saved decisions of run {index.run.number} from tick {ticks[0]} on cannot be located now; "
                    "check `runctl get storage`, and try again"
                )
        is_intact = has_all and summary and not summary.incomplete_count
        decisions = assembler.list_decisions(ticks)
        numbered_count = _count_numbered(segment, len(decisions)) if first_number else 0
        numbers = [
            first_number + offset if first_number and offset < numbered_count else None
            for offset in range(len(decisions))
        ]
        selected = [
            (number, decision)
            for number, decision in zip(numbers, decisions, strict=True)
            if query.start_tick <= decision.tick < query.end_tick
            and query.id in (None, decision.id)
            and query.type in (None, decision.type)
            and (
                not query.needs_number
                or (number and (query.first_number or 1) <= number <= (query.last_number or number))
            )
        ]
        if not is_intact:
            await reader.feed_assembler(
                assembler, lambda: assembler.list_unread_cut_ranges(decision for _, decision in selected)
            )
        rows = []
        for number, decision in selected:
            record = Record(decision, {}, {}) if is_intact else assembler.build_record(decision)
            if query.state in (None, record.state):
                rows.append(_build_row(number, record, assembler.get_recorded_tick(decision)))
        return rows


def _count_numbered(segment: Segment | None, decision_count: int) -> int:
    """If decisions were lost after they were counted, nothing shows which numbers they had."""
    if segment and segment.numbered_count is not None:
        return segment.numbered_count
    return decision_count if segment and decision_count == segment.summary.record_count else 0


def _build_row(number: int | None, record: Record, recorded_tick: Tick | None) -> TriggerRecordInfo:
    decision = record.decision
    slots_by_gap: defaultdict[Gap, list[SlotId]] = defaultdict(list)
    for slot, gaps in record.gaps.items():
        for gap in gaps:
            slots_by_gap[gap].append(slot)
    return TriggerRecordInfo(
        number=number,
        id=decision.id,
        type=decision.type,
        tick=decision.tick,
        start_tick=decision.start_tick,
        end_tick=decision.end_tick,
        slots=decision.slots,
        state=record.state,
        missing=[
            MissingRange(slots=format_slots(slots), start_tick=gap.start_tick, end_tick=gap.end_tick, reason=gap.reason)
            for gap, slots in slots_by_gap.items()
        ],
        recorded_tick=recorded_tick,
    )
