"""Tracks what is out of service: from the start of an action until the cluster is seen to have recovered from it."""

import contextlib
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta

from runctl.api.errors import UnavailableError
from runctl.api.schemas.runs import GapInfo
from runctl.api.schemas.slots import SlotInfo
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.names import parse_slots
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import to_seconds
from runctl.protocol.leases import CaptureState
from runctl.protocol.maintenance import DiskState
from runctl.protocol.processes import ProcessState
from runctl.protocol.store_members import MemberState
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.audit.report import AuditError, ViolationKind
from runctl.sim.bench.chaos.schedule import RESTARTING_KINDS, Action, OperatorCommand
from runctl.sim.bench.chaos.tolerance import Impact, combine_impacts
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.faults import HALTING_KINDS, FaultKind
from runctl.sim.host.frontend_faults import LINK_CHANGE_DELAY_S
from runctl.sim.leaders import list_active_controllers

# An observation that starts sooner after the end of an action may not show its effect yet.
DETECTION_DELAY_S = 0.7
MAX_OBSERVATION_AGE_S = 1.5
MAX_FRONTEND_BOOT_S = 5.0
# The time after the end of an action within which it can still cause a move.
MAX_MOVE_DELAY_S = 10.0
_USABLE_DISK_STATES = (DiskState.READY, DiskState.FILLING, DiskState.SLOW)


def format_time(monotonic_time: float) -> str:
    """Return the time of the wall clock, as in the daemons' logs."""
    return (datetime.now(UTC) - timedelta(seconds=time.monotonic() - monotonic_time)).time().isoformat("milliseconds")


@dataclass(frozen=True)
class ObservedMove:
    """`slot` left `server` between the two times."""

    slot: int
    server: str
    start_time: float
    end_time: float


@dataclass
class Execution:
    """One action and its progress. Times are on the monotonic clock."""

    action: Action
    start_time: float
    end_time: float = math.inf
    # Why the action had no effect, or an unknown one.
    refusal: str = ""
    is_repaired: bool = False

    def explains_loss(
        self,
        gap: GapInfo,
        spec: ClusterSpec,
        to_monotonic_time: Callable[[int], float],
        executions: Sequence["Execution"] = (),
    ) -> bool:
        """A halted front-end loses its ring, and produces nothing until it has booted. A link loses whole fragments."""
        action, reasons = self.action, [GapReason.FRONTEND_DOWN]
        if action.kind in HALTING_KINDS:
            before_s, after_s = spec.ring_depth_s, MAX_FRONTEND_BOOT_S
            # While a witness is silent too, the writers cannot tell the front-end's silence from a partition.
            if any(other._affects_readout(spec, self.start_time, self.end_time + after_s) for other in executions):
                reasons.append(GapReason.CAUSE_UNKNOWN)
        elif action.kind is FaultKind.FRONTEND_LINK_DOWN and gap.slot in action.options["slots"]:
            before_s, after_s = to_seconds(spec.grid_ticks), to_seconds(spec.grid_ticks) + LINK_CHANGE_DELAY_S
        else:
            return False
        return (
            gap.reason in reasons
            and action.target == f"module/{spec.slots_by_id[gap.slot].module}"
            and to_monotonic_time(gap.start_tick) > self.start_time - before_s
            and to_monotonic_time(gap.end_tick) < self.end_time + after_s
        )

    def _affects_readout(self, spec: ClusterSpec, start_time: float, end_time: float) -> bool:
        """Return whether the action can have made a readout process unavailable between the two times."""
        kinds = {spec.nodes_by_name[name].kind for name in self.action.impact.unavailable_nodes}
        is_concurrent = self.start_time < end_time and start_time < self.end_time + MAX_MOVE_DELAY_S
        return is_concurrent and NodeKind.READOUT in kinds

    def explains_move(self, move: ObservedMove, spec: ClusterSpec, executions: Sequence["Execution"] = ()) -> bool:
        """No failure of a standby, of storage, of a front-end or of the control plane may move a slot.

        An owner that has restarted must be replaced, and the control outages among `executions` postpone that.
        """
        action, delay_s = self.action, move.start_time - self.end_time
        nodes = [spec.nodes_by_name[name] for name in action.impact.unavailable_nodes]
        kinds_on_server = {node.kind for node in nodes if node.server.name == move.server}
        if action.kind in RESTARTING_KINDS and NodeKind.READOUT in kinds_on_server:
            cell = spec.cells_by_slot[SlotId(move.slot)]
            for outage in (execution for execution in executions if execution.action.stops_cell_control(spec, cell)):
                delay_s -= max(0.0, min(outage.end_time, move.start_time) - max(outage.start_time, self.end_time))
        if move.end_time < self.start_time or delay_s > MAX_MOVE_DELAY_S:
            return False
        if action.kind is OperatorCommand.MOVE:
            return move.slot in parse_slots(action.target.removeprefix("slots/"))
        return bool(kinds_on_server) or action.kind in (OperatorCommand.REBALANCE, OperatorCommand.ROLLING_RESTART)

    def __str__(self) -> str:
        refusal = f" (not confirmed: {self.refusal})" if self.refusal else ""
        return f"{format_time(self.start_time)} {self.action}{refusal}"


@dataclass(frozen=True)
class Observation:
    start_time: float
    end_time: float
    impact: Impact
    leader_nodes: list[str]
    declared_names: list[str]


class RecoveryMonitor:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._observation: Observation | None = None
        # The latest observation of each slot in which it had an owner.
        self._owned_slots: dict[int, SlotInfo] = {}
        # The start of the latest observation in which every slot could have lost any one rack.
        self._protected_time = 0.0
        self.executions: list[Execution] = []
        self.moves: list[ObservedMove] = []

    def get_observation(self) -> Observation | None:
        """Return the latest observation plus the actions that it cannot reflect, or None if there is no recent one."""
        observation, now = self._observation, time.monotonic()
        recent = [
            execution for execution in self.executions if execution.end_time > self._protected_time - DETECTION_DELAY_S
        ]
        is_observable = not any(
            execution.action.impact.stops_control and execution.end_time > now for execution in recent
        )
        if observation is None or (is_observable and now - observation.end_time > MAX_OBSERVATION_AGE_S):
            return None
        min_end_time = observation.start_time - DETECTION_DELAY_S
        impacts = [execution.action.impact for execution in self.executions if execution.end_time > min_end_time]
        impacts += [
            Impact(damaged_nodes=execution.action.impact.damaged_nodes) for execution in self._list_unrepaired()
        ]
        for impact in (execution.action.impact for execution in recent):
            impacts.append(Impact(unreplaced_nodes=impact.unavailable_nodes))
        return replace(observation, impact=combine_impacts(observation.impact, *impacts))

    def observe_cluster(self) -> None:
        client, start_time = self._cluster.client, time.monotonic()
        with contextlib.suppress(UnavailableError):
            status, processes, disks = client.get_status(), client.list_processes(), client.list_storage()
            members, slots = client.list_store_members(), client.list_slots()
            names = {process.name for process in processes if process.state is not ProcessState.RUNNING}
            names |= {f"{disk.kind}-{disk.name}" for disk in disks if disk.state not in _USABLE_DISK_STATES}
            names |= {
                f"{NodeKind.ETCD}-{member.server}"
                for member in members
                if member.state != MemberState.VOTER or not member.has_leader
            }
            controllers = [node.name for node in list_active_controllers(self._cluster.spec, status)]
            store_leaders = [f"{NodeKind.ETCD}-{status.store_leader}"] if status.store_leader else []
            has_all_controllers = len(controllers) == 1 + len(self._cluster.spec.cells)
            condition_keys = [condition.key for condition in status.conditions]
            impact = Impact(
                frozenset(names & self._cluster.spec.nodes_by_name.keys()),
                affects_frontend=f"slots_{CaptureState.FRONTEND_UNREACHABLE}" in condition_keys,
                stops_control=not (has_all_controllers and status.is_store_available),
                needs_rebalance=status.tolerated_rack_loss_count != 2,
            )
            if "slots_unprotected" not in condition_keys and all(map(self._has_standby_rack, slots)):
                self._protected_time = start_time
            self._record_moves(slots)
            self._observation = Observation(
                start_time,
                time.monotonic(),
                impact,
                controllers + store_leaders,
                [
                    process.name
                    for process in processes
                    if process.kind is NodeKind.DECLARED and process.name not in names
                ],
            )

    def check_repairs(self) -> bool:
        """Return whether all damage is repaired. Only the audit can tell: the cluster is unaware of latent damage."""
        if ended := [
            execution
            for execution in self._list_unrepaired()
            if execution.end_time < time.monotonic() - DETECTION_DELAY_S
        ]:
            with contextlib.suppress(AuditError):
                kinds = audit_cluster(self._cluster).violation_counts
                for execution in ended:
                    execution.is_repaired = not kinds.keys() & {ViolationKind.UNDER_REPLICATED, ViolationKind.MISSING}
        return not self._list_unrepaired()

    def _has_standby_rack(self, slot: SlotInfo) -> bool:
        racks = {self._cluster.spec.servers_by_name[name].rack for name in (slot.server, slot.standby_server) if name}
        return slot.state == CaptureState.CAPTURING and len(racks) == 2

    def _record_moves(self, slots: list[SlotInfo]) -> None:
        for new in (slot for slot in slots if slot.server):
            old, self._owned_slots[new.slot] = self._owned_slots.get(new.slot, new), new
            if self._observation and old.server and new.move_count > old.move_count:
                self.moves.append(ObservedMove(old.slot, old.server, self._observation.start_time, time.monotonic()))

    def _list_unrepaired(self) -> list[Execution]:
        return [
            execution
            for execution in self.executions
            if execution.action.impact.damaged_nodes and not (execution.is_repaired or execution.refusal)
        ]
