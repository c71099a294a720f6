"""The run registry and gaps."""

import asyncio
from collections.abc import Iterable
from typing import Annotated

from fastapi import APIRouter, Depends, Response

from runctl.api.errors import BadInputError, TooLargeError
from runctl.api.schemas.base import NormalizedName, QueryTick
from runctl.api.schemas.events import MAX_ROW_LIMIT
from runctl.api.schemas.runs import (
    GapGroup,
    GapInfo,
    PartitionInfo,
    RecordNumber,
    RunDescription,
    RunInfo,
    StoredRecord,
    TagChoice,
    TagRunRequest,
)
from runctl.api.targets import parse_slots_argument, resolve_partition
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import Decision, commit_command
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.gap_groups import group_gaps
from runctl.api_server.run_registry import RunRegistry, read_control, read_numbered_record, read_snapshot
from runctl.api_server.run_tags import TAG_EVENT_KIND, add_tag, describe_tag_removal, read_tags
from runctl.api_server.run_views import (
    build_current_run_info,
    build_exclusion_info,
    build_partition_info,
    list_overlapping_numbers,
    list_slot_losses,
    omit_max_tick,
)
from runctl.api_server.search import RecordQuery
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.threads import consume_in_thread
from runctl.api_server.triggers.statistics import read_statistics
from runctl.etcd.shift_tables import REMOVED_RUN_TAGS, RUN_TAGS, RunTagRecord
from runctl.model.control import CaptureRecord, RunRecord
from runctl.model.gaps import LogGap, clip_gaps
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick
from runctl.runs.accounting import CaptureSnapshot, list_all_gaps, list_record_gaps
from runctl.runs.coverage import list_record_modules
from runctl.runs.tables import DUMPS, RUNS

router = APIRouter()

# Limits on the number of runs and dumps times the number of slots, which is about the number of gap rows.
DEFAULT_GAP_QUERY_SIZE = 20_000
MAX_GAP_QUERY_SIZE = 200_000


@router.get("/partitions")
async def list_partitions(context: Context, _: Viewer) -> list[PartitionInfo]:
    """List the partitions with their states and queues. The read is linearizable."""
    control = await context.get_service(StoreGuard).read_verified(lambda: read_control(context))
    return [build_partition_info(control, partition) for partition in context.spec.partitions]


@router.get("/runs", response_model=list[RunInfo])
async def list_runs(
    context: Context,
    _: Viewer,
    selection: RecordQuery,
    partition: NormalizedName | None = None,
    tag: TagChoice | None = None,
    run_type: NormalizedName | None = None,
    start_tick: QueryTick = MIN_TICK,
    end_tick: QueryTick = MAX_TICK,
) -> Response:
    """List all matching runs, or the latest `limit`, oldest first. The read is linearizable.

    A run matches `start_tick` and `end_tick` if it overlaps that range.
    """
    if start_tick > end_tick:
        raise BadInputError(f"start_tick={start_tick} is after end_tick={end_tick}")
    runs = await context.get_service(RunRegistry).list_runs()
    if partition is not None:
        # A partition that has left the configuration still has its runs.
        if not any(run.partition == partition for run in runs):
            partition = resolve_partition(context.spec, partition).name
        runs = [run for run in runs if run.partition == partition]
    runs = [
        run
        for run in runs
        if run_type in (None, run.settings.run_type) and start_tick < run.stop_tick and run.start_tick < end_tick
    ]
    tags = await read_tags(context, runs if tag or selection.search else selection.select_records(runs))
    if tag:
        runs = [run for run in runs if tag == (tags[run.number].tag if run.number in tags else "none")]
    runs = selection.select_records(runs, {number: f"{tag.tag} {tag.reason}" for number, tag in tags.items()})
    if len(runs) > MAX_ROW_LIMIT:
        raise TooLargeError(f"{len(runs)} runs exceed the limit of {MAX_ROW_LIMIT}; page with `limit` and `before`")
    snapshot = await read_snapshot(context, runs)

    def encode_runs(runs: Iterable[RunRecord]) -> str:
        rows = (build_current_run_info(context.spec, run, snapshot) for run in runs)
        return f"[{','.join(add_tag(row, tags).model_dump_json() for row in rows)}]"

    return Response(await consume_in_thread(encode_runs, runs), media_type="application/json")


@router.post("/runs/tag")
async def tag_run(context: Context, principal: Operator, request: TagRunRequest) -> RunInfo:
    """Tag a run as good or bad, or remove its tag. The event log keeps the earlier tags."""

    async def decide_tag() -> Decision[RunInfo]:
        run = await read_numbered_record(context, RUNS, request.run_number)
        info = build_current_run_info(context.spec, run, await read_snapshot(context, [run]))
        key, removal_key = RUN_TAGS.build_key(run.number), REMOVED_RUN_TAGS.build_key(run.number)
        if request.tag == "none":
            message = describe_tag_removal(run.number) + request.reason
            puts = {removal_key: REMOVED_RUN_TAGS.encode(principal.name)}
            return Decision(info, message, puts=puts, deletes=[key], event_run_number=run.number)
        record = RunTagRecord(request.tag, request.reason, principal.name)
        message = f"tagged run {run.number} as {request.tag}: {request.reason}"
        puts = {key: RUN_TAGS.encode(record)}
        info = add_tag(info, {run.number: record})
        return Decision(info, message, puts=puts, deletes=[removal_key], event_run_number=run.number)

    return await commit_command(context, principal, TAG_EVENT_KIND, request, RunInfo, decide_tag)


@router.get("/runs/{number}")
async def describe_run(context: Context, _: Viewer, number: RecordNumber) -> RunDescription:
    """Return a run with its pauses, exclusions and lost ticks per slot."""
    run = await read_numbered_record(context, RUNS, number)
    snapshot = await read_snapshot(context, [run])
    missing = list(snapshot.iterate_missing(run))
    return RunDescription(
        **dict(add_tag(build_current_run_info(context.spec, run, snapshot), await read_tags(context, [run]))),
        modules=list(list_record_modules(run)),
        pauses=[(start, omit_max_tick(stop)) for start, stop in run.pauses],
        exclusions=list(map(build_exclusion_info, run.exclusions)),
        dump_numbers=list_overlapping_numbers(run, await context.get_service(RunRegistry).list_dumps()),
        losses=list_slot_losses(missing),
        triggers=await read_statistics(context, run),
    )


@router.get("/runs/{number}/record")
async def get_run_record(context: Context, _: Viewer, number: RecordNumber) -> StoredRecord:
    """Return a run's stored record."""
    return StoredRecord(record=RUNS.encode(await read_numbered_record(context, RUNS, number)).decode())


@router.get("/gaps")
async def list_gaps(
    context: Context,
    _: Viewer,
    run: RecordNumber | None = None,
    dump: RecordNumber | None = None,
    slots: str | None = None,
    start_tick: QueryTick | None = None,
    end_tick: QueryTick = MAX_TICK,
    losses_only: bool = False,
) -> list[GapInfo]:
    """List the ranges without saved data of one run or dump, or else of all detector time.

    Without `start_tick`, a long history is cut to its latest runs and dumps. `slots` is in range notation.
    """
    if run and dump:
        raise BadInputError("--run and --dump cannot be combined")
    slot_ids = None if slots is None else frozenset(parse_slots_argument(slots))
    record: CaptureRecord | None = await read_numbered_record(context, RUNS, run) if run else None
    record = await read_numbered_record(context, DUMPS, dump) if dump else record
    if record:
        snapshot = await read_snapshot(context, [record])
        rows = list_record_gaps(record, snapshot)
    else:
        rows, snapshot = await _list_detector_gaps(context, slot_ids, start_tick, end_tick)
    return [
        GapInfo(
            slot=slot,
            stream=stream,
            start_tick=gap.start_tick,
            end_tick=gap.end_tick,
            reason=gap.reason,
            is_open=gap.end_tick == snapshot.present_tick,
            missing_ticks=gap.tick_count,
            is_estimated=snapshot.is_estimated(LogGap(slot, stream, gap)),
        )
        for slot, stream, unclipped in rows
        if (slot_ids is None or slot in slot_ids) and (unclipped.reason.is_loss or not losses_only)
        for gap in clip_gaps([unclipped], start_tick or MIN_TICK, end_tick)
    ]


@router.get("/gaps/groups")
async def list_gap_groups(_: Viewer, gaps: Annotated[list[GapInfo], Depends(list_gaps)]) -> list[GapGroup]:
    """List the ranges of `GET /gaps`, with one row for the slots whose gaps agree to the second."""
    return await asyncio.to_thread(group_gaps, gaps)


async def _list_detector_gaps(
    context: ApiContext, slots: frozenset[SlotId] | None, start_tick: Tick | None, end_tick: Tick
) -> tuple[list[LogGap], CaptureSnapshot]:
    registry = context.get_service(RunRegistry)
    records: list[CaptureRecord] = [*await registry.list_runs(), *await registry.list_dumps()]
    records = sorted(
        (record for record in records if record.start_tick < end_tick), key=lambda record: record.start_tick
    )
    slot_count = max(1, len(slots or context.spec.slots))
    if start_tick is None:
        record_limit = max(1, DEFAULT_GAP_QUERY_SIZE // slot_count)
        start_tick = records[-record_limit].start_tick if len(records) > record_limit else MIN_TICK
    records = [record for record in records if record.capture_end_tick > start_tick]
    if len(records) * slot_count > MAX_GAP_QUERY_SIZE:
        raise TooLargeError(
            f"{len(records)} runs and dumps on {slot_count} slots exceed the limit of {MAX_GAP_QUERY_SIZE} "
            "combinations; narrow the query with --from, --to or --slots"
        )
    snapshot = await read_snapshot(context, records)
    tick_range = start_tick, min(end_tick, snapshot.present_tick)
    return await asyncio.to_thread(list_all_gaps, records, snapshot, context.spec, tick_range, slots), snapshot
