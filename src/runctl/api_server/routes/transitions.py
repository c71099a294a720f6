"""The commands of the partition state machine."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from functools import partial
from operator import attrgetter
from typing import Any

from fastapi import APIRouter, Response
from msgspec.structs import asdict, replace

from runctl.api.errors import (
    ApiError,
    BadInputError,
    CommandFailedError,
    OutcomeUnknownError,
    UnauthenticatedError,
    UnavailableError,
)
from runctl.api.schemas.base import ResponseModel
from runctl.api.schemas.runs import (
    ConfigureRequest,
    NextRunRequest,
    PartitionInfo,
    PartitionRequest,
    QueueRequest,
    QueueRunRequest,
    RemoveQueuedRunRequest,
    RunInfo,
    RunRequest,
    RunResult,
    RunTypeInfo,
    StartRunRequest,
)
from runctl.api.schemas.tokens import Principal
from runctl.api.targets import resolve_partition
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import ResponseT, complete_command, confirm_command, derive_second_request_id
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.control_commands import (
    WINDOW_CONFIRMATION_TIMEOUT_S,
    StoredResult,
    WarnedResponse,
    commit_control_command,
    confirm_opened_windows,
    get_mirrored_control,
    wait_for_transition,
)
from runctl.api_server.run_registry import read_numbered_record, read_snapshot
from runctl.api_server.run_views import build_partition_info, build_run_info, count_missing_ticks
from runctl.api_server.window_delivery import WindowDelivery
from runctl.model.control import ControlRecord, PartitionState, RunRecord, RunSettings, RunState
from runctl.model.default_run_type import get_default_run_type
from runctl.model.health import Condition, format_slots
from runctl.model.identifiers import RunNumber
from runctl.protocol.queries import GetHealth
from runctl.runs import transitions
from runctl.runs.change import ControlChange
from runctl.runs.opened_slots import list_opened_slots
from runctl.runs.parameters import ParameterError, Parameters, check_overrides, parse_assignments
from runctl.runs.run_types import build_run_settings, get_declared_parameters
from runctl.runs.tables import CONTROL, RUNS
from runctl.transport.errors import TransportError

router = APIRouter()

_WARNING_TIMEOUT_S = 0.5

RunTransition = Callable[[ControlChange, str, Sequence[Condition]], RunNumber]


class _PartitionOutcome(ResponseModel):
    partition: PartitionInfo
    sequence: int


class _RunOutcome(WarnedResponse):
    run: RunInfo
    sequence: int
    # The settings of the run that starts once `run` has stopped and the partition is configured for them.
    pending_settings: dict[str, Any] | None = None
    pending_queue_number: int | None = None


class _StartOutcome(ResponseModel):
    """The first transaction of a start either opens `run`, or leaves `partition` configuring."""

    run: RunInfo | None = None
    partition: PartitionInfo | None = None
    sequence: int
    has_changed_partition: bool = False


@router.get("/run-types")
async def list_run_types(context: Context, _: Viewer, response: Response) -> list[RunTypeInfo]:
    """List the declared run types with their parameters and defaults."""
    context.mark_spec_reply(response)
    default_name = get_default_run_type(context.spec)
    return [RunTypeInfo(**asdict(spec), is_default=spec.name == default_name) for spec in context.spec.run_types]


@router.post("/partitions/configure")
async def configure_partition(
    context: Context, principal: Operator, request: ConfigureRequest, wait: bool = True
) -> PartitionInfo:
    """Make the partition's declared processes ready for a run. If a required one fails, the response names it."""

    def apply_configure(change: ControlChange, name: str) -> None:
        transitions.configure_partition(change, name, request.run_type, _resolve_overrides(change, request))

    outcome = await _change_partition(context, principal, "configure", request, apply_configure)
    if not wait:
        return outcome.partition
    return await complete_command(context, request, PartitionInfo, lambda: _wait_for_configure(context, outcome))


@router.post("/partitions/scrap")
async def scrap_partition(
    context: Context, principal: Operator, request: PartitionRequest, wait: bool = True
) -> PartitionInfo:
    """Return an idle partition to the initial state."""
    outcome = await _change_partition(context, principal, "scrap", request, transitions.scrap_partition)
    if wait:
        await _wait_for_partition(context, outcome)
    return outcome.partition


@router.post("/queue")
async def enqueue_run(context: Context, principal: Operator, request: QueueRunRequest) -> PartitionInfo:
    """Append a timed run to the queue. Each rollover starts the first queued run."""

    def apply_enqueue(change: ControlChange, name: str) -> None:
        settings = _build_settings(change, request)
        if settings.duration_s is None:
            raise BadInputError(
                f"a queued run needs --duration, because run type {settings.run_type} has no duration_s"
            )
        transitions.enqueue_run(change, name, settings)

    return (await _change_partition(context, principal, "enqueue", request, apply_enqueue)).partition


@router.post("/queue/remove")
async def remove_queued_run(context: Context, principal: Operator, request: RemoveQueuedRunRequest) -> PartitionInfo:
    """Remove one queued run."""

    def apply_removal(change: ControlChange, name: str) -> None:
        transitions.check_queue_digest(change, name, request.queue_digest)
        if request.id:
            transitions.remove_queued_run(change, name, request.id)
        elif request.position:
            is_verified = request.queue_digest is not None
            run_id = transitions.resolve_queue_position(change, name, request.position, is_verified)
            transitions.remove_queued_run(change, name, run_id)

    return (await _change_partition(context, principal, "dequeue", request, apply_removal)).partition


@router.post("/queue/clear")
async def clear_queue(context: Context, principal: Operator, request: QueueRequest) -> PartitionInfo:
    """Remove every queued run. Unless the queue is empty, it needs `queue_digest`."""

    def apply_clear(change: ControlChange, name: str) -> None:
        transitions.require_queue_digest(change, name, request.queue_digest)
        transitions.clear_queue(change, name)

    return (await _change_partition(context, principal, "clear_queue", request, apply_clear)).partition


@router.post("/runs/start")
async def start_run(context: Context, principal: Operator, request: StartRunRequest, wait: bool = True) -> RunResult:
    """Start a run, configuring the partition first if needed."""
    given_settings = RunSettings(**request.model_dump(include=set(RunSettings.__struct_fields__), exclude_none=True))
    if request.is_untimed and (request.duration_s or request.from_queue):
        raise BadInputError("--untimed cannot be combined with --duration or --queued")
    if request.from_queue and (given_settings != RunSettings() or request.parameters or request.parameter_assignments):
        raise BadInputError(
            "a queued run has its own settings; omit --type, --raw, --duration, --parameter and --comment"
        )

    def apply_start(change: ControlChange, name: str, conditions: Sequence[Condition]) -> RunNumber:
        return transitions.start_run(change, name, _resolve_start_settings(change, name, request), conditions)

    def start_or_configure(change: ControlChange, name: str, conditions: Sequence[Condition]) -> _StartOutcome:
        settings = _resolve_start_settings(change, name, request)
        if not transitions.configure_for_start(change, name, settings, conditions):
            return _StartOutcome(**dict(_build_run_outcome(change, name, apply_start(change, name, conditions))))
        outcome = _build_partition_outcome(change, name)
        return _StartOutcome(**dict(outcome), has_changed_partition=not change.is_empty)

    first = await _commit_partition_command(
        context, principal, "start", request, _StartOutcome, start_or_configure, needs_health=True
    )
    if first.run:
        outcome = _RunOutcome(run=first.run, sequence=first.sequence)
    else:
        outcome = await _start_after_configure(context, principal, request, first, apply_start)
    return RunResult(**dict(outcome.run), is_finished=wait and await _wait_for_run(context, outcome))


@router.post("/runs/next")
async def start_next_run(
    context: Context, principal: Operator, request: NextRunRequest, wait: bool = True
) -> RunResult:
    """End the current run and start another, at the same tick unless it needs a configure. Return the new run."""

    def apply_next(change: ControlChange, name: str, conditions: Sequence[Condition]) -> RunNumber:
        transitions.check_queue_digest(change, name, request.queue_digest)
        if request.queue_digest is None:
            transitions.check_queue_head_actor(change, name)
        return transitions.start_next_run(change, name, request.run_number, conditions)

    outcome = await _change_run(context, principal, "next", request, apply_next, needs_health=True)
    if outcome.run.state is RunState.STOPPING:
        complete = partial(_wait_for_pending_start, context, request, outcome, wait)
        return await complete_command(context, request, RunResult, complete, attrgetter("is_finished"))
    return RunResult(**dict(outcome.run), is_finished=wait and await _wait_for_run(context, outcome))


@router.post("/runs/stop")
async def stop_run(context: Context, principal: Operator, request: RunRequest, wait: bool = True) -> RunResult:
    """Stop the current run. During a dump, the stop takes effect when the dump ends."""
    return await _change_current_run(context, principal, request, transitions.stop_run, wait, has_warnings=True)


@router.post("/runs/pause")
async def pause_run(context: Context, principal: Operator, request: RunRequest, wait: bool = True) -> RunResult:
    """Pause the current run. During a dump, the pause takes effect when the dump ends."""
    return await _change_current_run(context, principal, request, transitions.pause_run, wait)


@router.post("/runs/resume")
async def resume_run(context: Context, principal: Operator, request: RunRequest, wait: bool = True) -> RunResult:
    """Resume the paused run, or cancel a deferred pause."""
    return await _change_current_run(context, principal, request, transitions.resume_run, wait)


def _resolve_start_settings(change: ControlChange, name: str, request: StartRunRequest) -> RunSettings | None:
    """Check the preconditions of `request`. Return None for the first queued run."""
    transitions.check_last_run(change, name, request.last_run_number)
    transitions.check_queue_digest(change, name, request.queue_digest)
    if request.from_queue:
        if request.queue_digest is None:
            transitions.check_first_queued_run(change, name)
        return None
    settings = _build_settings(change, request)
    return replace(settings, duration_s=None) if request.is_untimed else settings


async def _start_after_configure(
    context: ApiContext, principal: Principal, request: StartRunRequest, first: _StartOutcome, start: RunTransition
) -> _RunOutcome:
    """The first transaction is committed, so no error may say that the command has changed nothing and never will."""
    assert first.partition
    name = first.partition.name
    await _wait_for_partition(context, _PartitionOutcome(partition=first.partition, sequence=first.sequence))
    second = request.model_copy(update={"request_id": derive_second_request_id(request.request_id), "partition": name})
    try:
        return await _change_run(context, principal, "start", second, start, needs_health=True)
    except (UnavailableError, UnauthenticatedError) as error:
        raise OutcomeUnknownError(f"the configure of partition {name} is recorded, but not the run: {error}") from error
    except ApiError as error:
        if error.status_code >= 500 or not first.has_changed_partition:
            raise
        raise CommandFailedError(
            f"the command began to configure partition {name}, but started no run: {error}"
        ) from error


def _build_settings(change: ControlChange, request: StartRunRequest | QueueRunRequest) -> RunSettings:
    overrides = request.model_dump(include=set(RunSettings.__struct_fields__))
    parameter_overrides = _resolve_overrides(change, request)
    return build_run_settings(change.spec, **overrides, parameter_overrides=parameter_overrides, operator=change.actor)


def _resolve_overrides(change: ControlChange, request: ConfigureRequest) -> Parameters:
    declared = get_declared_parameters(change.spec, request.run_type)
    try:
        overrides = parse_assignments(declared, request.parameter_assignments)
        if repeated_keys := overrides.keys() & request.parameters.keys():
            raise ParameterError(f"parameter {min(repeated_keys)!r} is given twice")
        overrides |= request.parameters
        check_overrides(declared, overrides)
    except ParameterError as error:
        raise BadInputError(str(error)) from error
    return overrides


def _describe_settings(settings: RunSettings) -> dict[str, Any]:
    return {name: getattr(settings, name) for name in RunSettings.__struct_fields__}


def _is_pending_run(stop: _RunOutcome, run: RunRecord) -> bool:
    """Another command can start a run with the same settings, so they decide only if a queue number was not stored."""
    if stop.pending_queue_number is not None and run.queue_number is not None:
        return run.queue_number == stop.pending_queue_number
    return stop.pending_settings in (None, _describe_settings(run.settings))


async def _wait_for_pending_start(
    context: ApiContext, request: NextRunRequest, stop: _RunOutcome, wait: bool
) -> RunResult:
    name = stop.run.partition

    def is_decided(control: ControlRecord) -> bool:
        partition = control.get_partition(name)
        has_next_run = partition.last_run_number > stop.run.number
        return has_next_run or not partition.is_start_pending or bool(partition.configure_failure)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if wait else WINDOW_CONFIRMATION_TIMEOUT_S):
            if await _wait_for_run(context, stop):
                await wait_for_transition(context, name, is_decided)
    # The mirror can be older than the command, and would then show no pending start either.
    control = (await context.read_record(CONTROL))[0] or ControlRecord()
    partition = control.get_partition(name)
    for number in range(stop.run.number + 1, control.last_run_number + 1):
        run, _ = await context.read_record(RUNS, number)
        if run is None or run.partition != name:
            continue
        if not _is_pending_run(stop, run):
            raise CommandFailedError(
                f"it only ended run {stop.run.number}: another command withdrew the following run, and "
                f"{run.settings.operator} has started run {number} instead"
            )
        # The controller has opened this run, and can fail before it tells the writers.
        slots = list_opened_slots(context.spec, ControlRecord(), replace(control, runs={run.number: run}))
        opened = StoredResult(opened_slots=format_slots(slots), schedule_version=control.schedule_version)
        confirm = partial(confirm_opened_windows, context.get_service(WindowDelivery), opened)
        await confirm_command(context, request, f"run-{number}", confirm)
        start = _RunOutcome(run=build_run_info(context.spec, run), sequence=partition.sequence)
        is_finished = wait and await _wait_for_run(context, start)
        return RunResult(**dict(start.run), is_finished=is_finished, warnings=stop.warnings)
    if not partition.is_start_pending and partition.last_run_number <= stop.run.number:
        raise CommandFailedError(f"it only ends run {stop.run.number}: another command withdrew the following run")
    cause = partition.configure_failure or "see `runctl get partitions`"
    raise OutcomeUnknownError(f"the end of run {stop.run.number} is recorded, but no run has followed it yet: {cause}")


async def _commit_partition_command(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request: PartitionRequest,
    response_type: type[ResponseT],
    apply_command: Callable[[ControlChange, str, Sequence[Condition]], ResponseT],
    needs_health: bool = False,
) -> ResponseT:
    name = ""

    async def resolve_target() -> list[str]:
        nonlocal name
        requested_name = request.partition
        run_number = request.run_number if isinstance(request, RunRequest) else None
        if requested_name is None and run_number is not None and len(context.spec.partitions) > 1:
            requested_name = (await read_numbered_record(context, RUNS, run_number)).partition
        name = resolve_partition(context.spec, requested_name).name
        return [name]

    return await commit_control_command(
        context,
        principal,
        kind,
        request,
        response_type,
        lambda change, conditions: apply_command(change, name, conditions),
        resolve_target=resolve_target,
        needs_health=needs_health,
    )


async def _change_partition(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request: PartitionRequest,
    transition: Callable[[ControlChange, str], None],
) -> _PartitionOutcome:
    def apply_transition(change: ControlChange, name: str, _: Sequence[Condition]) -> _PartitionOutcome:
        transition(change, name)
        return _build_partition_outcome(change, name)

    return await _commit_partition_command(context, principal, kind, request, _PartitionOutcome, apply_transition)


def _build_partition_outcome(change: ControlChange, name: str) -> _PartitionOutcome:
    info = build_partition_info(change.control, transitions.get_partition_spec(change.spec, name))
    return _PartitionOutcome(partition=info, sequence=change.control.get_partition(name).sequence)


def _build_run_outcome(change: ControlChange, name: str, number: RunNumber) -> _RunOutcome:
    partition = change.control.get_partition(name)
    pending_run = next(iter(partition.queue), None) if partition.is_start_pending else None
    return _RunOutcome(
        run=build_run_info(change.spec, change.control.runs[number]),
        sequence=partition.sequence,
        pending_settings=_describe_settings(pending_run) if pending_run else None,
        pending_queue_number=pending_run.queue_number if pending_run else None,
    )


async def _wait_for_partition(context: ApiContext, outcome: _PartitionOutcome) -> None:
    name = outcome.partition.name
    if not await wait_for_transition(
        context, name, lambda control: control.get_partition(name).finished_sequence >= outcome.sequence
    ):
        raise OutcomeUnknownError(f"no controller has finished the transition of partition {name}")


async def _wait_for_configure(context: ApiContext, outcome: _PartitionOutcome) -> PartitionInfo:
    """Return the result of this configure, which the partition's state shows only until later commands change it."""
    name = outcome.partition.name

    def has_ended(control: ControlRecord) -> bool:
        partition = control.get_partition(name)
        return partition.finished_sequence >= outcome.sequence or partition.sequence > outcome.sequence

    if not await wait_for_transition(context, name, has_ended):
        raise OutcomeUnknownError(f"no controller has finished the transition of partition {name}")
    if outcome.partition.state is PartitionState.CONFIGURED:
        return outcome.partition
    failure = transitions.find_configure_failure(get_mirrored_control(context).get_partition(name), outcome.sequence)
    if failure is None:
        raise OutcomeUnknownError(
            f"later commands have changed partition {name}, so the result of this configure is no longer known; "
            "see `runctl get partitions`, and use a new request ID to configure it again"
        )
    if failure:
        raise CommandFailedError(
            f"partition {name} could not be configured: {failure}; see `runctl get processes` and `runctl logs`"
        )
    return outcome.partition.model_copy(update={"state": PartitionState.CONFIGURED, "configure_failure": ""})


async def _change_run(
    context: ApiContext,
    principal: Principal,
    kind: str,
    request: PartitionRequest,
    transition: RunTransition,
    needs_health: bool = False,
) -> _RunOutcome:
    def apply_transition(change: ControlChange, name: str, conditions: Sequence[Condition]) -> _RunOutcome:
        return _build_run_outcome(change, name, transition(change, name, conditions))

    return await _commit_partition_command(
        context, principal, kind, request, _RunOutcome, apply_transition, needs_health
    )


async def _change_current_run(
    context: ApiContext,
    principal: Principal,
    request: RunRequest,
    transition: Callable[[ControlChange, str, int | None], RunNumber],
    wait: bool,
    has_warnings: bool = False,
) -> RunResult:
    """Return the run as the command left it, or its final record after a finished stop."""
    outcome = await _change_run(
        context,
        principal,
        transition.__name__,
        request,
        lambda change, name, _: transition(change, name, request.run_number),
    )

    async def wait_for_result() -> RunResult:
        is_finished = wait and await _wait_for_run(context, outcome)
        run = await read_numbered_record(context, RUNS, outcome.run.number)
        was_incomplete = outcome.run.state is RunState.STOPPING or outcome.run.deferred_action
        info = build_run_info(context.spec, run) if is_finished and was_incomplete else outcome.run
        # The cells are now busy committing the run's logs. They need not be asked again what is pending.
        run = replace(run, is_settled=run.is_settled or run.is_saved)
        snapshot = await read_snapshot(context, [run])
        counts = count_missing_ticks(snapshot.iterate_missing(run))
        fields = {"is_loss_known": counts.is_loss_known(info.state is RunState.STOPPED), "is_finished": is_finished}
        fields["is_loss_estimated"] = snapshot.has_estimated_loss(run)
        return RunResult.model_validate({**dict(info), **asdict(counts), **fields, "warnings": outcome.warnings})

    async def add_warnings() -> RunResult:
        result, warnings = await asyncio.gather(wait_for_result(), _list_stop_warnings(context, outcome.run.partition))
        return result.model_copy(update={"warnings": result.warnings + warnings})

    complete = add_warnings if has_warnings else wait_for_result
    return await complete_command(context, request, RunResult, complete, attrgetter("is_finished"))


async def _wait_for_run(context: ApiContext, outcome: _RunOutcome) -> bool:
    """Wait until the processes have followed, and every run that the command or an earlier one ended has stopped."""
    name, number, deferred_action = outcome.run.partition, outcome.run.number, outcome.run.deferred_action
    # A deferral leaves the sequence unchanged, so only a revision shows that the mirror includes the command.
    min_revision = (await context.read_record(CONTROL))[1] if deferred_action else 0

    def is_finished(control: ControlRecord) -> bool:
        partition = control.get_partition(name)
        runs = [run for run in control.runs.values() if run.partition == name and run.number <= number]
        return (
            context.mirror.get_view(CONTROL).get_revision() >= min_revision
            and partition.finished_sequence >= (partition.sequence if deferred_action else outcome.sequence)
            and not any(deferred_action and run.deferred_action is deferred_action for run in runs)
            and not any(
                run.state is RunState.STOPPING and (run.number < number or outcome.run.state is RunState.STOPPING)
                for run in runs
            )
        )

    return await wait_for_transition(context, name, is_finished)


async def _list_stop_warnings(context: ApiContext, name: str) -> list[str]:
    partition = next((partition for partition in context.spec.partitions if partition.name == name), None)
    with contextlib.suppress(TransportError):
        health = await context.controller.call(GetHealth(), _WARNING_TIMEOUT_S)
        if partition and (cause := transitions.describe_degradation(partition, health.conditions)):
            return [f"a new run would be refused, because {cause}"]
    return []
