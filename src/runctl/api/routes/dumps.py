"""Alerts, drills and dumps."""

import asyncio
import contextlib
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Annotated

from fastapi import APIRouter, Query, Request
from msgspec.structs import asdict

from runctl.api.alert_dispatch import AlertDispatcher
from runctl.api.auth import AlertSource, Expert, Operator, Viewer
from runctl.api.context import ApiContext, Context
from runctl.api.control_commands import commit_control_command, get_mirrored_control
from runctl.api.errors import BadInputError, NotFoundError
from runctl.api.run_registry import RunRegistry, read_numbered_record, read_snapshot
from runctl.api.run_views import build_dump_info, build_exclusion_info, list_slot_losses
from runctl.api.schemas.base import ResponseModel
from runctl.api.schemas.dumps import (
    AlertRequest,
    AlertResult,
    CancelDrillRequest,
    Disposition,
    DumpDescription,
    DumpInfo,
    DumpState,
    MutedSources,
    MuteRequest,
    UnmuteRequest,
)
from runctl.api.schemas.runs import RecordNumber, StoredRecord
from runctl.api.schemas.tokens import Principal
from runctl.api.token_registry import TokenRegistry
from runctl.etcd.shift_tables import TOKENS
from runctl.etcd.store import StoreUnavailableError
from runctl.model.health import Condition
from runctl.model.identifiers import DumpNumber
from runctl.model.ticks import Tick, convert_time_to_tick, to_seconds
from runctl.protocol.queries import GetHealth
from runctl.runs import dumps
from runctl.runs.change import ControlChange
from runctl.runs.notices import decode_notice, parse_notice
from runctl.runs.tables import DUMPS
from runctl.transport.errors import TransportError

router = APIRouter()
SERVICES = [AlertDispatcher]

_CLOCK_TIMEOUT_S = 0.5
_PROGRESS_TIMEOUT_S = 1.0
_NOTICE_SCHEMA = {"requestBody": {"required": True, "content": {"application/json": {"schema": {"type": "object"}}}}}


@router.post("/alerts")
async def send_alert(context: Context, principal: AlertSource, request: AlertRequest) -> AlertResult:
    """Start or extend a dump. This needs no run, no control lock and no etcd quorum."""
    if principal.name in get_mirrored_control(context).muted_sources:
        return await _ignore_alert(context, principal, request.id, Disposition.MUTED)
    warnings = []
    present_tick = context.clock.get_present_tick() or await _fetch_controller_tick(context)
    if present_tick is None:
        present_tick = convert_time_to_tick(datetime.now(UTC))
        warnings.append("no front-end has answered, so the window follows from the API server's wall clock")
    trigger_tick = convert_time_to_tick(request.trigger_time) if request.trigger_time else None
    alert = dumps.build_alert(context.spec, request.id, principal.name, trigger_tick, present_tick, request.is_drill)
    first, number = await context.get_service(AlertDispatcher).dispatch_alert(alert)
    if first.is_clamped:
        offset_s = to_seconds(first.trigger_tick - first.accepted_tick)
        warnings.append(f"the trigger time is {offset_s:+.1f} s from the detector time, so it was clamped")
    if number is None:
        warnings.append("etcd did not answer; the agents hold the alert, and the dump is numbered when etcd returns")
    fields = asdict(first) | {
        "alert_id": first.id,
        "disposition": Disposition.ACCEPTED if first == alert else Disposition.DUPLICATE,
        "number": number,
        "state": DumpState.CAPTURING,
        "pending_ticks": len(context.spec.slots) * max(0, min(present_tick, first.stop_tick) - first.start_tick),
        "warnings": warnings,
    }
    if number is not None:
        with contextlib.suppress(TimeoutError, StoreUnavailableError):
            dump = await asyncio.wait_for(describe_dump(context, principal, number), _PROGRESS_TIMEOUT_S)
            fields |= dump.model_dump(include={"state", "start_tick", "stop_tick", "lost_ticks", "pending_ticks"})
    return AlertResult.model_validate(fields)


@router.post("/alerts/notice", openapi_extra=_NOTICE_SCHEMA)
async def send_notice(context: Context, principal: AlertSource, request: Request, drill: bool = False) -> AlertResult:
    """Accept a SNEWS 2.0 alert or a GCN notice. A retraction is only logged, and so is a test unless `drill`."""
    try:
        notice = parse_notice(decode_notice(await request.body()))
    except ValueError as error:
        raise BadInputError(str(error)) from error
    if notice.is_retraction:
        return await _ignore_alert(context, principal, notice.id, Disposition.RETRACTION)
    if notice.is_test and not drill:
        return await _ignore_alert(context, principal, notice.id, Disposition.TEST)
    alert_request = AlertRequest(id=notice.id, trigger_time=notice.trigger_time, is_drill=drill)
    result = await send_alert(context, principal, alert_request)
    return result.model_copy(update={"warnings": notice.warnings + result.warnings})


@router.post("/alerts/mute")
async def mute_source(context: Context, principal: Expert, request: MuteRequest) -> MutedSources:
    """Ignore the future alerts of one token. A dump in progress goes on."""
    tokens = context.get_service(TokenRegistry).merge_records((await context.read_record(TOKENS))[0])
    if request.source not in (names := {token.name for token in tokens.values()}):
        raise NotFoundError.from_name("alert source", request.source, names)

    def apply_mute(change: ControlChange, _: Sequence[Condition]) -> MutedSources:
        dumps.mute_source(change, request.source, request.reason)
        return MutedSources.model_validate(change.control)

    return await commit_control_command(context, principal, "mute", request, MutedSources, apply_mute)


@router.post("/alerts/unmute")
async def unmute_source(context: Context, principal: Expert, request: UnmuteRequest) -> MutedSources:
    """Accept the alerts of a muted token again."""

    def apply_unmute(change: ControlChange, _: Sequence[Condition]) -> MutedSources:
        dumps.unmute_source(change, request.source)
        return MutedSources.model_validate(change.control)

    return await commit_control_command(context, principal, "unmute", request, MutedSources, apply_unmute)


@router.post("/dumps/cancel")
async def cancel_drill(context: Context, principal: Operator, request: CancelDrillRequest) -> DumpDescription:
    """End a drill now. Any other dump cannot be cancelled."""

    def apply_cancellation(change: ControlChange, _: Sequence[Condition]) -> ResponseModel:
        dumps.cancel_drill(change, DumpNumber(request.number))
        return ResponseModel()

    await commit_control_command(context, principal, "cancel_drill", request, ResponseModel, apply_cancellation)
    return await describe_dump(context, principal, request.number)


@router.get("/dumps")
async def list_dumps(context: Context, _: Viewer, limit: Annotated[int | None, Query(ge=1)] = None) -> list[DumpInfo]:
    """List all dumps, or the latest `limit`, with their progress, oldest first."""
    records = await context.get_service(RunRegistry).list_dumps()
    records = records[-limit:] if limit else records
    snapshot = await read_snapshot(context, records)
    return [build_dump_info(dump, list(snapshot.iterate_missing(dump)), snapshot.present_tick) for dump in records]


@router.get("/dumps/{number}")
async def describe_dump(context: Context, _: Viewer, number: RecordNumber) -> DumpDescription:
    """Return the completeness report of a dump."""
    dump = await read_numbered_record(context, DUMPS, number)
    snapshot = await read_snapshot(context, [dump])
    missing = list(snapshot.iterate_missing(dump))
    return DumpDescription(
        **dict(build_dump_info(dump, missing, snapshot.present_tick)),
        exclusions=list(map(build_exclusion_info, dump.exclusions)),
        losses=list_slot_losses(missing),
    )


@router.get("/dumps/{number}/record")
async def get_dump_record(context: Context, _: Viewer, number: RecordNumber) -> StoredRecord:
    """Return a dump's stored record."""
    return StoredRecord(record=DUMPS.encode(await read_numbered_record(context, DUMPS, number)).decode())


async def _ignore_alert(context: ApiContext, principal: Principal, alert_id: str, cause: Disposition) -> AlertResult:
    await context.record_event(principal.name, "alert_ignored", f"ignored alert {alert_id}: {cause}")
    return AlertResult(alert_id=alert_id, disposition=cause)


async def _fetch_controller_tick(context: ApiContext) -> Tick | None:
    with contextlib.suppress(TransportError):
        return (await context.controller.call(GetHealth(), _CLOCK_TIMEOUT_S)).present_tick
    return None
