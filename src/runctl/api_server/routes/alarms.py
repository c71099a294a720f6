"""Listing, acknowledging and shelving alarms. The active controller raises and clears them."""

import time
from collections.abc import Callable
from functools import partial

from fastapi import APIRouter, Response
from msgspec.structs import asdict, replace

from runctl.api.errors import NotFoundError
from runctl.api.schemas.alarms import AlarmInfo, AlarmRequest, ShelveAlarmRequest
from runctl.api.schemas.base import PARTIAL_HEADER
from runctl.api.schemas.tokens import Principal
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import Decision, commit_command
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.history import HistoryQuery, read_history_with_ids
from runctl.api_server.notifications.dump_notifier import DumpNotifier
from runctl.api_server.notifications.outage_alarm import OutageAlarm
from runctl.api_server.status_cache import StatusCache
from runctl.etcd.shift_tables import ALARM_HISTORY, ALARMS
from runctl.model.alarms import Alarm, end_shelving, get_severity, sort_alarms
from runctl.model.formatting import format_duration

router = APIRouter()
SERVICES = [OutageAlarm, DumpNotifier]


def _build_alarm_info(alarm: Alarm) -> AlarmInfo:
    derived = {
        "state": alarm.get_state(time.time()),
        "severity": get_severity(alarm.condition),
        "announced_time": alarm.get_announced_time(),
    }
    return AlarmInfo.model_validate(asdict(alarm) | asdict(alarm.condition) | derived)


def _format_alarm(alarm: Alarm) -> str:
    condition = alarm.condition
    return f"{condition.key} {get_severity(condition)} {condition.cause} {alarm.acknowledged_by or ''}"


@router.get("/alarms")
async def list_alarms(context: Context, _: Viewer, response: Response) -> list[AlarmInfo]:
    """List the raised, shelved and unacknowledged alarms, the most urgent first. This needs no etcd quorum."""
    snapshot = await context.get_service(StatusCache).get_snapshot()
    alarms = list(context.mirror.get_view(ALARMS).values.values())
    if snapshot.status.is_store_available:
        entries = (await context.store.get_range(ALARMS.prefix, ALARMS.prefix_end)).entries
        alarms = [ALARMS.decode(entry.value) for entry in entries if entry.value]
    if outage_alarm := context.get_service(OutageAlarm).update_alarm(snapshot.outage):
        alarms.append(outage_alarm)
        response.headers[PARTIAL_HEADER] = "1"
    now = time.time()
    listed = (alarm for alarm in alarms if alarm.is_shelved(now) or not (alarm.cleared_time and alarm.acknowledged_by))
    return [_build_alarm_info(alarm) for alarm in sort_alarms(listed, now)]


@router.get("/alarms/history")
async def list_alarm_history(context: Context, _: Viewer, selection: HistoryQuery) -> list[AlarmInfo]:
    """List past alarms, in the order in which they cleared."""
    rows = await read_history_with_ids(context.store, ALARM_HISTORY, selection, format_record=_format_alarm)
    return [_build_alarm_info(alarm).model_copy(update={"id": row_id}) for row_id, alarm in rows]


@router.post("/alarms/acknowledge")
async def acknowledge_alarm(context: Context, principal: Operator, request: AlarmRequest) -> AlarmInfo:
    """Acknowledge an alarm, until it recurs or grows in scope or severity."""
    return await _change_alarm(
        context, principal, request, "acknowledged", "", partial(replace, acknowledged_by=principal.name)
    )


@router.post("/alarms/shelve")
async def shelve_alarm(context: Context, principal: Operator, request: ShelveAlarmRequest) -> AlarmInfo:
    """Suppress an alarm and its recurrences for `duration_s`, unless it grows in scope or severity."""
    detail = f" for {format_duration(request.duration_s)}: {request.reason}"

    def apply_shelving(alarm: Alarm) -> Alarm:
        return replace(
            alarm,
            shelved_by=principal.name,
            shelved_until=time.time() + request.duration_s,
            shelve_reason=request.reason,
            shelved_condition=alarm.condition,
        )

    return await _change_alarm(context, principal, request, "shelved", detail, apply_shelving)


@router.post("/alarms/unshelve")
async def unshelve_alarm(context: Context, principal: Operator, request: AlarmRequest) -> AlarmInfo:
    """End an alarm's suppression. If it has not cleared, it is active again."""
    return await _change_alarm(context, principal, request, "unshelved", "", partial(end_shelving, now=time.time()))


async def _change_alarm(
    context: ApiContext,
    principal: Principal,
    request: AlarmRequest,
    action: str,
    detail: str,
    edit_alarm: Callable[[Alarm], Alarm],
) -> AlarmInfo:
    key = ALARMS.build_key(request.key)

    async def decide_change() -> Decision[AlarmInfo]:
        alarm, revision = await context.read_record(ALARMS, request.key)
        if alarm is None:
            known_keys = (known.condition.key for known in context.mirror.get_view(ALARMS).values.values())
            raise NotFoundError.from_name("alarm", request.key, known_keys)
        alarm = edit_alarm(alarm)
        message = f"{action} alarm {request.key}{detail}"
        return Decision(_build_alarm_info(alarm), message, {key: revision}, {key: ALARMS.encode(alarm)})

    return await commit_command(context, principal, f"alarm_{action}", request, AlarmInfo, decide_change)
