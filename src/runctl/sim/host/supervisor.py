"""The process that owns a simulated cluster's hardware. `SimulatedCluster` calls it through the control socket."""

import contextlib
import os
import resource
import socket
import time
from datetime import datetime
from functools import partial
from ipaddress import IPv4Network
from multiprocessing.connection import Connection, wait
from multiprocessing.reduction import recv_handle
from pathlib import Path

from runctl.agent.main import preload_modules
from runctl.model.identifiers import Address
from runctl.sim.faults import Fault
from runctl.sim.hardware import prepare_hardware
from runctl.sim.host.forking import fork_process
from runctl.sim.host.forwarder import run_forwarder
from runctl.sim.host.init import Init
from runctl.sim.host.injector import Injector
from runctl.sim.host.machines import Machines
from runctl.sim.host.network import PrivateNetwork
from runctl.sim.host.rpc import serve_call, shorten_socket_path
from runctl.sim.host.spec_watcher import SpecWatcher
from runctl.sim.layout import ClusterLayout
from runctl.sim.processes import SimulatedProcess

# A fault must first look up each process that has started on this machine since the last refresh.
_REFRESH_INTERVAL_S = 2.0


class HardwareSupervisor:
    """It has one thread, because it forks. `SimulatedCluster` documents the methods."""

    _connection: Connection

    def __init__(self, layout: ClusterLayout) -> None:
        record = layout.read_record()
        _, max_fd_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(max_fd_count, 65536), max_fd_count))
        network = PrivateNetwork() if record.has_private_network else None
        self._machines = Machines(layout, network, record.intercepts_disk_calls)
        self._injector = Injector(self._machines)
        self._spec_watcher = SpecWatcher(layout, IPv4Network(record.subnet))
        self._log_lines: list[str] = []
        self._forwarded_addresses: dict[Address, Address] = {}

    def serve_requests(self) -> None:
        preload_modules("runctl.sdk.follower")
        listener = socket.socket(socket.AF_UNIX)
        socket_path = self._machines.layout.control_socket_path
        with shorten_socket_path(socket_path.with_suffix(".new")) as address:
            listener.bind(address)
        listener.listen()
        socket_path.with_suffix(".new").rename(socket_path)
        refresh_time = 0.0
        while True:
            expiry_timeout_s = self._injector.end_expired_faults()
            # Housekeeping may block, so it runs neither during a call nor while a fault is due to end.
            if expiry_timeout_s is None:
                print(*self._log_lines, sep="", end="", flush=True)
                self._log_lines.clear()
                if time.monotonic() > refresh_time:
                    self._injector.continue_throttled_processes()
                    self._machines.refresh_process_table()
                    self._add_declared_hardware()
                    refresh_time = time.monotonic() + _REFRESH_INTERVAL_S
            timeouts_s = (_REFRESH_INTERVAL_S, expiry_timeout_s, self._injector.switch_throttles())
            if wait([listener], min(timeout_s for timeout_s in timeouts_s if timeout_s is not None)):
                self._injector.continue_throttled_processes()
                self._connection = Connection(listener.accept()[0].detach())
                with self._connection, contextlib.suppress(EOFError, ConnectionError):
                    serve_call(self._connection, self)

    def start_machines(self, frontend_directories: dict[Address, Path]) -> None:
        spec = self._machines.layout.read_spec()
        # This builds the spec's indexes once, instead of in each of the processes that are forked below.
        _ = spec.servers_by_name, spec.nodes_by_kind, spec.dump_reserve_bytes
        new_machines = self._machines.add_machines(spec, frontend_directories)
        self._injector.update_cabling()
        for machine in new_machines:
            machine.call_init(Init.set_program_enabled, True)
        self._spec_watcher.record_hardware(self._machines.spec)

    def get_pid(self) -> int:
        return os.getpid()

    def get_exit_counts(self) -> dict[str, int]:
        return {machine.name: machine.call_init(Init.get_exit_count) for machine in self._machines.list_machines()}

    def list_processes(self) -> list[SimulatedProcess]:
        return self._machines.describe_processes(self._machines.list_machines())

    def inject_fault(self, fault: Fault) -> float:
        self._log_action(fault.kind, fault.targets)
        return self._injector.inject_fault(fault)

    def inject_fault_at(self, start_time: float, fault: Fault) -> float:
        while time.monotonic() < start_time:
            timeouts_s = (
                self._injector.end_expired_faults(),
                self._injector.switch_throttles(),
                start_time - time.monotonic(),
            )
            time.sleep(max(0.0, min(timeout_s for timeout_s in timeouts_s if timeout_s is not None)))
        self._injector.continue_throttled_processes()
        return self.inject_fault(fault)

    def restore_targets(self, targets: tuple[str, ...]) -> float:
        self._log_action("restore", targets)
        return self._injector.restore_targets(targets)

    def forward_address(self, destination: Address) -> Address:
        """The request is followed by a listening socket from the caller's network namespace."""
        with socket.socket(fileno=recv_handle(self._connection)) as listener:
            if destination not in self._forwarded_addresses:
                forwarder = partial(run_forwarder, listener, destination)
                fork_process(f"runctl sim forwarder {destination}", forwarder, [listener.fileno()])
                self._forwarded_addresses[destination] = Address(*listener.getsockname())
        return self._forwarded_addresses[destination]

    def _add_declared_hardware(self) -> None:
        layout = self._machines.layout
        try:
            if spec := self._spec_watcher.find_extended_spec(self._machines.spec):
                self.start_machines(prepare_hardware(layout, spec, layout.read_config()))
        except ValueError as error:
            self._log_action("cannot add the applied hardware:", (str(error),))

    def _log_action(self, action: str, targets: tuple[str, ...]) -> None:
        self._log_lines.append(f"{datetime.now()} {action} {' '.join(targets)}\n")
