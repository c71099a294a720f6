"""The directory of a simulated cluster. It may hold the user's files too, which are never touched."""

import contextlib
import os
import shutil
from functools import lru_cache
from pathlib import Path

import msgspec
import yaml

from runctl.api.errors import BadInputError
from runctl.model.formats import decode_versioned
from runctl.model.spec import ClusterSpec, NodeSpec, ServerSpec
from runctl.node.directories import resolve_disk_path, resolve_node_directory
from runctl.node.files import write_file_atomically
from runctl.sim.documents import Document
from runctl.sim.errors import SimulationError

# Of all the simulator's own files in a cluster's directory.
FORMAT_VERSION = 1


class ClusterRecord(msgspec.Struct, frozen=True, kw_only=True):
    cluster_id: str
    # The cluster ends when this process does. None leaves it running until `sim down`.
    creator_pid: int | None
    # The source of replacement addresses. A loopback subnet means that there are no network namespaces.
    subnet: str
    intercepts_disk_calls: bool
    is_directory_created: bool
    format_version: int = FORMAT_VERSION

    @property
    def has_private_network(self) -> bool:
        return not self.subnet.startswith("127.")


def get_node_directory(server_directory: Path, node: NodeSpec) -> Path:
    """A simulated server's directory is also its root, so no disk path leads out of the cluster's directory."""
    return resolve_node_directory(node, server_directory, server_directory)


def create_disk_directories(server_directory: Path, server: ServerSpec) -> None:
    for disk in server.disks:
        resolve_disk_path(disk, server_directory, server_directory).mkdir(parents=True, exist_ok=True)


class ClusterLayout:
    def __init__(self, directory: Path | str) -> None:
        self.directory = Path(directory).resolve()
        self.client_config_path = self.directory / "client.yaml"
        self.credentials_directory = self.directory / "credentials"
        self.frontends_directory = self.directory / "frontends"
        self.servers_directory = self.directory / "servers"
        self.simulator_directory = self.directory / "simulator"
        self.config_path = self.simulator_directory / "cluster.yaml"
        self.spec_path = self.simulator_directory / "spec.json"
        self.record_path = self.simulator_directory / "record.json"
        # An empty file that exists if the storage nodes have checksum disks.
        self.checksum_disks_path = self.simulator_directory / "checksum-disks"
        self.control_socket_path = self.simulator_directory / "control.sock"
        self.supervisor_log_path = self.simulator_directory / "supervisor.log"
        self.logs_directory = self.simulator_directory / "logs"
        self.snapshots_directory = self.simulator_directory / "snapshots"
        # The record is deleted last, so an interrupted deletion can be repeated.
        self._owned_paths = (
            self.client_config_path,
            self.credentials_directory,
            self.frontends_directory,
            self.servers_directory,
            self.simulator_directory,
        )

    def create_directories(self, record: ClusterRecord) -> None:
        if self.record_path.exists():
            raise SimulationError(
                f"{self.directory} already holds a simulated cluster; choose another --directory, "
                f"or end that cluster with `runctl sim down --directory {self.directory}`"
            )
        for path in self._owned_paths:
            if os.path.lexists(path):
                raise SimulationError(f"{path} exists and would be overwritten; choose another --directory")
        # The mode restricts the control socket to this user.
        self.simulator_directory.mkdir(mode=0o700, parents=True)
        self.logs_directory.mkdir()
        self.write_record(record)

    def write_record(self, record: ClusterRecord) -> None:
        write_file_atomically(self.record_path, msgspec.json.encode(record))

    def read_record(self) -> ClusterRecord:
        try:
            if self.simulator_directory.stat().st_uid != os.geteuid():
                raise SimulationError(f"the simulated cluster in {self.directory} belongs to another user")
            return decode_versioned(self.record_path.read_bytes(), ClusterRecord, FORMAT_VERSION, self.record_path)
        except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError) as error:
            raise BadInputError(
                f"{self.directory} holds no simulated cluster; pass the --directory that `runctl sim up` was given"
            ) from error

    def read_config(self) -> Document:
        document: Document = yaml.load(self.config_path.read_bytes(), yaml.CSafeLoader)
        return document

    def read_spec(self) -> ClusterSpec:
        return _decode_spec(self.spec_path.read_bytes())

    def delete_files(self, record: ClusterRecord) -> None:
        for path in self._owned_paths:
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink(missing_ok=True)
        if record.is_directory_created:
            # This fails if the user has added files.
            with contextlib.suppress(OSError):
                self.directory.rmdir()


@lru_cache(maxsize=1)
def _decode_spec(encoded_spec: bytes) -> ClusterSpec:
    """Cached, so that the agents share the copy of the supervisor from which they were forked."""
    return msgspec.json.decode(encoded_spec, type=ClusterSpec)
