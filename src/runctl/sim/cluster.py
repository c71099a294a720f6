"""A simulated cluster on this machine, as the `sim` commands, the demo, the benchmarks and the tests use it."""

import contextlib
import multiprocessing.connection
import os
import secrets
import socket
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property, partial
from ipaddress import IPv4Network
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, Unpack

import msgspec

from runctl.api.errors import BadInputError, OutcomeUnknownError, UnavailableError
from runctl.client.settings import ClientSettings, write_client_settings
from runctl.model.capacity import CAPACITY_CONDITION_KEY
from runctl.model.health import Health
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import ClusterSpec
from runctl.node.files import write_file_atomically
from runctl.sim import lifetime
from runctl.sim.addresses import PRIVATE_SUBNET, assign_addresses, choose_loopback_subnet
from runctl.sim.documents import Document, format_document
from runctl.sim.errors import SimulationError
from runctl.sim.faults import FaultKind, FaultOptions, build_fault
from runctl.sim.host.linux import join_namespaces
from runctl.sim.host.rpc import call_method, shorten_socket_path
from runctl.sim.layout import ClusterLayout, ClusterRecord, get_node_directory
from runctl.sim.processes import SimulatedProcess

if TYPE_CHECKING:
    from runctl.client.client import Client

_POLL_INTERVAL_S = 0.1
# An agent or a front-end that exits this often during start-up will not recover.
_MAX_STARTUP_EXIT_COUNT = 3


class SimulatedCluster:
    """A handle to a running cluster. Leaving its `with` block stops the cluster. Threads may share it."""

    def __init__(self, directory: Path | str) -> None:
        """Attach to the cluster in `directory`, which any process of this user may have started."""
        self.layout = ClusterLayout(directory)
        self._record = self.layout.read_record()
        self.directory = self.layout.directory
        self.client_config_path = self.layout.client_config_path
        self.credentials_directory = self.layout.credentials_directory
        self.frontends_directory = self.layout.frontends_directory
        self.has_private_network = self._record.has_private_network

    @classmethod
    def attach(cls, directory: Path | str) -> Self:
        return cls(directory)

    @classmethod
    def start(
        cls,
        directory: Path | str,
        config: Document,
        *,
        environment: Mapping[str, str] | None = None,
        use_loopback: bool = False,
        intercept_disk_calls: bool = True,
        wait_until_healthy: bool = True,
        report_progress: Callable[[str], None] = lambda _: None,
    ) -> Self:
        """Boot a cluster that ends with this process, unless `detach` is called. A failure leaves nothing behind.

        `environment` is added to that of every process. Without `intercept_disk_calls`, a power loss keeps unsynced
        writes, and the disk cannot be made slow, failing or full.
        """
        from runctl.sim.validation import validate_document

        validate_document(config)
        has_private_network = not use_loopback and lifetime.can_create_private_network()
        if not has_private_network:
            report_progress("Running without network namespaces: network faults are unavailable.")
        layout = ClusterLayout(directory)
        record = ClusterRecord(
            cluster_id=secrets.token_hex(8),
            creator_pid=os.getpid(),
            subnet=str(PRIVATE_SUBNET if has_private_network else choose_loopback_subnet()),
            intercepts_disk_calls=intercept_disk_calls,
            is_directory_created=not layout.directory.exists(),
        )
        layout.create_directories(record)
        with contextlib.ExitStack() as cleanup:
            cluster = cls(directory)
            cleanup.push(cluster)
            lifetime.start_supervisor(layout, record, environment or {})
            report_progress("Starting the servers and front-ends.")
            cluster.apply_config(config)
            if wait_until_healthy:
                report_progress("Waiting for the cluster to become healthy.")
                cluster.wait_until_healthy()
            cleanup.pop_all()
        return cluster

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    def detach(self) -> None:
        """Let the cluster outlive the process that started it."""
        self.layout.write_record(msgspec.structs.replace(self._record, creator_pid=None))

    def stop(self, *, keep_files: bool = False) -> None:
        """End every process, and delete the files that the cluster created. A second call does no harm."""
        if "client" in self.__dict__:
            self.client.close()
        lifetime.end_processes(self._record)
        with contextlib.suppress(BadInputError):
            if not keep_files and self.layout.read_record().cluster_id == self._record.cluster_id:
                self.layout.delete_files(self._record)

    @cached_property
    def client(self) -> "Client":
        from runctl.client.client import Client

        return Client.from_file(self.client_config_path)

    @cached_property
    def spec(self) -> ClusterSpec:
        """The simulated hardware, as given to `start` or `apply_config`."""
        return self.layout.read_spec()

    def read_config(self) -> Document:
        """Return the configuration behind `spec`, with the addresses in use."""
        return self.layout.read_config()

    def apply_config(self, config: Document) -> None:
        """Boot the servers and front-ends that `config` adds, and apply it through the API."""
        from runctl.node.credentials import CA_BUNDLE_FILE, read_expert_token
        from runctl.sim.hardware import prepare_hardware
        from runctl.sim.validation import validate_document

        config = assign_addresses(config, IPv4Network(self._record.subnet))
        spec, _ = validate_document(config)
        frontend_directories = prepare_hardware(self.layout, spec, config)
        text = format_document(config)
        write_file_atomically(self.layout.config_path, text.encode())
        self.spec = spec
        settings = ClientSettings(
            endpoints=[f"https://{self.forward_address(node.address)}" for node in spec.list_nodes(NodeKind.API)],
            token=read_expert_token(self.credentials_directory),
            ca_certificate=(self.credentials_directory / CA_BUNDLE_FILE).read_text(),
        )
        write_client_settings(self.client_config_path, settings)
        self._call_supervisor("start_machines", frontend_directories)

        def try_apply() -> list[str]:
            self.client.apply_config(text, self.layout.config_path.name)
            return []

        self._wait_for_no_problems("accept the configuration", try_apply, None)

    def wait_until_healthy(self, timeout_s: float | None = None) -> None:
        """Wait until health is `healthy`, every server is up and every process runs."""

        def list_problems() -> list[str]:
            status = self.client.get_status()
            # A simulation may declare more than this machine can save.
            keys = {condition.key for condition in status.conditions if condition.health != Health.HEALTHY}
            if status.health is not Health.HEALTHY and keys != {CAPACITY_CONDITION_KEY}:
                return [f"health is {status.health}", *status.reasons]
            servers = (server for server in self.client.list_servers() if server.state in ("down", "off", "unknown"))
            processes = (process for process in self.client.list_processes() if process.state != "running")
            return [
                *(f"server {server.name} is {server.state}" for server in servers),
                *(f"process {process.name} is {process.state} {process.last_error}".strip() for process in processes),
            ] or self._probe_api_servers()

        self._wait_for_no_problems("become healthy", list_problems, timeout_s)

    def list_processes(self) -> list[SimulatedProcess]:
        processes: list[SimulatedProcess] = self._call_supervisor("list_processes")
        return processes

    def inject_fault(self, kind: FaultKind | str, *targets: str, **options: Unpack[FaultOptions]) -> float:
        """Inject one fault on all `targets` at once, and return the `time.monotonic()` at which it took effect."""
        return float(self._call_supervisor("inject_fault", build_fault(kind, targets, options)))

    def inject_fault_at(self, start_time: float, kind: FaultKind | str, *targets: str) -> float:
        """Like `inject_fault`, at the monotonic `start_time`. No other call is served until then.

        The supervisor does the waiting, so the fault is on time even if the caller's other threads hold the GIL.
        """
        return float(self._call_supervisor("inject_fault_at", start_time, build_fault(kind, targets, {})))

    def restore(self, *targets: str) -> float:
        """End every fault on `targets`, boot those that are down, and return the `time.monotonic()` of that."""
        return float(self._call_supervisor("restore_targets", targets))

    def get_server_directory(self, server_name: str) -> Path:
        return self.layout.servers_directory / server_name

    def get_node_directory(self, node_name: str) -> Path:
        node = self.spec.nodes_by_name[node_name]
        return get_node_directory(self.get_server_directory(node.server.name), node)

    def forward_address(self, address: Address) -> Address:
        """Return the loopback address at which this process reaches the TCP listener `address` of the cluster."""
        if not self.has_private_network:
            return address
        with socket.create_server(("127.0.0.1", 0), backlog=socket.SOMAXCONN) as listener:
            return Address(*self._call_supervisor("forward_address", address, passed_fd=listener.fileno()))

    def run_command(self, command: Sequence[str | Path], **options: Any) -> "subprocess.CompletedProcess[Any]":
        """Like `subprocess.run`, on a host of the cluster's network from which every address is reachable."""
        join_network = partial(join_namespaces, self._call_supervisor("get_pid")) if self.has_private_network else None
        return subprocess.run(command, preexec_fn=join_network, **options)

    def _probe_api_servers(self) -> list[str]:
        """They send no heartbeats, so only a request shows that each one is ready."""
        from runctl.client.client import Client

        problems = []
        for endpoint in self.client.settings.endpoints:
            settings = msgspec.structs.replace(self.client.settings, endpoints=[endpoint])
            with Client(settings, failover_timeout_s=0) as client:
                problems += client.get_status().reasons
        return problems

    def _wait_for_no_problems(self, goal: str, list_problems: Callable[[], list[str]], timeout_s: float | None) -> None:
        timeout_s = timeout_s or 60 + len(self.spec.servers) / 3
        deadline = time.monotonic() + timeout_s
        initial_exit_counts = self._call_supervisor("get_exit_counts")
        while True:
            try:
                if not (problems := list_problems()):
                    return
            except (UnavailableError, OutcomeUnknownError) as error:
                problems = [str(error)]
            if time.monotonic() > deadline:
                raise SimulationError(
                    f"the cluster did not {goal} within {timeout_s:.0f} s: {'; '.join(problems[:10])}"
                )
            for name, exit_count in self._call_supervisor("get_exit_counts").items():
                if exit_count - initial_exit_counts.get(name, 0) >= _MAX_STARTUP_EXIT_COUNT:
                    output = lifetime.read_log_tail(self.layout.logs_directory / f"{name}.log")
                    raise SimulationError(f"{name} does not start. Its last output:\n{output}")
            time.sleep(_POLL_INTERVAL_S)

    def _call_supervisor(self, method_name: str, *arguments: object, passed_fd: int | None = None) -> Any:
        try:
            with shorten_socket_path(self.layout.control_socket_path) as address:
                connection = multiprocessing.connection.Client(address)
            with connection:
                return call_method(connection, method_name, *arguments, passed_fd=passed_fd)
        except (FileNotFoundError, ConnectionError, EOFError) as error:
            raise SimulationError(
                f"the simulated cluster in {self.directory} is not running (see {self.layout.supervisor_log_path}); "
                f"delete it with `runctl sim down --directory {self.directory}`"
            ) from error
