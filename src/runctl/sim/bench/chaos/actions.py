"""Performs one fault or operator command on a cluster, and reverts it after its duration."""

import contextlib
import time
from collections.abc import Callable, Iterator

from runctl.api.errors import (
    CommandFailedError,
    CommandRefusedError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from runctl.client.client import Client
from runctl.model.identifiers import NodeKind
from runctl.model.names import parse_slots
from runctl.sim.bench.chaos.schedule import Action, CompoundFault, OperatorCommand, RackFault, choose_long_lived_nodes
from runctl.sim.bench.experiment import wait_until
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.errors import SimulationError
from runctl.sim.faults import ALL_SERVERS, FaultKind, list_process_targets
from runctl.sim.frontend.clock import open_clock
from runctl.sim.properties.alerts import AcknowledgedAlert

KILL_TIME_FRACTION = 0.9
STARVED_CPU_PERCENT = 1
RACK_FAULT_INTERVAL_S = 0.5


def perform_action(cluster: SimulatedCluster, action: Action, alerts: list[AcknowledgedAlert]) -> str:
    """Return when `action` has ended. The result is empty, or says why it had no effect or an unknown one.

    An alert that is acknowledged is appended to `alerts`.
    """
    try:
        if isinstance(action.kind, FaultKind):
            _inject_fault(cluster, action)
        elif isinstance(action.kind, CompoundFault):
            _stop_control_plane(cluster, action)
        elif action.kind is RackFault.RESTART_WAVE:
            _restart_racks(cluster, action)
        elif isinstance(action.kind, RackFault):
            _cut_rack_power(cluster, action)
        elif action.kind is OperatorCommand.ALERT:
            alerts.append(_send_alert(cluster))
        else:
            _send_command(cluster.client, action)
    # NotFoundError: a declared process has exited since it was observed.
    except (CommandFailedError, CommandRefusedError, NotFoundError, OutcomeUnknownError, UnavailableError) as error:
        return str(error)
    except SimulationError as error:
        # The target may hold nothing to corrupt.
        if action.kind is not FaultKind.CORRUPT_DISK:
            raise
        return str(error)
    return ""


def _inject_fault(cluster: SimulatedCluster, action: Action) -> None:
    options = action.options.copy()
    if action.duration_s:
        # `restore` would also end the other faults on the target.
        options["duration_s"] = action.duration_s
    cluster.inject_fault(action.kind, action.target, **options)
    time.sleep(action.duration_s)
    if action.kind is FaultKind.FAILING_DISK:
        # A failed disk stays out of service until an operator restarts its node.
        for node in cluster.spec.list_nodes(NodeKind.STORAGE):
            if node.name in action.impact.unavailable_nodes:
                cluster.inject_fault(FaultKind.KILL, f"process/{node.name}")


def _stop_control_plane(cluster: SimulatedCluster, action: Action) -> None:
    """Agents restart a killed process at once, so `kill` pauses the processes for the outage and then kills them."""
    method, _, selection = action.target.partition("/")
    names = selection.split(",")
    if names[0] in cluster.spec.nodes_by_name:
        kinds, targets = [], [f"process/{name}" for name in names]
    else:
        kinds = list(map(NodeKind, names))
        targets = list_process_targets(cluster.spec, *kinds)
    if method == FaultKind.NETWORK_PARTITION:
        peers = [f"role/{kind}" for kind in kinds]
        cluster.inject_fault(method, ALL_SERVERS, peers=peers, duration_s=action.duration_s)
    elif method == FaultKind.SLOW_CPU:
        cluster.inject_fault(method, *targets, cpu_percent=STARVED_CPU_PERCENT, duration_s=action.duration_s)
    else:
        cluster.inject_fault(FaultKind.PAUSE, *targets, duration_s=action.duration_s)
    time.sleep(action.duration_s * KILL_TIME_FRACTION)
    if method == FaultKind.KILL:
        long_lived_targets = {f"process/{name}" for name in choose_long_lived_nodes(cluster.spec)}
        cluster.inject_fault(method, *set(targets) - long_lived_targets)
    time.sleep(action.duration_s * (1 - KILL_TIME_FRACTION))


def _cut_rack_power(cluster: SimulatedCluster, action: Action) -> None:
    """The controllers and etcd members of a rack that returns are not paused again."""
    targets = [f"rack/{rack}" for rack in action.target.removeprefix("racks/").split(",")]
    control_targets = list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.ETCD)
    end_time = cluster.inject_fault(FaultKind.PAUSE, *control_targets, duration_s=action.duration_s) + action.duration_s
    for index, target in enumerate(targets):
        time.sleep(RACK_FAULT_INTERVAL_S)
        remaining_s = max(RACK_FAULT_INTERVAL_S, end_time - time.monotonic())
        if action.kind is RackFault.POWER_CYCLES:
            remaining_s /= len(targets) - index
        cluster.inject_fault(FaultKind.POWER_LOSS, target, duration_s=remaining_s)
        if action.kind is RackFault.POWER_CYCLES or target == targets[-1]:
            time.sleep(remaining_s)


def _restart_racks(cluster: SimulatedCluster, action: Action) -> None:
    """The kills take the first half of the outage, so the second shows whether every slot has resumed."""
    spec, racks = cluster.spec, action.target.removeprefix("racks/").split(",")
    control_targets = list_process_targets(spec, NodeKind.CONTROLLER, NodeKind.ETCD)
    end_time = cluster.inject_fault(FaultKind.PAUSE, *control_targets, duration_s=action.duration_s) + action.duration_s
    nodes = [*spec.list_nodes(NodeKind.READOUT), *spec.list_nodes(NodeKind.STORAGE)]
    for rack in racks:
        cluster.inject_fault(FaultKind.KILL, *(f"process/{node.name}" for node in nodes if node.server.rack == rack))
        time.sleep(action.duration_s / 2 / len(racks))
    time.sleep(max(0.0, end_time - time.monotonic()))


def _send_alert(cluster: SimulatedCluster) -> AcknowledgedAlert:
    clock = open_clock(cluster.frontends_directory)
    request_tick = clock.get_present_tick()
    result = cluster.client.send_alert()
    if result.start_tick is None or result.stop_tick is None:
        raise SimulationError(f"alert {result.alert_id} has disposition={result.disposition} and no window")
    window = result.start_tick, result.stop_tick
    return AcknowledgedAlert(result.alert_id, request_tick, request_tick, clock.get_present_tick(), window)


def _send_command(client: Client, action: Action) -> None:
    name = action.target.partition("/")[2]
    match action.kind:
        case OperatorCommand.MOVE:
            client.move_slots(parse_slots(name))
        case OperatorCommand.REBALANCE:
            client.rebalance_slots()
        case OperatorCommand.RESTART_PROCESS:
            if (pid := client.get_process(name).pid) is None:
                raise CommandRefusedError(f"process {name} is not running")
            client.restart_process(name, pid)
        case OperatorCommand.EXCLUDE:
            with _revert_on_exit(action, lambda: client.include_slots(parse_slots(name))):
                client.exclude_slots(parse_slots(name), "chaos benchmark")
                time.sleep(action.duration_s)
        case OperatorCommand.DRAIN:
            with _revert_on_exit(action, lambda: client.undrain_server(name)):
                client.drain_server(name)
                time.sleep(action.duration_s)
        case OperatorCommand.ROLLING_RESTART:
            deadline = time.monotonic() + action.duration_s
            with _revert_on_exit(action, lambda: _cancel_running_restart(client)):
                client.start_rolling_restart()
                wait_until(
                    lambda: time.monotonic() > deadline or name not in client.get_rolling_restart().remaining_racks,
                    f"rack {name} has restarted",
                )


def _cancel_running_restart(client: Client) -> None:
    """The reply to the start may have been lost, so the ID is read from the cluster."""
    client.cancel_rolling_restart(restart_id=client.get_rolling_restart().id)


@contextlib.contextmanager
def _revert_on_exit(action: Action, send_inverse: Callable[[], object]) -> Iterator[None]:
    """`send_inverse` is repeated until it is applied, or refused because there is nothing to revert."""

    def try_revert() -> bool:
        try:
            with contextlib.suppress(CommandRefusedError):
                send_inverse()
        except (OutcomeUnknownError, UnavailableError):
            return False
        return True

    try:
        yield
    finally:
        wait_until(try_revert, f"`{action}` is reverted")
