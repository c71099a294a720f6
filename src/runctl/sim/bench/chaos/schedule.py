"""Draws the next fault or operator command, given what is out of service already. It does no I/O."""

import random
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import StrEnum

from runctl.model.identifiers import CellId, NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.sim.bench.chaos.tolerance import DATA_KINDS, Impact, combine_impacts, iterate_exceeded_limits
from runctl.sim.faults import (
    DISK_CALL_KINDS,
    DISK_CONTENT_KINDS,
    FRONTEND_KIND,
    FRONTEND_KINDS,
    HALTING_KINDS,
    MIN_BYTES_PER_S,
    NETWORK_KINDS,
    Corruption,
    Direction,
    FaultKind,
    FaultOptions,
    select_servers,
)


class OperatorCommand(StrEnum):
    """Run commands, and further alerts, come from the racing clients."""

    ALERT = "alert"
    EXCLUDE = "exclude"
    MOVE = "move"
    REBALANCE = "rebalance"
    DRAIN = "drain"
    RESTART_PROCESS = "restart-process"
    # It is cancelled after the first rack.
    ROLLING_RESTART = "rolling-restart"


class CompoundFault(StrEnum):
    CONTROL_OUTAGE = "control-outage"
    # Of the run controllers, or of one cell's.
    GROUP_OUTAGE = "group-outage"


class RackFault(StrEnum):
    """Several racks fail while the control plane is paused. The cluster must survive any two racks."""

    TWO_RACK_OUTAGE = "two-rack-outage"
    # Each of three racks loses power just after the previous one has it again.
    POWER_CYCLES = "power-cycles"
    # The writers and storage nodes of four racks are killed, one rack after the other.
    RESTART_WAVE = "restart-wave"


ActionKind = FaultKind | CompoundFault | RackFault | OperatorCommand

# The shortest faults end before they are detected, or during the failover.
DURATION_RANGES_S = ((0.1, 0.8), (0.8, 3.0), (0.8, 3.0), (3.0, 6.0))
# This fraction outlasts the ring, so that a missing failover causes a loss.
LONG_FAULT_FRACTION = 0.08
LONG_CONTROL_OUTAGE_FRACTION = 0.5
LONG_FAULT_RING_DEPTHS = 1.2
# Nothing replaces a front-end, so its outage must fit in the headroom of a dump's look-back.
FRONTEND_HEADROOM_FRACTION = 0.4
LEADER_TARGET_FRACTION = 0.3
SLOW_RATE_FRACTIONS = (0.05, 0.25, 0.5)
MAX_DRAW_COUNT = 10
RACK_COUNTS = {RackFault.TWO_RACK_OUTAGE: 2, RackFault.POWER_CYCLES: 3, RackFault.RESTART_WAVE: 4}
# A clock that jumps within the ring or beyond it, stops, drifts or races.
FRONTEND_CLOCK_OPTIONS = (
    *(FaultOptions(offset_s=offset_s) for offset_s in (-86400, -30, -2, 2, 30, 86400)),
    *(FaultOptions(rate=rate) for rate in (0, 0.5, 1.01, 3)),
)
_DISK_NODE_KINDS = (NodeKind.STORAGE, NodeKind.STORAGE, NodeKind.ETCD, NodeKind.ARCHIVER, NodeKind.AGENT)
_PROCESS_NODE_KINDS = (*_DISK_NODE_KINDS, NodeKind.READOUT, NodeKind.READOUT, NodeKind.CONTROLLER, NodeKind.API)
_PEER_ROLES = (FRONTEND_KIND, NodeKind.STORAGE, NodeKind.CONTROLLER, NodeKind.ETCD)
_REPLACING_KINDS = (FaultKind.WIPE_DISK, FaultKind.ROLLBACK_DISK)
RESTARTING_KINDS = (
    *HALTING_KINDS,
    *_REPLACING_KINDS,
    *RackFault,
    FaultKind.FAILING_DISK,
    FaultKind.FULL_DISK,
    OperatorCommand.RESTART_PROCESS,
    OperatorCommand.ROLLING_RESTART,
)


@dataclass(frozen=True, eq=False)
class Action:
    kind: ActionKind
    # As for `sim fault`, "slots/N,N,...", "racks/RACK,RACK,...", or for a control outage "FAULT_KIND/ROLE,ROLE" or
    # "FAULT_KIND/NODE,NODE".
    target: str
    impact: Impact = field(default_factory=Impact)
    duration_s: float = 0.0
    options: FaultOptions = field(default_factory=lambda: FaultOptions())

    @property
    def is_fault(self) -> bool:
        return not isinstance(self.kind, OperatorCommand) and self.kind is not FaultKind.SNAPSHOT_DISK

    def stops_cell_control(self, spec: ClusterSpec, cell: CellId) -> bool:
        """An outage of the run controllers, or of another cell's controllers, delays no lease of `cell`."""
        node = spec.nodes_by_name.get(self.target.partition("/")[2].split(",")[0])
        return self.impact.stops_control and (node is None or node.controlled_cell == cell)

    def __str__(self) -> str:
        options = {**self.options, **({"duration_s": self.duration_s} if self.duration_s else {})}
        return " ".join([self.kind, self.target, *(f"{name}={value}" for name, value in options.items())])


class Scheduler:
    """Kinds come from successive permutations of `kinds`, so even a short trial has all of them."""

    def __init__(self, spec: ClusterSpec, generator: random.Random, kinds: Sequence[ActionKind]) -> None:
        self._spec = spec
        self._generator = generator
        self._kinds = kinds
        self._pending_kinds: list[ActionKind] = []
        # No action restarts these, so that a leak in any kind of daemon can accumulate for the whole trial.
        self.long_lived_nodes = choose_long_lived_nodes(spec)
        # The targets whose snapshot is complete. The caller appends to it.
        self.snapshot_targets: list[str] = []

    def draw_action(self, current: Impact, leader_nodes: Sequence[str], declared_names: Sequence[str]) -> Action | None:
        """Return None if the design tolerates no pending kind of action in addition to `current`."""
        if len(set(self._pending_kinds)) <= len(self._kinds) // 4:
            self._pending_kinds += self._generator.sample(self._kinds, len(self._kinds))
        if isinstance(kind := self._pending_kinds[0], RackFault):
            return self._draw_rack_fault(kind, current)
        # Once a control outage is next, the other actions keep to its limits, or else it would never be allowed.
        reserved = combine_impacts(current, Impact(stops_control=isinstance(self._pending_kinds[0], CompoundFault)))
        for kind in dict.fromkeys(self._pending_kinds):
            if isinstance(kind, RackFault):
                continue
            if current.stops_control and not (isinstance(kind, FaultKind) or kind is OperatorCommand.ALERT):
                continue
            # The scope is fixed first, or else the retries would favor small targets.
            scopes = _list_scopes(kind)
            scope = "rack" if current.stops_control and "rack" in scopes else self._generator.choice(scopes)
            for _ in range(MAX_DRAW_COUNT):
                target = self._draw_target(kind, scope, leader_nodes, declared_names)
                if target and self._is_allowed(action := self._build_action(kind, target), reserved):
                    self._pending_kinds.remove(kind)
                    return action
        return None

    def _draw_rack_fault(self, kind: RackFault, current: Impact) -> Action | None:
        """It takes all the redundancy, so it waits for the other actions. A cluster that lacks some is rebalanced."""
        if current not in (Impact(), Impact(needs_rebalance=True)):
            return None
        self._pending_kinds.remove(kind)
        if current.needs_rebalance:
            return self._build_action(OperatorCommand.REBALANCE, "all")
        spec = self._spec
        racks = {node.server.rack for node in spec.list_nodes(NodeKind.READOUT)}
        racks -= {spec.nodes_by_name[name].server.rack for name in self.long_lived_nodes}
        selected = self._generator.sample(sorted(racks), min(len(racks), RACK_COUNTS[kind]))
        names = frozenset(node.name for rack in selected for node in _list_target_nodes(spec, f"rack/{rack}"))
        impact = Impact(names, stops_control=True, halted_nodes=names)
        return Action(kind, f"racks/{','.join(selected)}", impact, 2 * spec.ring_depth_s)

    def _is_allowed(self, action: Action, current: Impact) -> bool:
        if action.kind in RESTARTING_KINDS and action.impact.unavailable_nodes & self.long_lived_nodes:
            return False
        nodes = action.impact.unavailable_nodes
        if action.is_fault and action.kind not in DISK_CONTENT_KINDS and nodes and nodes <= current.halted_nodes:
            return False
        if action.kind is FaultKind.SNAPSHOT_DISK:
            return self._is_allowed(self._build_action(FaultKind.ROLLBACK_DISK, action.target), Impact())
        return not any(iterate_exceeded_limits(self._spec, current, action.impact))

    def _draw_target(
        self, kind: ActionKind, scope: str, leader_nodes: Sequence[str], declared_names: Sequence[str]
    ) -> str | None:
        spec, generator = self._spec, self._generator
        match scope:
            case "slots":
                slots = sorted(set(generator.choices(list(spec.slots_by_id), k=generator.randint(1, 3))))
                targets = [f"slots/{','.join(map(str, slots))}"]
            case "all":
                targets = [scope]
            case "control":
                methods = FaultKind.PAUSE, FaultKind.KILL, *{FaultKind.NETWORK_PARTITION}.intersection(self._kinds)
                targets = [
                    f"{method}/{roles}" for method in methods for roles in ("controller", "etcd", "controller,etcd")
                ]
                active_nodes = [name for name in leader_nodes if spec.nodes_by_name[name].kind is NodeKind.CONTROLLER]
                starved_names = NodeKind.CONTROLLER, *generator.sample(active_nodes, min(1, len(active_nodes)))
                targets += [f"{FaultKind.SLOW_CPU}/{name}" for name in starved_names] * 2
            case "group":
                group = ",".join(node.name for node in spec.list_controllers(generator.choice([None, *spec.cell_ids])))
                targets = [f"{method}/{group}" for method in (FaultKind.PAUSE, FaultKind.KILL)]
            case "first-rack":
                targets = [f"rack/{spec.servers[0].rack}"]
            case "snapshot":
                targets = self.snapshot_targets
            case "module":
                targets = [f"module/{generator.choice(spec.slots).module}"]
            case "declared":
                targets = [f"process/{name}" for name in declared_names]
            case "site":
                targets = [f"site/{node.server.site}" for node in spec.list_nodes(NodeKind.ARCHIVER)]
            case _:
                is_disk_fault = kind in (*DISK_CALL_KINDS, *DISK_CONTENT_KINDS)
                node_kinds = _DISK_NODE_KINDS if is_disk_fault else _PROCESS_NODE_KINDS
                nodes = spec.list_nodes(generator.choice(node_kinds))
                if generator.random() < LEADER_TARGET_FRACTION:
                    nodes = [node for name in leader_nodes if (node := spec.nodes_by_name[name]).kind in node_kinds]
                if kind in (FaultKind.CORRUPT_DISK, OperatorCommand.RESTART_PROCESS):
                    nodes = [node for node in nodes if node.kind is not NodeKind.AGENT]
                names = ({"process": node.name, "server": node.server.name, "rack": node.server.rack} for node in nodes)
                targets = [f"{scope}/{name[scope]}" for name in names]
        return generator.choice(targets) if targets else None

    def _build_action(self, kind: ActionKind, target: str) -> Action:
        spec, generator = self._spec, self._generator
        nodes = _list_target_nodes(spec, target)
        keeps_service = kind in (FaultKind.CLOCK_STEP, FaultKind.SNAPSHOT_DISK, FaultKind.CORRUPT_DISK)
        damages_data = kind in (*_REPLACING_KINDS, FaultKind.CORRUPT_DISK)
        stays_down = kind in HALTING_KINDS and not _is_instantaneous(kind, target)
        impact = Impact(
            frozenset(node.name for node in nodes if not keeps_service),
            frozenset(node.name for node in nodes if damages_data and node.kind in DATA_KINDS),
            affects_frontend=target.startswith("module/") and not keeps_service,
            stops_control=isinstance(kind, CompoundFault),
            halted_nodes=frozenset(node.name for node in nodes if stays_down),
        )
        long_fraction = LONG_CONTROL_OUTAGE_FRACTION if impact.stops_control else LONG_FAULT_FRACTION
        duration_s = generator.uniform(*generator.choice(DURATION_RANGES_S))
        if generator.random() < long_fraction or kind is OperatorCommand.ROLLING_RESTART:
            duration_s = LONG_FAULT_RING_DEPTHS * spec.ring_depth_s
        # A link that is down loses its data at once, however short the outage is.
        if impact.affects_frontend and kind is not FaultKind.FRONTEND_LINK_DOWN:
            duration_s = min(duration_s, FRONTEND_HEADROOM_FRACTION * (spec.ring_depth_s - spec.dump.pretrigger_s))
        if _is_instantaneous(kind, target):
            duration_s = 0.0
        return Action(kind, target, impact, round(duration_s, 2), self._draw_options(kind, target))

    def _draw_options(self, kind: ActionKind, target: str) -> FaultOptions:
        choose = self._generator.choice
        match kind:
            case FaultKind.NETWORK_PARTITION if self._generator.random() < 1 / 3:
                return {"peers": [f"role/{choose(_PEER_ROLES)}"]}
            case FaultKind.NETWORK_PARTITION:
                return {"direction": choose(list(Direction))}
            case FaultKind.PACKET_LOSS:
                return {"loss_percent": choose([1, 10, 40])}
            case FaultKind.CLOCK_STEP:
                return {"offset_s": choose([-3600, -5, 5, 3600])}
            case FaultKind.SLOW_LINK:
                return {"bytes_per_s": self._draw_slow_rate(NodeKind.READOUT)}
            case FaultKind.SLOW_DISK if self._generator.random() < 1 / 2:
                return {"bytes_per_s": self._draw_slow_rate(NodeKind.STORAGE)}
            case FaultKind.SLOW_DISK:
                return {"delay_s": choose([0.05, 0.25, 1.0])}
            case FaultKind.FULL_DISK:
                return {"free_bytes": choose([0, 100_000])}
            case FaultKind.FRONTEND_CLOCK:
                return choose(FRONTEND_CLOCK_OPTIONS)
            case FaultKind.FRONTEND_LINK_DOWN:
                slots = [slot.slot for slot in self._spec.slots if target == f"module/{slot.module}"]
                return {"slots": sorted(set(self._generator.choices(slots, k=3)))}
            case FaultKind.FRONTEND_CORRUPT:
                # A fragment with a wrong payload checksum is stored as it is, and so fails the audit.
                return {"corruption": choose([Corruption.CHUNK_CHECKSUM, Corruption.REPLY_TYPE])}
            case FaultKind.SLOW_CPU:
                return {"cpu_percent": choose([2, 10, 30])}
            case _:
                return {}

    def _draw_slow_rate(self, kind: NodeKind) -> int:
        """Return a fraction of the copies that the mean server with a node of `kind` sends or stores in a dump."""
        spec = self._spec
        server_count = len({node.server.name for node in spec.list_nodes(kind)})
        required_rate = spec.replica_count * sum(slot.dump_bytes_per_s for slot in spec.slots) / server_count
        return max(round(self._generator.choice(SLOW_RATE_FRACTIONS) * required_rate), MIN_BYTES_PER_S)


def _list_scopes(kind: ActionKind) -> tuple[str, ...]:
    """A scope that is listed twice is twice as likely."""
    match kind:
        case FaultKind.KILL | FaultKind.PAUSE:
            return ("process",) * 5 + ("server", "server", "rack", "rack", "module", "declared")
        case _ if kind in (FaultKind.POWER_LOSS, FaultKind.CLOCK_STEP, *NETWORK_KINDS):
            return ("server", "rack") * 4 + ("site", "module")
        case FaultKind.SLOW_LINK:
            return ("server", "rack")
        case _ if kind in FRONTEND_KINDS:
            return ("module",)
        case FaultKind.ROLLBACK_DISK:
            return ("snapshot",)
        case FaultKind.CORRUPT_DISK:
            return ("process",)
        case FaultKind():
            return ("process", "process", "server", "rack")
        case RackFault():
            return ("racks",)
        case CompoundFault.CONTROL_OUTAGE:
            return ("control",)
        case CompoundFault.GROUP_OUTAGE:
            return ("group",)
        case OperatorCommand.EXCLUDE | OperatorCommand.MOVE:
            return ("slots",)
        case OperatorCommand.ALERT | OperatorCommand.REBALANCE:
            return ("all",)
        case OperatorCommand.DRAIN:
            return ("server",)
        case OperatorCommand.RESTART_PROCESS:
            return ("process", "process", "process", "declared")
        case OperatorCommand.ROLLING_RESTART:
            return ("first-rack",)


def _is_instantaneous(kind: ActionKind, target: str) -> bool:
    commands = (OperatorCommand.ALERT, OperatorCommand.MOVE, OperatorCommand.REBALANCE, OperatorCommand.RESTART_PROCESS)
    return kind in (*DISK_CONTENT_KINDS, *commands) or (kind is FaultKind.KILL and target.startswith("process/"))


def _list_target_nodes(spec: ClusterSpec, target: str) -> list[NodeSpec]:
    scope, _, name = target.partition("/")
    if scope in ("site", "rack", "server"):
        servers = (spec.servers_by_name[server] for server in select_servers(spec, target))
        return [node for server in servers for node in spec.list_daemons(server)]
    return [spec.nodes_by_name[name]] if scope == "process" and name in spec.nodes_by_name else []


def choose_long_lived_nodes(spec: ClusterSpec) -> set[str]:
    """Return one node of each kind, from few racks, because those racks can no longer lose power."""
    nodes = spec.nodes_by_name.values()
    kind_counts = Counter(rack for rack, _ in {(node.server.rack, node.kind) for node in nodes})
    ranked = sorted(nodes, key=lambda node: kind_counts[node.server.rack])
    return set({(node.kind, node.controlled_cell): node.name for node in ranked}.values())
