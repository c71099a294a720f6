"""Dumps and drills."""

from collections.abc import Sequence

from fastapi import APIRouter

from runctl.api.schemas.base import ResponseModel
from runctl.api.schemas.dumps import (
    CancelDrillRequest,
    DumpDescription,
    DumpInfo,
)
from runctl.api.schemas.runs import RecordNumber, StoredRecord
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import complete_command
from runctl.api_server.context import Context
from runctl.api_server.control_commands import commit_control_command
from runctl.api_server.run_registry import RunRegistry, read_numbered_record, read_snapshot
from runctl.api_server.run_views import (
    build_dump_info,
    build_exclusion_info,
    list_overlapping_numbers,
    list_slot_losses,
)
from runctl.api_server.search import RecordQuery
from runctl.capacity.tables import DRILLS
from runctl.etcd.store import Store, compute_prefix_end
from runctl.model.capacity import DrillReport
from runctl.model.control import DumpRecord
from runctl.model.health import Condition
from runctl.model.identifiers import DumpNumber
from runctl.runs import dumps
from runctl.runs.change import ControlChange
from runctl.runs.tables import DUMPS

router = APIRouter()


@router.post("/dumps/cancel")
async def cancel_drill(context: Context, principal: Operator, request: CancelDrillRequest) -> DumpDescription:
    """End a drill now. Any other dump cannot be cancelled."""

    def apply_cancellation(change: ControlChange, _: Sequence[Condition]) -> ResponseModel:
        dumps.cancel_drill(change, DumpNumber(request.number))
        return ResponseModel()

    await commit_control_command(context, principal, "cancel_drill", request, ResponseModel, apply_cancellation)
    return await complete_command(
        context, request, DumpDescription, lambda: describe_dump(context, principal, request.number)
    )


@router.get("/dumps")
async def list_dumps(context: Context, _: Viewer, selection: RecordQuery) -> list[DumpInfo]:
    """List all dumps, or the latest `limit`, with their progress, oldest first."""
    records = await context.get_service(RunRegistry).list_dumps()
    # A search also covers the state, which follows from a dump's losses and is not in its record.
    states = {dump.number: dump.state for dump in await _build_dump_rows(context, records)} if selection.search else {}
    return await _build_dump_rows(context, selection.select_records(records, states))


async def _build_dump_rows(context: Context, records: Sequence[DumpRecord]) -> list[DumpInfo]:
    snapshot = await read_snapshot(context, records)
    return [build_dump_info(context.spec, dump, list(snapshot.iterate_missing(dump)), snapshot) for dump in records]


@router.get("/dumps/{number}")
async def describe_dump(context: Context, _: Viewer, number: RecordNumber) -> DumpDescription:
    """Return the completeness report of a dump."""
    dump = await read_numbered_record(context, DUMPS, number)
    snapshot = await read_snapshot(context, [dump])
    missing = list(snapshot.iterate_missing(dump))
    drills = await _read_drill_reports(context.store, number) if dump.is_drill else []
    bottlenecks = [drill.bottleneck for drill in drills if drill.bottleneck]
    bottleneck = min(bottlenecks, key=lambda entry: entry.margin, default=None)
    return DumpDescription(
        **dict(build_dump_info(context.spec, dump, missing, snapshot)),
        exclusions=list(map(build_exclusion_info, dump.exclusions)),
        run_numbers=list_overlapping_numbers(dump, await context.get_service(RunRegistry).list_runs()),
        losses=list_slot_losses(missing),
        margin=bottleneck.margin if bottleneck else None,
        bottleneck=bottleneck.description if bottleneck else None,
        min_ring_headroom_s=min((drill.min_ring_headroom_s for drill in drills), default=None),
    )


@router.get("/dumps/{number}/record")
async def get_dump_record(context: Context, _: Viewer, number: RecordNumber) -> StoredRecord:
    """Return a dump's stored record."""
    return StoredRecord(record=DUMPS.encode(await read_numbered_record(context, DUMPS, number)).decode())


async def _read_drill_reports(store: Store, number: int) -> list[DrillReport]:
    """Return the report of each cell."""
    entries, _ = await store.get_range(DRILLS.build_key(number), compute_prefix_end(DRILLS.build_key(number)))
    return [DRILLS.decode(value) for _, value, _ in entries if value]
