"""The process that owns a simulated cluster's hardware. `SimulatedCluster` calls it through the control socket."""

import contextlib
import os
import resource
import socket
from datetime import UTC, datetime
from functools import partial
from multiprocessing.connection import Connection, wait
from multiprocessing.reduction import recv_handle
from pathlib import Path

from runctl.agent.main import preload_modules
from runctl.model.identifiers import Address
from runctl.sim.faults import Fault
from runctl.sim.host.forking import fork_process
from runctl.sim.host.forwarder import run_forwarder
from runctl.sim.host.init import Init
from runctl.sim.host.injector import Injector
from runctl.sim.host.machines import Machines
from runctl.sim.host.network import PrivateNetwork
from runctl.sim.host.rpc import serve_call, shorten_socket_path
from runctl.sim.layout import ClusterLayout
from runctl.sim.processes import SimulatedProcess


class Supervisor:
    """It has one thread, because it forks. `SimulatedCluster` documents the methods."""

    _connection: Connection

    def __init__(self, layout: ClusterLayout) -> None:
        record = layout.read_record()
        _, max_fd_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(max_fd_count, 65536), max_fd_count))
        network = PrivateNetwork() if record.has_private_network else None
        self._machines = Machines(layout, network, record.intercepts_disk_calls)
        self._injector = Injector(self._machines)
        self._forwarded_addresses: dict[Address, Address] = {}

    def serve_requests(self) -> None:
        preload_modules("runctl.sdk.follower")
        listener = socket.socket(socket.AF_UNIX)
        socket_path = self._machines.layout.control_socket_path
        with shorten_socket_path(socket_path.with_suffix(".new")) as address:
            listener.bind(address)
        listener.listen()
        socket_path.with_suffix(".new").rename(socket_path)
        while True:
            if wait([listener], self._injector.end_expired_faults()):
                self._connection = Connection(listener.accept()[0].detach())
                with self._connection, contextlib.suppress(EOFError, ConnectionError):
                    serve_call(self._connection, self)

    def start_machines(self, frontend_directories: dict[Address, Path]) -> None:
        for machine in self._machines.add_machines(self._machines.layout.read_spec(), frontend_directories):
            machine.call_init(Init.set_program_enabled, True)

    def get_pid(self) -> int:
        return os.getpid()

    def get_exit_counts(self) -> dict[str, int]:
        return {machine.name: machine.call_init(Init.get_exit_count) for machine in self._machines.list_machines()}

    def list_processes(self) -> list[SimulatedProcess]:
        return self._machines.describe_processes(self._machines.list_machines())

    def inject_fault(self, fault: Fault) -> float:
        print(datetime.now(UTC).isoformat(), fault.kind, *fault.targets, flush=True)
        return self._injector.inject_fault(fault)

    def restore_targets(self, targets: tuple[str, ...]) -> float:
        print(datetime.now(UTC).isoformat(), "restore", *targets, flush=True)
        return self._injector.restore_targets(targets)

    def forward_address(self, destination: Address) -> Address:
        """The request is followed by a listening socket from the caller's network namespace."""
        with socket.socket(fileno=recv_handle(self._connection)) as listener:
            if destination not in self._forwarded_addresses:
                forwarder = partial(run_forwarder, listener, destination)
                fork_process(f"runctl sim forwarder {destination}", forwarder, [listener.fileno()])
                self._forwarded_addresses[destination] = Address(*listener.getsockname())
        return self._forwarded_addresses[destination]
