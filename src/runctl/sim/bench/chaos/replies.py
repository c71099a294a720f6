"""What a trial's clients sent and were told, in the form that `runctl.sim.properties` checks."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from runctl.client.client import Client
from runctl.model.blocks import LogId
from runctl.model.health import Health
from runctl.model.identifiers import SlotId
from runctl.model.names import parse_slots
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import TickRange, subtract_ranges
from runctl.sim.bench.chaos.monitor import Execution
from runctl.sim.bench.chaos.schedule import OperatorCommand
from runctl.sim.bench.experiment import Experiment
from runctl.sim.bench.pollers import HealthReply
from runctl.sim.frontend.clock import GeneratorClock
from runctl.sim.linearizability.history import Command, Operation, Result
from runctl.sim.properties.alerts import AcknowledgedAlert
from runctl.sim.properties.health import HealthClaim


def collect_exclusions(executions: Sequence[Execution], clock: GeneratorClock) -> dict[SlotId, list[TickRange]]:
    exclusions: defaultdict[SlotId, list[TickRange]] = defaultdict(list)
    for execution in executions:
        if execution.action.kind is OperatorCommand.EXCLUDE:
            for slot in parse_slots(execution.action.target.removeprefix("slots/")):
                exclusions[slot].append((clock.to_tick(execution.start_time), clock.to_tick(execution.end_time)))
    return exclusions


def iterate_health_claims(
    experiment: Experiment, replies: Sequence[HealthReply], operations: Sequence[Operation]
) -> Iterator[HealthClaim]:
    spec, to_tick = experiment.spec, experiment.clock.to_tick
    partition_slots = {
        partition.name: {slot.slot for slot in spec.slots if slot.module in partition.modules}
        for partition in spec.partitions
    }
    for partition, health, request_time, reply_time in replies:
        if health is not Health.DEGRADED:
            description = f"partition {partition} was {health}"
            yield HealthClaim(description, partition_slots[partition], to_tick(request_time), to_tick(reply_time))
    for request_time, operation in _pair_with_first_attempts(operations):
        if operation.command in (Command.START, Command.NEXT) and operation.result is Result.APPLIED:
            ticks = to_tick(request_time), to_tick(operation.complete_time)
            yield HealthClaim(f"`run {operation.command}` was accepted", partition_slots[operation.partition], *ticks)


def iterate_racing_alerts(operations: Sequence[Operation], clock: GeneratorClock) -> Iterator[AcknowledgedAlert]:
    """The racing clients give no trigger time, so the server may choose any instant before its reply."""
    for request_time, operation in _pair_with_first_attempts(operations):
        if operation.alert_window:
            request_tick, reply_tick = clock.to_tick(request_time), clock.to_tick(operation.complete_time)
            yield AcknowledgedAlert(operation.request_id, reply_tick, request_tick, reply_tick, operation.alert_window)


def fetch_stored_ranges(client: Client, spec: ClusterSpec) -> dict[LogId, list[TickRange]]:
    """Return the ticks of dumps that are in no gap. `verify` and the audit prove that those are stored."""
    stored: defaultdict[LogId, list[TickRange]] = defaultdict(list)
    for dump in client.list_dumps():
        gaps = client.list_gaps(dump_number=dump.number)
        for slot in spec.slots:
            gap_ranges = [(gap.start_tick, gap.end_tick) for gap in gaps if gap.slot == slot.slot]
            stored[slot.slot, slot.dump_stream] += subtract_ranges([(dump.start_tick, dump.stop_tick)], gap_ranges)
    return stored


def _pair_with_first_attempts(operations: Sequence[Operation]) -> Iterator[tuple[float, Operation]]:
    """A retry returns the result of an earlier attempt, so a request counts from the `invoke_time` of its first."""
    first_times: dict[str, float] = {}
    for operation in operations:
        yield first_times.setdefault(operation.request_id, operation.invoke_time), operation
