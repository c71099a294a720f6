"""The state machine of a partition and its runs."""

from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from runctl import __version__
from runctl.model.control import (
    DeferredAction,
    PartitionRecord,
    PartitionState,
    ProcessTarget,
    QueuedRun,
    RunConfiguration,
    RunRecord,
    RunSettings,
    RunState,
)
from runctl.model.formatting import format_duration, format_tick
from runctl.model.health import Condition, Health
from runctl.model.identifiers import RunNumber
from runctl.model.processes import ReplicaRecord, build_replica_specs, find_followed_partition
from runctl.model.spec import ClusterSpec, PartitionSpec
from runctl.model.ticks import MAX_TICK, Tick, ceil_to_grid, clip_ranges, to_ticks
from runctl.runs.change import ControlChange
from runctl.runs.coverage import build_slot_groups
from runctl.runs.parameters import Parameters
from runctl.runs.run_types import find_configuration, resolve_run_type
from runctl.transport.errors import RefusedError

SettingsT = TypeVar("SettingsT", bound=RunSettings)

# These bound the size of the control record.
MAX_UNSETTLED_RUN_COUNT = 100
MAX_QUEUE_LENGTH = 50
MAX_PAUSE_COUNT = 200
# How long the end of a run or dump waits for its slots. It then closes with pending ticks.
SAVE_TIMEOUT_S = 5.0
# Added to the processes' own timeouts, so that their report normally arrives first.
PROCESS_REPORT_MARGIN_S = 2.0
# A rollover to other parameters that is paused at once is a stop, a scrap, a configure, a start and a pause.
MAX_TRANSITION_COUNT = 5


def get_partition_spec(spec: ClusterSpec, name: str) -> PartitionSpec:
    return next(partition for partition in spec.partitions if partition.name == name)


def count_process_transitions(spec: ClusterSpec, partition: PartitionRecord) -> int:
    """Return the number of consecutive transitions that a process gets time for, to reach `partition.target`."""
    if partition.target.run_number is not None:
        return MAX_TRANSITION_COUNT
    # A change of run type or parameters is a scrap and then a configure. One more is for the previous command's
    # transition, which may still be in flight.
    return 3 if spec.run_types or partition.state is PartitionState.CONFIGURING else 2


def compute_process_timeout(
    spec: ClusterSpec, replicas: Iterable[ReplicaRecord], name: str, transition_count: int
) -> float:
    """Return how long `transition_count` transitions wait for the processes of partition `name`; 0 without any."""
    timeouts_by_order: dict[int, float] = {}
    for process in build_replica_specs(spec, replicas).values():
        if process.partition in (None, name) and (process.required or process.follows_run_state):
            timeouts_by_order[process.order] = max(
                process.transition_timeout_s, timeouts_by_order.get(process.order, 0)
            )
    return transition_count * sum(timeouts_by_order.values()) + PROCESS_REPORT_MARGIN_S if timeouts_by_order else 0.0


def describe_degradation(partition: PartitionSpec, conditions: Sequence[Condition]) -> str:
    """Return why health forbids a new run in `partition`, or an empty string."""
    causes = [
        f"{condition.cause} ({condition.remedy})"
        for condition in conditions
        if condition.health is Health.DEGRADED and condition.affects_partition(partition)
    ]
    return f"partition {partition.name} is degraded: {'; '.join(causes)}" if causes else ""


def configure_partition(
    change: ControlChange, name: str, run_type: str | None = None, overrides: Parameters | None = None
) -> None:
    _check_no_run(change, name, "configure")
    configuration = find_configuration(change.spec, resolve_run_type(change.spec, run_type).name, overrides or {})
    target = ProcessTarget(state=PartitionState.CONFIGURED, configuration=configuration)
    partition = change.control.get_partition(name)
    if partition.state is PartitionState.INITIAL or partition.target.configuration != configuration:
        change.update_partition(name, target, state=PartitionState.CONFIGURING, configure_failure="")
        suffix = f" for run type {configuration.run_type}" if configuration else ""
        change.add_event("partition_configuring", f"configuring partition {name}{suffix}")


def finish_configuring(change: ControlChange, name: str, failures: Sequence[str]) -> None:
    """`failures` has one message for each required process that did not become ready."""
    if failures:
        cause = "; ".join(failures)
        change.update_partition(name, ProcessTarget(), state=PartitionState.INITIAL, configure_failure=cause)
        change.add_event("configure_failed", f"partition {name} returned to initial: {cause}")
    else:
        change.update_partition(name, state=PartitionState.CONFIGURED, configure_failure="")


def find_configure_failure(partition: PartitionRecord, sequence: int) -> str | None:
    """Return why the ended configure with `sequence` failed, "" for success, or None if later commands hide that."""
    if partition.finished_sequence < sequence:
        return "another command replaced this one before the processes were ready"
    if partition.sequence == sequence:
        return ""
    if partition.sequence > sequence + 1:
        return None
    if partition.state is PartitionState.INITIAL:
        return partition.configure_failure or None
    return "" if partition.run_number or partition.finished_sequence == sequence else None


def scrap_partition(change: ControlChange, name: str) -> None:
    _check_no_run(change, name, "scrap")
    _cancel_pending_start(change, name)
    if change.control.get_partition(name).state is not PartitionState.INITIAL:
        change.update_partition(name, ProcessTarget(), state=PartitionState.INITIAL)
        change.add_event("partition_scrapped", f"scrapped partition {name}")


def configure_for_start(
    change: ControlChange, name: str, settings: RunSettings | None, conditions: Sequence[Condition]
) -> bool:
    """Return whether `start_run` with these arguments must wait for a configure, and begin that if necessary."""
    _check_no_run(change, name, "start a run")
    _check_new_run_allowed(change, name, conditions)
    settings = settings or next(iter(change.control.get_partition(name).queue), None)
    if settings is None or not _describe_missing_configure(change, name, settings):
        return False
    configure_partition(change, name, settings.run_type, settings.parameter_overrides)
    return True


def _describe_missing_configure(change: ControlChange, name: str, settings: RunSettings) -> str:
    partition = change.control.get_partition(name)
    if partition.state is not PartitionState.CONFIGURED:
        cause = partition.configure_failure or f"its state is {partition.state}; repeat the command"
        return f"partition {name} is not configured: {cause}"
    configuration = find_configuration(change.spec, settings.run_type, settings.parameter_overrides)
    if partition.target.configuration != configuration:
        cause = f"partition {name} is not configured for run type {settings.run_type} with these parameters"
        return f"{cause}; repeat the command"
    return ""


def start_run(
    change: ControlChange, name: str, settings: RunSettings | None, conditions: Sequence[Condition]
) -> RunNumber:
    """With `settings=None`, start the first run of the queue."""
    _check_no_run(change, name, "start a run")
    _check_new_run_allowed(change, name, conditions)
    settings = settings or _pop_queue(change, name)
    if settings is None:
        raise RefusedError(f"the queue of partition {name} is empty; add a run with `runctl queue add`")
    if cause := _describe_missing_configure(change, name, settings):
        raise RefusedError(f"cannot start a run: {cause}")
    return _open_run(
        change, name, settings, change.take_tick(), change.control.get_partition(name).target.configuration
    )


def stop_run(change: ControlChange, name: str, expected_number: int | None) -> RunNumber:
    """A run that is already stopping is left as it is."""
    run = _get_expected_run(change, name, expected_number, "stop")
    _cancel_pending_start(change, name)
    if run.state is not RunState.STOPPING:
        _request_stop(change, run, "stop", None)
    return run.number


def start_next_run(
    change: ControlChange, name: str, expected_number: int | None, conditions: Sequence[Condition]
) -> RunNumber:
    """Return the new run, or the stopping one if the new run must wait for a configure."""
    run = _get_expected_run(change, name, expected_number, "roll over")
    if run.state is RunState.STOPPING:
        raise RefusedError(
            f"cannot roll over: run {run.number} is stopping; use `runctl run start` when it has stopped"
        )
    if run.deferred_action is DeferredAction.PAUSE:
        raise RefusedError(
            f"cannot roll over: run {run.number} pauses when the dump ends; wait for that, or withdraw the pause "
            "with `runctl run resume`"
        )
    _check_new_run_allowed(change, name, conditions)
    settings = _pop_queue(change, name) or replace(run.settings, operator=change.actor)
    return _roll_over_run(change, run, settings, "next", None)


def pause_run(change: ControlChange, name: str, expected_number: int | None) -> RunNumber:
    run = _get_expected_run(change, name, expected_number, "pause")
    if run.state is not RunState.RUNNING:
        raise RefusedError(f"cannot pause: run {run.number} is already {run.state}")
    if len(run.pauses) >= MAX_PAUSE_COUNT:
        raise RefusedError(f"run {run.number} has reached the limit of {MAX_PAUSE_COUNT} pauses; use `runctl run next`")
    if not change.must_defer:
        _begin_pause(change, run, change.take_tick())
    elif run.deferred_action is None:
        change.put_record(replace(run, deferred_action=DeferredAction.PAUSE))
        change.add_event("pause_deferred", f"run {run.number} pauses when the dump ends", run_number=run.number)
    return run.number


def resume_run(change: ControlChange, name: str, expected_number: int | None) -> RunNumber:
    """Also cancels a deferred pause."""
    run = _get_expected_run(change, name, expected_number, "resume")
    if run.deferred_action is DeferredAction.PAUSE:
        change.put_record(replace(run, deferred_action=None))
    elif run.state is RunState.PAUSED:
        pauses = tuple(clip_ranges(run.pauses, run.start_tick, change.take_tick()))
        _put_current_run(change, replace(run, state=RunState.RUNNING, pauses=pauses))
    else:
        raise RefusedError(f"cannot resume: run {run.number} is {run.state}, not paused")
    change.add_event("run_resumed", f"resumed run {run.number}", run_number=run.number)
    return run.number


def enqueue_run(change: ControlChange, name: str, settings: RunSettings) -> None:
    queue = change.control.get_partition(name).queue
    if len(queue) >= MAX_QUEUE_LENGTH:
        raise RefusedError(f"the queue of partition {name} has reached the limit of {MAX_QUEUE_LENGTH} runs")
    run = _assign_queue_id(change, name, settings)
    change.update_partition(name, queue=(*queue, run))
    if not queue:
        change.update_partition(name, queue_head_actor=change.actor)
    length = f" of {format_duration(run.duration_s)}" if run.duration_s else ""
    change.add_event("run_queued", f"queued a {run.run_type} run{length} as {run.id} in partition {name}")


def check_queue_digest(change: ControlChange, name: str, expected_digest: str | None) -> None:
    digest = change.control.get_partition(name).queue_digest
    if expected_digest is not None and expected_digest != digest:
        raise RefusedError(
            f"the queue of partition {name} has changed from {expected_digest[:400]} to {digest}; see `runctl queue`"
        )


def require_queue_digest(change: ControlChange, name: str, expected_digest: str | None) -> None:
    """Without `expected_digest`, a clear would also remove runs that were added after the operator read the queue."""
    partition = change.control.get_partition(name)
    if expected_digest is None and partition.queue:
        runs = ", ".join(f"{run.id} ({run.run_type})" for run in partition.queue)
        raise RefusedError(
            f"a clear must name the runs that it removes; the queue of partition {name} has {runs}; to remove them, "
            f"use `runctl queue clear --partition {name} --expect-queue {partition.queue_digest}`"
        )
    check_queue_digest(change, name, expected_digest)


def check_first_queued_run(change: ControlChange, name: str) -> None:
    """For a start that names no queue. As in `resolve_queue_position`, only the first run ever queued is certain."""
    partition = change.control.get_partition(name)
    if partition.queue and (run := partition.queue[0]).queue_number != 1:
        raise RefusedError(
            f"the queue of partition {name} has moved, and now begins with the {run.run_type} run {run.id}; to start "
            f"that one, use `runctl run start --queued --partition {name} --expect-queue {partition.queue_digest}`"
        )


def check_queue_head_actor(change: ControlChange, name: str) -> None:
    """A `run next` that names no queue expects the first run that its caller's own commands have left.

    Otherwise, a rollover or another operator's command just before it would make it start the following run.
    """
    partition = change.control.get_partition(name)
    if partition.queue and (run := partition.queue[0]).queue_number != 1 and partition.queue_head_actor != change.actor:
        raise RefusedError(
            f"a rollover or another operator has moved the queue of partition {name}, which now begins with the "
            f"{run.run_type} run {run.id}; to start that one, use `runctl run next --partition {name} "
            f"--expect-queue {partition.queue_digest}`"
        )


def check_last_run(change: ControlChange, name: str, expected_number: int | None) -> None:
    """A start that was delayed while someone else started and stopped a run would otherwise open an unwanted one."""
    last_number = change.control.get_partition(name).last_run_number
    if expected_number is not None and last_number > expected_number:
        raise RefusedError(f"run {last_number} has started in partition {name} since this start was requested")


def resolve_queue_position(change: ControlChange, name: str, position: int, is_queue_verified: bool) -> str:
    """Return the ID of the run at `position`, which counts from 1.

    A rollover moves every run up, and can happen just after the operator has read the queue. So unless the caller has
    verified the queue, a position is accepted only while its run is the first that ever had it.
    """
    queue = change.control.get_partition(name).queue
    if position > len(queue):
        raise RefusedError(f"the queue of partition {name} has no position {position}; its length is {len(queue)}")
    run = queue[position - 1]
    if not is_queue_verified and run.queue_number != position:
        raise RefusedError(
            f"the queue of partition {name} has moved, and position {position} now has the {run.run_type} run "
            f"{run.id}; to remove that one, use `runctl queue remove {run.id}`"
        )
    return run.id


def remove_queued_run(change: ControlChange, name: str, run_id: str) -> None:
    queue = change.control.get_partition(name).queue
    removed = next((run for run in queue if run.id == run_id), None)
    if removed is None:
        raise RefusedError(
            f"the queue of partition {name} has no run {run_id}: it has started or was removed; see `runctl queue`"
        )
    if len(queue) == 1:
        _withdraw_pending_start(change, name)
    change.update_partition(name, queue=tuple(run for run in queue if run is not removed))
    if removed is queue[0]:
        change.update_partition(name, queue_head_actor=change.actor)
    change.add_event("run_dequeued", f"removed the {removed.run_type} run {run_id} from the queue of {name}")


def clear_queue(change: ControlChange, name: str) -> None:
    if change.control.get_partition(name).queue:
        _withdraw_pending_start(change, name)
        change.update_partition(name, queue=())
        change.add_event("queue_cleared", f"cleared the run queue of partition {name}")


def compute_due_tick(run: RunRecord, grid_ticks: int) -> Tick:
    """Return the tick at which the duration of `run` ends, or MAX_TICK if it has none or is stopping."""
    if run.settings.duration_s is None or run.state not in (RunState.RUNNING, RunState.PAUSED):
        return MAX_TICK
    return ceil_to_grid(run.start_tick + to_ticks(run.settings.duration_s), grid_ticks)


def apply_due_transitions(change: ControlChange, name: str, list_conditions: Callable[[], Sequence[Condition]]) -> None:
    """Apply a deferred command whose dump has ended, end a timed run, or advance a pending start."""
    if change.present_tick is None:
        return
    run, partition = change.control.get_current_run(name), change.control.get_partition(name)
    if run is None:
        if partition.is_start_pending:
            _advance_pending_start(change, name, list_conditions())
        return
    if run.deferred_action:
        if change.must_defer:
            return
        if run.deferred_action is DeferredAction.STOP:
            _end_run(change, run, change.get_dump_stop_tick())
        else:
            _begin_pause(change, run, change.take_tick(change.get_dump_stop_tick()))
        return
    due_tick = compute_due_tick(run, change.spec.grid_ticks)
    if change.present_tick < due_tick:
        return
    if not run.settings.rolls_over and not partition.queue:
        _request_stop(change, run, "duration", due_tick)
    # A required process that is still starting this run would skip the next one.
    elif partition.finished_sequence < partition.sequence and _has_required_follower(change, name):
        return
    # A rollover would undo an operator's pause, so it waits for the resume.
    elif run.state is RunState.RUNNING and not _describe_new_run_refusal(change, name, list_conditions()):
        _roll_over_run(change, run, _pop_queue(change, name) or run.settings, "duration", due_tick)


def close_run(change: ControlChange, number: RunNumber, is_settled: bool, has_pending_ticks: bool = False) -> None:
    """Finish the stop of run `number`. Unless `is_settled`, its windows stay in the schedule."""
    run = change.control.runs[number]
    change.put_record(replace(run, state=RunState.STOPPED, is_saved=not has_pending_ticks, is_settled=is_settled))
    if change.control.get_partition(run.partition).run_number == number:
        change.update_partition(run.partition, state=PartitionState.CONFIGURED, run_number=None)
    if run.state is not RunState.STOPPED:
        suffix = f" with pending ticks; `runctl get gaps --run {number}` lists them" if has_pending_ticks else ""
        change.add_event("run_stopped", f"run {number} stopped{suffix}", run_number=number)
    elif is_settled:
        change.add_event("run_settled", f"run {number} is settled", run_number=number)


def _check_no_run(change: ControlChange, name: str, action: str) -> None:
    if run := change.control.get_current_run(name):
        remedy = "wait until it has stopped" if run.state is RunState.STOPPING else "stop it first"
        raise RefusedError(
            f"cannot {action}: run {run.number}, started by {run.settings.operator}, is {run.state} "
            f"in partition {name}; {remedy}"
        )


def _describe_new_run_refusal(change: ControlChange, name: str, conditions: Sequence[Condition]) -> str:
    if len(change.control.runs) >= MAX_UNSETTLED_RUN_COUNT:
        return f"{len(change.control.runs)} runs have pending ticks; restore their storage or use `runctl declare-lost`"
    return describe_degradation(get_partition_spec(change.spec, name), conditions)


def _check_new_run_allowed(change: ControlChange, name: str, conditions: Sequence[Condition]) -> None:
    if cause := _describe_new_run_refusal(change, name, conditions):
        raise RefusedError(f"cannot start a run: {cause}")


def _get_expected_run(change: ControlChange, name: str, expected_number: int | None, action: str) -> RunRecord:
    run = change.control.get_current_run(name)
    if run is not None and expected_number in (None, run.number):
        return run
    subject = "" if expected_number is None else f" run {expected_number}"
    cause = f"the current run of partition {name} is {run.number}" if run else f"partition {name} has no open run"
    raise RefusedError(f"cannot {action}{subject}: {cause}; see `runctl get runs`")


def _copy_settings(settings: RunSettings, result_type: type[SettingsT]) -> SettingsT:
    return result_type(**{name: getattr(settings, name) for name in RunSettings.__struct_fields__})


def _assign_queue_id(change: ControlChange, name: str, settings: RunSettings) -> QueuedRun:
    number = change.control.get_partition(name).last_queue_number + 1
    change.update_partition(name, last_queue_number=number)
    return replace(_copy_settings(settings, QueuedRun), queue_number=number)


def _pop_queue(change: ControlChange, name: str) -> RunSettings | None:
    queue = change.control.get_partition(name).queue
    if not queue:
        return None
    change.update_partition(name, queue=queue[1:])
    # A start that has waited for a configure only completes the command or rollover that requested it.
    if not change.original.get_partition(name).is_start_pending:
        change.update_partition(name, queue_head_actor=change.actor)
    return queue[0]


def _has_required_follower(change: ControlChange, name: str) -> bool:
    return any(
        process.required and find_followed_partition(change.spec, process) == name
        for process in build_replica_specs(change.spec, change.replicas).values()
    )


def _cancel_pending_start(change: ControlChange, name: str) -> None:
    if change.control.get_partition(name).is_start_pending:
        change.update_partition(name, is_start_pending=False)


def _withdraw_pending_start(change: ControlChange, name: str) -> None:
    """Also end its configure, which would otherwise fail again and keep the operator from starting another run."""
    partition = change.control.get_partition(name)
    if partition.is_start_pending:
        change.update_partition(name, is_start_pending=False, configure_failure="")
        if partition.state is PartitionState.CONFIGURING:
            change.update_partition(name, ProcessTarget(), state=PartitionState.INITIAL)


def _advance_pending_start(change: ControlChange, name: str, conditions: Sequence[Condition]) -> None:
    """A failed configure is repeated once the failed process is running again."""
    partition = change.control.get_partition(name)
    if not partition.queue:
        _cancel_pending_start(change, name)
    elif partition.finished_sequence == partition.sequence and not _describe_new_run_refusal(change, name, conditions):
        configure_partition(change, name, partition.queue[0].run_type, partition.queue[0].parameter_overrides)
        if change.control.get_partition(name).state is PartitionState.CONFIGURED:
            start_run(change, name, None, conditions)
        else:
            change.update_partition(name, configure_failure=partition.configure_failure)


def _put_current_run(change: ControlChange, run: RunRecord) -> None:
    state = PartitionState(run.state)
    change.put_record(run)
    target = replace(change.control.get_partition(run.partition).target, state=state, run_number=run.number)
    change.update_partition(run.partition, target, state=state, run_number=run.number)


def _open_run(
    change: ControlChange, name: str, settings: RunSettings, start_tick: Tick, configuration: RunConfiguration | None
) -> RunNumber:
    spec = change.spec
    modules = get_partition_spec(spec, name).modules
    run = RunRecord(
        number=RunNumber(change.control.last_run_number + 1),
        partition=name,
        state=RunState.RUNNING,
        settings=_copy_settings(settings, RunSettings),
        queue_number=settings.queue_number if isinstance(settings, QueuedRun) else 0,
        parameters=configuration.parameters if configuration else {},
        start_tick=start_tick,
        slot_groups=build_slot_groups(slot for slot in spec.slots if slot.module in modules),
        pretrigger_ticks=ceil_to_grid(to_ticks(spec.dump.pretrigger_s), spec.grid_ticks) + spec.grid_ticks,
        trigger_tail_ticks=ceil_to_grid(to_ticks(spec.ring_depth_s), spec.grid_ticks) if spec.trigger_types else 0,
        config_generation=spec.generation,
        software_version=__version__,
    )
    change.update_control(last_run_number=run.number)
    target = replace(change.control.get_partition(name).target, configuration=configuration)
    change.update_partition(name, target, is_start_pending=False, last_run_number=run.number)
    _put_current_run(change, run)
    time_text = format_tick(start_tick, spec.utc_offset_s)
    message = f"started {settings.run_type} run {run.number} in partition {name} at {time_text}"
    change.add_event("run_started", message, run_number=run.number)
    return run.number


def _begin_pause(change: ControlChange, run: RunRecord, tick: Tick) -> None:
    pauses = (*run.pauses, (tick, MAX_TICK))
    _put_current_run(change, replace(run, state=RunState.PAUSED, pauses=pauses, deferred_action=None))
    time_text = format_tick(tick, change.spec.utc_offset_s)
    change.add_event("run_paused", f"paused run {run.number} at {time_text}", run_number=run.number)


def _request_stop(change: ControlChange, run: RunRecord, end_reason: str, due_tick: Tick | None) -> None:
    run = replace(run, state=RunState.STOPPING, end_reason=end_reason, stopped_by=change.actor)
    change.update_partition(run.partition, state=PartitionState.STOPPING)
    if change.must_defer:
        change.put_record(replace(run, deferred_action=DeferredAction.STOP))
        change.add_event("stop_deferred", f"run {run.number} stops when the dump ends", run_number=run.number)
    else:
        _end_run(change, run, due_tick)


def _end_run(change: ControlChange, run: RunRecord, due_tick: Tick | None) -> Tick:
    stop_tick = change.take_tick(due_tick, min_tick=run.start_tick + 1)
    pauses = tuple(clip_ranges(run.pauses, run.start_tick, stop_tick))
    change.put_record(replace(run, state=RunState.STOPPING, stop_tick=stop_tick, pauses=pauses, deferred_action=None))
    target = change.control.get_partition(run.partition).target
    change.update_partition(run.partition, replace(target, state=PartitionState.CONFIGURED, run_number=None))
    time_text = format_tick(stop_tick, change.spec.utc_offset_s)
    change.add_event("run_stopping", f"run {run.number} ends at {time_text}", run_number=run.number)
    return stop_tick


def _roll_over_run(
    change: ControlChange, run: RunRecord, settings: RunSettings, end_reason: str, due_tick: Tick | None
) -> RunNumber:
    partition = change.control.get_partition(run.partition)
    configuration = find_configuration(change.spec, settings.run_type, settings.parameter_overrides)
    if not isinstance(settings, QueuedRun) and settings.run_type not in change.spec.run_types_by_name:
        # A run whose type has left the configuration file repeats with its parameters.
        configuration = partition.target.configuration
    if configuration != partition.target.configuration and _has_required_follower(change, run.partition):
        queued_run = settings if isinstance(settings, QueuedRun) else _assign_queue_id(change, run.partition, settings)
        change.update_partition(run.partition, queue=(queued_run, *partition.queue), is_start_pending=True)
        _request_stop(change, run, end_reason, due_tick)
        return run.number
    stop_tick = _end_run(change, replace(run, end_reason=end_reason, stopped_by=change.actor), due_tick)
    return _open_run(change, run.partition, settings, stop_tick, configuration)
