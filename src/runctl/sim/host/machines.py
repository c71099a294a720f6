"""The supervisor's view of the servers and front-ends: starting them, and finding and stopping their processes."""

import os
import signal
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection, Pipe
from operator import itemgetter
from pathlib import Path
from typing import Concatenate, NamedTuple, ParamSpec, TypeVar

import psutil

from runctl.api.errors import BadInputError, NotFoundError
from runctl.model.identifiers import Address
from runctl.model.spec import ClusterSpec, ServerSpec, iterate_server_nodes
from runctl.sim.faults import FRONTEND_KIND, select_servers
from runctl.sim.host import programs
from runctl.sim.host.cores import has_control_role, select_cores
from runctl.sim.host.forking import fork_process
from runctl.sim.host.init import Init, InitSettings
from runctl.sim.host.network import PrivateNetwork
from runctl.sim.host.rpc import call_method
from runctl.sim.layout import ClusterLayout, create_disk_directories, get_node_directory
from runctl.sim.processes import ProcessTable, SimulatedProcess, signal_processes

_Parameters = ParamSpec("_Parameters")
_ResultT = TypeVar("_ResultT")


@dataclass(eq=False)
class Machine:
    name: str
    host: str
    directory: Path
    # None for a front-end.
    server: ServerSpec | None
    init_pid: int
    connection: Connection

    @property
    def hosts(self) -> set[str]:
        return {self.host, *(self.server.hosts if self.server else ())}

    def call_init(
        self,
        method: Callable[Concatenate[Init, _Parameters], _ResultT],
        /,
        *arguments: _Parameters.args,
        **_: _Parameters.kwargs,
    ) -> _ResultT:
        result: _ResultT = call_method(self.connection, method.__name__, *arguments)
        return result


class Selection(NamedTuple):
    """A whole machine, or one named process of a server."""

    machine: Machine
    process_name: str | None = None

    @property
    def directory(self) -> Path:
        machine, process_name = self
        if machine.server:
            for node in iterate_server_nodes(machine.server):
                if node.name == process_name:
                    return get_node_directory(machine.directory, node)
        return machine.directory / (process_name or "")


class Machines:
    def __init__(self, layout: ClusterLayout, network: PrivateNetwork | None, intercepts_disk_calls: bool) -> None:
        self.layout = layout
        self.network = network
        self.spec = ClusterSpec(name="")
        self.servers: dict[str, Machine] = {}
        self.frontends: dict[str, Machine] = {}
        self._intercepts_disk_calls = intercepts_disk_calls
        self._frontend_directories: dict[Address, Path] = {}
        self._process_table = ProcessTable(())
        self._cores = os.sched_getaffinity(0)

    def list_machines(self) -> list[Machine]:
        return [*self.frontends.values(), *self.servers.values()]

    def add_machines(self, spec: ClusterSpec, frontend_directories: dict[Address, Path]) -> list[Machine]:
        """Create the machines of `spec` that do not exist yet. Their programs are not enabled."""
        self.spec, self._frontend_directories = spec, frontend_directories
        if self.network:
            self.network.add_hosts(
                {server.host for server in spec.servers} | {host for host, _ in frontend_directories}
            )
            self.network.add_aliases({server.data_host: server.host for server in spec.servers if server.data_host})
        existing_machines = set(self.list_machines())
        for address, directory in frontend_directories.items():
            if all(frontend.directory != directory for frontend in self.frontends.values()):
                name = f"{FRONTEND_KIND}-{len(self.frontends) + 1}"
                program = partial(programs.run_frontend_program, self.layout, directory)
                self.frontends[name] = self._start_machine(name, address.host, directory, None, program)
        for server in spec.servers:
            if server.name not in self.servers:
                directory = self.layout.servers_directory / server.name
                directory.mkdir(parents=True)
                program = partial(programs.run_agent_program, self.layout, server.name)
                self.servers[server.name] = self._start_machine(server.name, server.host, directory, server, program)
            self.servers[server.name].server = server
            create_disk_directories(self.servers[server.name].directory, server)
        self._process_table = ProcessTable(machine.init_pid for machine in self.list_machines())
        # On the other cores, this process would take seconds to inject a fault.
        os.sched_setaffinity(0, self._select_cores(True))
        return [machine for machine in self.list_machines() if machine not in existing_machines]

    def resolve_target(self, target: str) -> list[Selection]:
        scope, _, name = target.partition("/")
        if scope == "module":
            if not (addresses := {slot.frontend for slot in self.spec.slots if slot.module == name}):
                raise NotFoundError.from_name(scope, name, sorted({slot.module for slot in self.spec.slots}))
            if addresses & self.spec.supervised_frontends:
                raise BadInputError(f"a server runs a front-end of module {name!r}; use server/NAME or process/NAME")
            directories = {self._frontend_directories[address] for address in addresses}
            return [Selection(frontend) for frontend in self.frontends.values() if frontend.directory in directories]
        if scope != "process":
            return [Selection(self.servers[server_name]) for server_name in select_servers(self.spec, target)]
        if name in self.frontends:
            return [Selection(self.frontends[name])]
        if node := self.spec.nodes_by_name.get(name):
            return [Selection(self.servers[node.server.name], name)]
        servers = {entry.name: entry.server for entry in self.describe_processes(self.list_machines()) if entry.server}
        if name not in servers:
            raise NotFoundError.from_name(scope, name, [*self.frontends, *servers])
        return [Selection(self.servers[servers[name]], name)]

    def describe_processes(self, machines: Collection[Machine]) -> list[SimulatedProcess]:
        machines_by_pid = {machine.init_pid: machine for machine in machines}
        processes = []
        for pid, init_pid in sorted(self._process_table.list_descendants(machines_by_pid).items(), key=itemgetter(1)):
            machine = machines_by_pid[init_pid]
            try:
                kind, name = programs.identify_process(pid)
            except psutil.NoSuchProcess:
                continue
            server, rack = (machine.server.name, machine.server.rack) if machine.server else (None, None)
            processes.append(SimulatedProcess(pid=pid, name=name, kind=kind, server=server, rack=rack))
        return processes

    def refresh_process_table(self) -> None:
        self._process_table.list_descendants(())

    def list_pids(self, selections: Collection[Selection]) -> set[int]:
        init_pids = {machine.init_pid for machine, process_name in selections if not process_name}
        pids = set(self._process_table.list_descendants(init_pids)) if init_pids else set()
        # One scan of /proc serves all names. A throttle lists its processes in every period, while they are stopped.
        if names := {(machine.name, process_name) for machine, process_name in selections if process_name}:
            processes = self.describe_processes({machine for machine, process_name in selections if process_name})
            pids |= {entry.pid for entry in processes if (entry.server, entry.name) in names}
        return pids

    def stop_processes(self, selections: Collection[Selection]) -> float:
        """Send SIGSTOP, also to children forked meanwhile. Return the time of the first signal."""
        stopped_pids: set[int] = set()
        new_pids = self.list_pids(selections)
        stop_time = time.monotonic()
        while new_pids:
            signal_processes(new_pids, signal.SIGSTOP)
            stopped_pids |= new_pids
            new_pids = self.list_pids(selections) - stopped_pids
        return stop_time

    def _select_cores(self, is_control_plane: bool) -> set[int]:
        return select_cores(is_control_plane, len(self.spec.servers), self._cores)

    def _start_machine(
        self, name: str, host: str, directory: Path, server: ServerSpec | None, program: Callable[[], None]
    ) -> Machine:
        settings = InitSettings(
            program_title=f"runctl agent agent-{name}" if server else f"runctl {FRONTEND_KIND} {name}",
            program=program,
            log_path=self.layout.logs_directory / f"{name}.log",
            cores=self._select_cores(has_control_role(server)),
            namespace_fd=self.network.namespace_fds[host] if self.network else None,
            disk_directory=directory if server and self._intercepts_disk_calls else None,
        )
        connection, init_connection = Pipe()
        with init_connection:
            kept_fds = [fd for fd in (init_connection.fileno(), settings.namespace_fd) if fd is not None]
            init_pid = fork_process(f"runctl sim init {name}", lambda: Init(settings, init_connection).run(), kept_fds)
        return Machine(name, host, directory, server, init_pid, connection)
