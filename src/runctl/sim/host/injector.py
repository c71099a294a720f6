"""Injects faults and ends them. Faults may overlap: a machine's state follows from all that are active on it."""

import itertools
import signal
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from runctl.api.errors import BadInputError
from runctl.model.spec import iterate_server_nodes
from runctl.node.directories import delete_directories, list_ring_directories
from runctl.sim.errors import SimulationError
from runctl.sim.faults import (
    ALL_SERVERS,
    DISK_CALL_KINDS,
    DISK_CONTENT_KINDS,
    FRONTEND_KINDS,
    FRONTEND_REPLY_KINDS,
    HALTING_KINDS,
    NETWORK_KINDS,
    Fault,
    FaultKind,
)
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.fault_log import append_fault_states
from runctl.sim.frontend.settings import read_plan
from runctl.sim.host import disk_contents
from runctl.sim.host.disk import DiskFault
from runctl.sim.host.firewall import add_drop_rules, delete_drop_rules
from runctl.sim.host.flows import list_hosts, list_uncabled_flows, select_flows
from runctl.sim.host.frontend_faults import begin_frontend_fault, end_frontend_fault
from runctl.sim.host.init import Init
from runctl.sim.host.machines import Machines, Selection
from runctl.sim.host.throttle import Throttle
from runctl.sim.processes import is_process_alive, kill_processes, signal_processes


@dataclass(eq=False)
class ActiveFault:
    fault: Fault
    # What has not been restored yet.
    selections: set[Selection]
    end_time: float | None = None
    firewall_table: str | None = None
    throttle: Throttle | None = None
    # For each front-end, the index of this fault in its list of fault periods.
    period_indexes: dict[Selection, int] = field(default_factory=dict)


class Injector:
    def __init__(self, machines: Machines) -> None:
        self._machines = machines
        self._active_faults: list[ActiveFault] = []
        self._disk_faults: dict[tuple[ActiveFault, Selection], DiskFault] = {}
        self._table_numbers = itertools.count()
        self._cabling_table: str | None = None

    def update_cabling(self) -> None:
        previous_table, self._cabling_table = self._cabling_table, None
        if self._machines.network and (flows := list_uncabled_flows(self._machines)):
            self._cabling_table = f"cabling{next(self._table_numbers)}"
            add_drop_rules(self._cabling_table, flows, list_hosts(self._machines), 100)
        if previous_table:
            delete_drop_rules(previous_table)

    def inject_fault(self, fault: Fault) -> float:
        """Return the monotonic time at which the fault took effect."""
        selections = {selection for target in fault.targets for selection in self._resolve_target(target, fault.kind)}
        self._check_applicable(fault.kind, selections)
        _check_slots(fault, selections)
        if fault.kind in DISK_CONTENT_KINDS:
            effect_time = self._change_disk_contents(fault.kind, selections)
            self._log_affected_hosts(selections)
            return effect_time
        active = ActiveFault(fault, selections)
        if fault.kind in NETWORK_KINDS:
            self._update_firewall(active)
        elif fault.kind in FRONTEND_REPLY_KINDS:
            active.period_indexes = {
                selection: begin_frontend_fault(selection.directory, fault) for selection in selections
            }
        elif fault.kind is FaultKind.SLOW_CPU:
            active.throttle = Throttle(fault.cpu_percent, partial(self._list_throttled_pids, active))
        elif fault.kind is FaultKind.SLOW_LINK:
            self._update_link_rates(selections, [*self._active_faults, active])
        self._active_faults.append(active)
        if fault.kind in HALTING_KINDS:
            effect_time = self._halt_processes(active)
        elif fault.kind is FaultKind.PAUSE:
            effect_time = self._machines.stop_processes(selections)
        else:
            self._update_devices(fault.kind, selections)
            effect_time = time.monotonic()
        if fault.duration_s is not None:
            active.end_time = effect_time + fault.duration_s
        self._log_affected_hosts(selections)
        return effect_time

    def restore_targets(self, targets: Collection[str]) -> float:
        """End every fault on `targets`, and return the monotonic time at which that was done."""
        selections = {selection for target in targets for selection in self._machines.resolve_target(target)}
        self._end_faults(
            lambda active, selection: (
                ALL_SERVERS in targets
                or set(active.fault.targets) <= set(targets)
                or not selections.isdisjoint({selection, Selection(selection.machine)})
            )
        )
        return time.monotonic()

    def end_expired_faults(self) -> float | None:
        """Return the time until the next fault expires."""
        now = time.monotonic()
        end_times = {active: active.end_time for active in self._active_faults if active.end_time is not None}
        if expired := {active for active, end_time in end_times.items() if end_time <= now}:
            self._end_faults(lambda active, _: active in expired)
        return min(end_times.values()) - now if end_times else None

    def switch_throttles(self) -> float | None:
        """Return the time until a throttle must be switched again."""
        return min((active.throttle.switch_if_due() for active in self._active_faults if active.throttle), default=None)

    def continue_throttled_processes(self) -> None:
        for active in self._active_faults:
            if active.throttle:
                active.throttle.continue_processes()

    def _list_throttled_pids(self, active: ActiveFault) -> set[int]:
        """A process under several `slow-cpu` faults belongs to the first one with the lowest share."""
        throttled = sorted(
            (other for other in self._active_faults if other.throttle), key=lambda other: other.fault.cpu_percent
        )
        excluded = self._select_affected(FaultKind.PAUSE, FaultKind.POWER_LOSS)
        excluded.update(*(other.selections for other in throttled[: throttled.index(active)]))
        return self._machines.list_pids(active.selections) - self._machines.list_pids(excluded)

    def _resolve_target(self, target: str, kind: FaultKind) -> list[Selection]:
        selections = self._machines.resolve_target(target)
        has_readout = any(
            selection.machine.server and selection.machine.server.slot_capacity for selection in selections
        )
        if kind in FRONTEND_KINDS and has_readout and (target == ALL_SERVERS or target.startswith("site/")):
            return [Selection(frontend) for frontend in self._machines.frontends.values()]
        # Power, network and clock belong to the machine that runs a process.
        if kind in (*NETWORK_KINDS, FaultKind.SLOW_LINK, FaultKind.CLOCK_STEP, FaultKind.POWER_LOSS):
            return [Selection(selection.machine) for selection in selections]
        return selections

    def _check_applicable(self, kind: FaultKind, selections: Iterable[Selection]) -> None:
        if kind in (*NETWORK_KINDS, FaultKind.SLOW_LINK) and not self._machines.network:
            raise SimulationError(f"{kind} needs user and network namespaces, and this cluster runs without them")
        for selection in selections:
            machine, process_name = selection
            if kind in FRONTEND_KINDS and machine.server:
                raise BadInputError(f"{kind} applies to front-ends: use module/NAME, process/frontend-N or all")
            has_disk = machine.server and (not process_name or process_name in self._machines.spec.nodes_by_name)
            if kind in (*DISK_CALL_KINDS, *DISK_CONTENT_KINDS) and not has_disk:
                raise BadInputError(f"{kind} applies to servers and to their built-in daemons")
            if kind in DISK_CALL_KINDS:
                machine.call_init(Init.check_disk_interception)
            if kind is FaultKind.ROLLBACK_DISK and not self._find_snapshot(selection):
                raise SimulationError(f"{process_name or machine.name} has no snapshot: inject snapshot-disk first")

    def _halt_processes(self, active: ActiveFault) -> float:
        # A killed process is restarted by its supervisor. A killed machine stays down until it is restored.
        selections = active.selections
        active.selections = {selection for selection in selections if not selection.process_name}
        if active.selections:
            # Stopping is silent and takes microseconds, so it is the moment of the fault for a whole rack or row.
            effect_time = self._machines.stop_processes(selections)
        else:
            self._active_faults.remove(active)
            pids, effect_time = self._machines.list_pids(selections), time.monotonic()
            kill_processes(pids)
            return effect_time
        if active.fault.kind is not FaultKind.POWER_LOSS:
            self._kill_processes(selections)
        elif self._machines.network:
            # Peers must not receive the FIN and RST segments that the kernel sends for a killed process.
            self._update_firewall(active)
            self._cut_power(selections)
        return effect_time

    def _kill_processes(self, selections: Collection[Selection]) -> None:
        for machine, process_name in selections:
            if not process_name:
                machine.call_init(Init.set_program_enabled, False)
        while pids := set(filter(is_process_alive, self._machines.list_pids(selections))):
            kill_processes(pids)

    def _cut_power(self, selections: Collection[Selection]) -> None:
        self._kill_processes(selections)
        for machine, _ in selections:
            machine.call_init(Init.drop_unsynced_writes)
            delete_directories(list_ring_directories(machine.directory))

    def _end_faults(self, is_ended: Callable[[ActiveFault, Selection], bool]) -> None:
        self.continue_throttled_processes()
        restored: set[Selection] = set()
        for active in list(self._active_faults):
            if not (ended := {selection for selection in active.selections if is_ended(active, selection)}):
                continue
            restored |= ended
            active.selections = active.selections - ended
            if not active.selections:
                self._active_faults.remove(active)
            if active.firewall_table:
                self._update_firewall(active)
            elif active.fault.kind is FaultKind.POWER_LOSS:
                self._cut_power(ended)
            elif active.fault.kind in FRONTEND_REPLY_KINDS:
                for selection in ended:
                    end_frontend_fault(selection.directory, active.period_indexes[selection])
            elif active.fault.kind is FaultKind.SLOW_LINK:
                self._update_link_rates(ended, self._active_faults)
            self._update_devices(active.fault.kind, ended)
        self._resume_processes(restored)
        self._log_affected_hosts(restored)

    def _log_affected_hosts(self, selections: Iterable[Selection]) -> None:
        """Call this when a fault on `selections` has begun or ended."""
        directory = self._machines.layout.frontends_directory
        present_tick = open_clock(directory).get_present_tick()
        faulty_machines = {selection.machine for selection in self._select_affected(*FaultKind)}
        is_faulty_by_host = {host: machine in faulty_machines for machine, _ in selections for host in machine.hosts}
        append_fault_states(directory, present_tick, is_faulty_by_host)

    def _resume_processes(self, selections: Collection[Selection]) -> None:
        """Continue and restart `selections`, as far as no active fault prevents it."""
        paused_pids = self._machines.list_pids(self._select_affected(FaultKind.PAUSE, FaultKind.POWER_LOSS))
        signal_processes(self._machines.list_pids(selections) - paused_pids, signal.SIGCONT)
        for machine, process_name in set(selections) - self._select_affected(*HALTING_KINDS):
            if not process_name:
                machine.call_init(Init.set_program_enabled, True)

    def _select_affected(self, *kinds: FaultKind) -> set[Selection]:
        return {
            selection for active in self._active_faults if active.fault.kind in kinds for selection in active.selections
        }

    def _update_firewall(self, active: ActiveFault) -> None:
        previous_table, active.firewall_table = active.firewall_table, None
        if active.selections:
            hosts = {host for selection in active.selections for host in selection.machine.hosts}
            flows = select_flows(self._machines, active.fault, hosts)
            loss_percent = active.fault.loss_percent if active.fault.kind is FaultKind.PACKET_LOSS else 100
            active.firewall_table = f"fault{next(self._table_numbers)}"
            add_drop_rules(active.firewall_table, flows, list_hosts(self._machines), loss_percent)
        if previous_table:
            delete_drop_rules(previous_table)

    def _update_link_rates(self, selections: Iterable[Selection], active_faults: Collection[ActiveFault]) -> None:
        """A machine under several `slow-link` faults gets the lowest of their rates."""
        assert self._machines.network
        for selection in selections:
            rates = [
                active.fault.bytes_per_s
                for active in active_faults
                if active.fault.kind is FaultKind.SLOW_LINK and selection in active.selections
            ]
            self._machines.network.set_link_rate(selection.machine.host, min(filter(None, rates), default=None))

    def _update_devices(self, kind: FaultKind, selections: Iterable[Selection]) -> None:
        """Set the clock or the disk of each machine in `selections` to the effect of all its active faults."""
        if kind not in (FaultKind.CLOCK_STEP, *DISK_CALL_KINDS):
            return
        entries = [(active, selection) for active in self._active_faults for selection in active.selections]
        self._disk_faults = {
            (active, selection): self._disk_faults.get((active, selection))
            or _build_disk_fault(active.fault, selection)
            for active, selection in entries
            if active.fault.kind in DISK_CALL_KINDS
        }
        steps = [
            (selection, active.fault.offset_s)
            for active, selection in entries
            if active.fault.kind is FaultKind.CLOCK_STEP
        ]
        for machine in {selection.machine for selection in selections}:
            disk_faults = [fault for (_, selection), fault in self._disk_faults.items() if selection.machine is machine]
            machine.call_init(Init.set_disk_faults, disk_faults)
            machine.call_init(
                Init.set_clock_offset, sum(step for selection, step in steps if selection.machine is machine)
            )

    def _change_disk_contents(self, kind: FaultKind, selections: set[Selection]) -> float:
        if kind is FaultKind.CORRUPT_DISK:
            return self._corrupt_disks(selections)
        # The agent is stopped too, so that it restarts no daemon before the files are in place.
        agents = {Selection(machine, f"agent-{machine.name}") for machine, process_name in selections if process_name}
        effect_time = self._machines.stop_processes(selections | agents)
        linked_lengths: dict[Path, int] = {}
        try:
            if kind is not FaultKind.SNAPSHOT_DISK:
                self._kill_processes(selections)
            for selection in selections:
                if kind is FaultKind.SNAPSHOT_DISK:
                    linked_lengths |= disk_contents.begin_snapshot(
                        selection.directory, self._get_snapshot_path(selection)
                    )
                    continue
                disk_contents.wipe_directory(selection.directory)
                if kind is FaultKind.ROLLBACK_DISK and (snapshot_directory := self._find_snapshot(selection)):
                    disk_contents.restore_snapshot(snapshot_directory, selection.directory)
                    selection.machine.call_init(Init.mark_all_synced, selection.directory)
        finally:
            self._resume_processes(selections | agents)
        disk_contents.finish_snapshot(linked_lengths)
        return effect_time

    def _corrupt_disks(self, selections: Iterable[Selection]) -> float:
        corrupted_count = sum(
            disk_contents.corrupt_node_data(node.kind, Selection(machine, node.name).directory)
            for machine, process_name in selections
            if machine.server
            for node in iterate_server_nodes(machine.server)
            if process_name in (None, node.name)
        )
        if not corrupted_count:
            raise SimulationError("the target holds no fragment, etcd log or archive file to corrupt")
        return time.monotonic()

    def _get_snapshot_path(self, selection: Selection) -> Path:
        return self._machines.layout.snapshots_directory / selection.machine.name / (selection.process_name or "server")

    def _find_snapshot(self, selection: Selection) -> Path | None:
        """Return the snapshot of `selection`, or else its part of the snapshot of its server."""
        relative_path = selection.directory.relative_to(selection.machine.directory)
        candidates = (
            self._get_snapshot_path(selection),
            self._get_snapshot_path(Selection(selection.machine)) / relative_path,
        )
        return next(filter(Path.exists, candidates), None)


def _check_slots(fault: Fault, selections: Iterable[Selection]) -> None:
    if fault.slots:
        served_slots = {traffic.slot for selection in selections for traffic in read_plan(selection.directory).streams}
        if unknown_slots := set(fault.slots) - served_slots:
            raise BadInputError(f"no front-end of {', '.join(fault.targets)} serves slot {min(unknown_slots)}")


def _build_disk_fault(fault: Fault, selection: Selection) -> DiskFault:
    if fault.kind is FaultKind.SLOW_DISK:
        return DiskFault(selection.directory, delay_s=fault.delay_s, bytes_per_s=fault.bytes_per_s)
    if fault.kind is FaultKind.FAILING_DISK:
        return DiskFault(selection.directory, is_failing=True)
    used_bytes = disk_contents.measure_used_bytes(selection.directory)
    return DiskFault(selection.directory, capacity_bytes=used_bytes + fault.free_bytes)
