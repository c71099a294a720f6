"""Alerts and their sources."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from typing import Annotated

from fastapi import APIRouter, Depends, Query, Request
from msgspec.structs import asdict, replace

from runctl.api.errors import ApiError, BadInputError, NotFoundError, UnauthenticatedError
from runctl.api.schemas.base import generate_request_id
from runctl.api.schemas.dumps import (
    AlertRequest,
    AlertResult,
    ClockReading,
    Disposition,
    DumpState,
    MutedSources,
    MuteRequest,
    UnmuteRequest,
)
from runctl.api.schemas.tokens import Principal
from runctl.api_server.alert_correction import AlertCorrector
from runctl.api_server.alert_dispatch import DIRECT_PATH_DELAY_S, Acknowledgement, AlertDispatcher, SourceMutedError
from runctl.api_server.alert_log import MAX_REQUEST_ID_LENGTH, IgnoredAlertLog, RefusalLog
from runctl.api_server.auth import AlertSource, AnyRole, Expert
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.control_commands import commit_control_command, fetch_present_tick, get_mirrored_control
from runctl.api_server.routes.dumps import describe_dump
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.token_registry import TokenRegistry
from runctl.api_server.window_delivery import WindowDelivery
from runctl.etcd.process_tables import REPLICAS
from runctl.etcd.shift_tables import TOKENS
from runctl.etcd.store import StoreUnavailableError
from runctl.model.control import Alert
from runctl.model.health import Condition
from runctl.model.names import REPLICA_PRINCIPAL_PREFIX
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, Tick, to_seconds, to_ticks
from runctl.runs import dumps
from runctl.runs.change import ControlChange
from runctl.runs.notices import decode_notice, parse_notice
from runctl.runs.tables import CONTROL, build_alert_key

router = APIRouter()
SERVICES = [WindowDelivery, AlertDispatcher, AlertCorrector, RefusalLog, IgnoredAlertLog]

# How long the reply waits for the progress of a dump that had begun before the request.
_PROGRESS_TIMEOUTS_S = {Disposition.ACCEPTED: 0.1, Disposition.DUPLICATE: 1.0}
_MUTE_CHECK_TIMEOUT_S = 0.1
_NOTICE_SCHEMA = {"requestBody": {"required": True, "content": {"application/json": {"schema": {"type": "object"}}}}}


@dataclass(frozen=True)
class Submission:
    """What is equal in all copies and retries of one request."""

    request_id: str
    issued_tick: Tick | None


async def _parse_submission(
    request_id: Annotated[str | None, Query(min_length=1, max_length=MAX_REQUEST_ID_LENGTH)] = None,
    issued_tick: Annotated[Tick | None, Query(ge=0, le=MAX_TICK, description="When the sender acted.")] = None,
) -> Submission:
    return Submission(request_id or generate_request_id(), issued_tick)


SubmissionQuery = Annotated[Submission, Depends(_parse_submission)]


@router.get("/clock")
async def get_clock(context: Context, _: AnyRole) -> ClockReading:
    """Return the detector time, from which a client derives the `issued_tick` of an alert."""
    return ClockReading(present_tick=context.clock.get_present_tick(), utc_offset_s=context.spec.utc_offset_s)


@router.post("/alerts")
async def send_alert(
    context: Context, principal: AlertSource, request: AlertRequest, submission: SubmissionQuery
) -> AlertResult:
    """Start or extend a dump, and wait until the slots' writers hold it. This needs no run, lock or etcd quorum."""
    was_muted = context.get_service(StoreGuard).is_source_muted(principal.name)
    if was_muted and await _confirm_mute(context, principal.name):
        return await _ignore_alert(context, principal, submission, request.id, Disposition.MUTED)
    warnings = []
    present_tick = await fetch_present_tick(context) or submission.issued_tick
    if present_tick is None:
        present_tick = context.spec.convert_time_to_tick(datetime.now(UTC))
        warnings.append("no front-end has answered, so the window follows from the API server's wall clock")
    elif context.clock.get_confirmed_tick() is None:
        warnings.append("the detector time is not confirmed; if it is corrected, the alert gets a second window")
    issued_tick = submission.issued_tick or present_tick
    trigger_tick = _compute_trigger_tick(context.spec, request, issued_tick)
    accepted_tick = dumps.choose_accepted_tick(issued_tick, present_tick)
    alert = dumps.build_alert(context.spec, request.id, principal.name, trigger_tick, accepted_tick, request.is_drill)
    alert = replace(alert, request_id=submission.request_id, delay_ticks=max(0, accepted_tick - issued_tick))
    trigger_age_s = to_seconds(present_tick - trigger_tick)
    alert = replace(alert, id=await _resolve_alert_id(context, request, alert, trigger_age_s))
    corrector = context.get_service(AlertCorrector)
    corrector.add_alert(alert, is_trigger_relative=request.trigger_time is None and request.trigger_tick is None)
    confirm_token = partial(context.get_service(TokenRegistry).confirm_principal, principal)
    try:
        dispatcher = context.get_service(AlertDispatcher)
        acknowledgement = await dispatcher.dispatch_alert(alert, confirm_token, was_muted=was_muted)
    except UnauthenticatedError:
        corrector.discard_alert(alert)
        raise
    except SourceMutedError:
        corrector.discard_alert(alert)
        return await _ignore_alert(context, principal, submission, request.id, Disposition.MUTED)
    first, number, unconfirmed_slots = acknowledgement
    if first.is_clamped:
        offset_s = to_seconds(first.trigger_tick - first.accepted_tick)
        warnings.append(f"the trigger time is {offset_s:+.1f} s from the detector time, so it was clamped")
    if number is None:
        warnings.append(
            "etcd has not recorded the alert yet; the agents hold it, and `runctl get dumps` lists it later"
        )
    disposition = Disposition.ACCEPTED if first.request_id == alert.request_id else Disposition.DUPLICATE
    if disposition is Disposition.DUPLICATE:
        corrector.discard_alert(alert)
    fields = asdict(first) | {
        "alert_id": first.id,
        "disposition": disposition,
        "number": number,
        "state": DumpState.CAPTURING,
        "pending_ticks": len(context.spec.slots) * max(0, min(present_tick, first.stop_tick) - first.start_tick),
        "unconfirmed_slots": unconfirmed_slots,
        "warnings": warnings,
    }
    return AlertResult.model_validate(fields | await _fetch_progress(context, principal, acknowledgement, disposition))


async def _confirm_mute(context: ApiContext, source: str) -> bool:
    """The mirror may lack an unmute for a while before this server notices that it has lost contact with etcd."""
    try:
        control, _ = await context.read_record(CONTROL, timeout_s=_MUTE_CHECK_TIMEOUT_S)
    except StoreUnavailableError:
        return False
    is_verified = context.get_service(StoreGuard).get_verified_count() is not None
    return is_verified and control is not None and source in control.muted_sources


@router.post("/alerts/notice", openapi_extra=_NOTICE_SCHEMA)
async def send_notice(
    context: Context, principal: AlertSource, request: Request, submission: SubmissionQuery, drill: bool = False
) -> AlertResult:
    """Accept a SNEWS 2.0 alert, a GCN notice or a VOEvent. One that cannot be a present supernova is only logged."""
    try:
        notice = parse_notice(decode_notice(await request.body()))
    except ValueError as error:
        raise BadInputError(str(error)) from error
    if notice.is_retraction:
        return await _ignore_alert(context, principal, submission, notice.id, Disposition.RETRACTION)
    if notice.is_test and not drill:
        return await _ignore_alert(context, principal, submission, notice.id, Disposition.TEST)
    if (kinds := notice.kinds.difference(context.spec.dump.notice_kinds)) and not drill:
        warning = f"dump.notice_kinds does not list its kind: {', '.join(sorted(kinds))}"
        return await _ignore_alert(context, principal, submission, notice.id, Disposition.UNRELATED, warning)
    alert_request = AlertRequest(id=notice.id, trigger_time=notice.trigger_time, is_drill=drill)
    result = await send_alert(context, principal, alert_request, submission)
    return result.model_copy(update={"warnings": notice.warnings + result.warnings})


@router.post("/alerts/mute")
async def mute_source(context: Context, principal: Expert, request: MuteRequest) -> MutedSources:
    """Ignore the future alerts of one token or replica. A dump in progress goes on."""

    async def resolve_source() -> list[str]:
        tokens = context.get_service(TokenRegistry).merge_records((await context.read_record(TOKENS))[0])
        names = {token.name for token in tokens.values()}
        # A replica that has left the configuration keeps running, and keeps its record, until the dump ends.
        entries = (await context.store.get_range(REPLICAS.prefix, REPLICAS.prefix_end)).entries
        names.update(REPLICA_PRINCIPAL_PREFIX + REPLICAS.decode(value).name for _, value, _ in entries if value)
        if request.source not in names:
            raise NotFoundError.from_name("alert source", request.source, names)
        return []

    def apply_mute(change: ControlChange, _: Sequence[Condition]) -> MutedSources:
        dumps.mute_source(change, request.source, request.reason)
        return MutedSources.model_validate(change.control)

    return await commit_control_command(
        context, principal, "mute", request, MutedSources, apply_mute, resolve_target=resolve_source
    )


@router.post("/alerts/unmute")
async def unmute_source(context: Context, principal: Expert, request: UnmuteRequest) -> MutedSources:
    """Accept the alerts of a muted source again."""

    def apply_unmute(change: ControlChange, _: Sequence[Condition]) -> MutedSources:
        dumps.unmute_source(change, request.source)
        return MutedSources.model_validate(change.control)

    return await commit_control_command(context, principal, "unmute", request, MutedSources, apply_unmute)


def _compute_trigger_tick(spec: ClusterSpec, request: AlertRequest, issued_tick: Tick) -> Tick:
    if request.trigger_time is not None:
        return spec.convert_time_to_tick(request.trigger_time)
    if request.trigger_tick is not None:
        return request.trigger_tick
    return Tick(max(0, issued_tick - to_ticks(request.trigger_age_s or 0)))


async def _resolve_alert_id(context: ApiContext, request: AlertRequest, alert: Alert, trigger_age_s: float) -> str:
    """Return the recorded ID that a late alert duplicates, or else its own.

    Two replicas of a trigger see other slots, so they can name one burst differently. A timely second alert only
    extends the dump, and must not wait for etcd. But a replica that was paused would start a new dump, whose look-back
    has left the ring.
    """
    spec = context.spec
    if not request.equivalent_ids or trigger_age_s <= spec.ring_depth_s - spec.dump.pretrigger_s:
        return request.id
    context.get_service(AlertDispatcher).capture_expiring_ticks(alert, request.equivalent_ids)
    alert_ids = [request.id, *request.equivalent_ids]
    keys = [build_alert_key(alert_id, request.is_drill) for alert_id in alert_ids]
    try:
        entries = (await context.store.get_keys(keys, DIRECT_PATH_DELAY_S)).entries
    except StoreUnavailableError:
        return request.id
    return next((alert_id for alert_id, entry in zip(alert_ids, entries, strict=True) if entry.value), request.id)


async def _fetch_progress(
    context: ApiContext, principal: Principal, acknowledgement: Acknowledgement, disposition: Disposition
) -> dict[str, object]:
    """Return the fields of the reply that describe the whole dump, if they can differ from the alert's own."""
    number = acknowledgement.dump_number
    dump = get_mirrored_control(context).dumps.get(number) if number else None
    is_new_dump = disposition is Disposition.ACCEPTED and dump is not None and dump.alert_count == 1
    if number and not is_new_dump:
        # The alert is captured, so no error here may report a refusal, as after a rollback that has lost the dump.
        with contextlib.suppress(TimeoutError, StoreUnavailableError, ApiError):
            async with asyncio.timeout(_PROGRESS_TIMEOUTS_S[disposition]):
                description = await describe_dump(context, principal, number)
            names = {"state", "start_tick", "stop_tick", "lost_ticks", "pending_ticks"}
            return description.model_dump(include=names, exclude_none=True)
    if dump is None or dump.stop_tick < acknowledgement.alert.stop_tick:
        return {}
    return {"start_tick": min(dump.start_tick, acknowledgement.alert.start_tick), "stop_tick": dump.stop_tick}


async def _ignore_alert(
    context: ApiContext, principal: Principal, submission: Submission, alert_id: str, cause: Disposition, *warnings: str
) -> AlertResult:
    message = "; ".join([f"ignored alert {alert_id}: {cause}", *warnings])
    await context.get_service(IgnoredAlertLog).record_alert(principal, submission.request_id, message)
    return AlertResult(alert_id=alert_id, disposition=cause, warnings=list(warnings))
