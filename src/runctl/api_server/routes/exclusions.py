"""Excluding and including slots."""

from collections.abc import Callable, Sequence

from fastapi import APIRouter

from runctl.api.errors import BadInputError, NotFoundError
from runctl.api.schemas.runs import ExcludeRequest, ExclusionInfo, ExclusionList, IncludeRequest
from runctl.api.schemas.tokens import Principal
from runctl.api.targets import check_slots_exist, list_slot_partitions
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.control_commands import commit_control_command
from runctl.api_server.run_registry import read_control
from runctl.api_server.run_views import build_exclusion_info
from runctl.api_server.store_guard import StoreGuard
from runctl.model.control import ControlRecord
from runctl.model.health import Condition
from runctl.model.identifiers import SlotId
from runctl.model.spec import ClusterSpec
from runctl.runs import exclusions
from runctl.runs.change import ControlChange

router = APIRouter()


@router.get("/exclusions")
async def list_exclusions(context: Context, _: Viewer) -> list[ExclusionInfo]:
    """List the exclusions that are in force or wait for a dump to end."""
    control = await context.get_service(StoreGuard).read_verified(lambda: read_control(context))
    return _describe_exclusions(control)


@router.post("/slots/exclude")
async def exclude_slots(context: Context, principal: Operator, request: ExcludeRequest) -> ExclusionList:
    """Stop capturing slots. During a dump, the exclusion starts when the dump ends."""

    def apply_exclusion(change: ControlChange, slots: frozenset[SlotId]) -> None:
        exclusions.exclude_slots(change, slots, request.applies_to_dumps, request.reason)

    return await _change_exclusions(context, principal, "exclude", request, apply_exclusion)


@router.post("/slots/include")
async def include_slots(context: Context, principal: Operator, request: IncludeRequest) -> ExclusionList:
    """End the exclusion of slots. It needs a controller, because an excluded slot may have no writer."""

    def apply_inclusion(change: ControlChange, slots: frozenset[SlotId]) -> None:
        exclusions.include_slots(change, slots, request.reason)

    return await _change_exclusions(context, principal, "include", request, apply_inclusion, needs_health=True)


def _describe_exclusions(control: ControlRecord) -> list[ExclusionInfo]:
    return list(map(build_exclusion_info, [*exclusions.list_active_exclusions(control), *control.deferred_exclusions]))


def _resolve_slots(spec: ClusterSpec, request: IncludeRequest) -> frozenset[SlotId]:
    if bool(request.slots) == (request.module is not None):
        raise BadInputError("name either slots, such as 0-3,7, or a module with --module")
    if request.module is None:
        check_slots_exist(spec, request.slots)
        return frozenset(request.slots)
    if slots := frozenset(slot.slot for slot in spec.slots if slot.module == request.module):
        return slots
    raise NotFoundError.from_name("module", request.module, {slot.module for slot in spec.slots})


async def _change_exclusions(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request: IncludeRequest,
    transition: Callable[[ControlChange, frozenset[SlotId]], None],
    needs_health: bool = False,
) -> ExclusionList:
    async def resolve_target() -> list[str]:
        return list_slot_partitions(context.spec, _resolve_slots(context.spec, request))

    def apply_transition(change: ControlChange, _: Sequence[Condition]) -> ExclusionList:
        transition(change, _resolve_slots(change.spec, request))
        return ExclusionList(exclusions=_describe_exclusions(change.control))

    return await commit_control_command(
        context,
        principal,
        kind,
        request,
        ExclusionList,
        apply_transition,
        resolve_target=resolve_target,
        needs_health=needs_health,
    )
