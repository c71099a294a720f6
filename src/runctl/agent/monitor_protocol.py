"""What an agent and a monitor exchange: JSON lines over an abstract Unix socket.

Invariant: a server runs at most one copy of a process. The socket's address is derived from the process's name, only
one socket can be bound to it, and the kernel frees it when the monitor exits, which is after the whole process tree.
No PID is stored anywhere, so a reused PID cannot be mistaken for a supervised process.

A monitor outlives software upgrades of its agent, so new fields need defaults.
"""

import hashlib
import os
import socket
import struct
from pathlib import Path

import msgspec
from msgspec import Struct

from runctl.model.control import Alert, ProcessTarget
from runctl.model.identifiers import Address, CellId, NodeKind
from runctl.model.processes import DesiredRunState, ReplicaRecord
from runctl.model.spec import FIRST_CELL
from runctl.model.ticks import Tick

PEER_CREDENTIALS = struct.Struct("iII")
DAEMON_TERMINATION_TIMEOUT_S = 5.0


class ProcessIdentity(Struct, frozen=True):
    name: str
    kind: NodeKind
    # None for a built-in daemon.
    replica: ReplicaRecord | None = None
    # Set if the daemon's address can change without its agent's, so that such a change restarts it.
    address: Address | None = None
    # A new server's bundle can name another cell than the one that `apply` gave it. Its daemons then restart.
    cell: CellId = FIRST_CELL

    @property
    def termination_timeout_s(self) -> float:
        return self.replica.process.termination_timeout_s if self.replica else DAEMON_TERMINATION_TIMEOUT_S


class ActiveDump(Struct, frozen=True):
    start_tick: Tick
    stop_tick: Tick
    # When the detector reaches `stop_tick`, on this server's monotonic clock.
    end_time: float
    # For the next agent: the highest schedule version seen, and the held alert that ends last, which a disk may lack.
    schedule_version: int = 0
    last_alert: Alert | None = None


class Launch(Struct, tag=True, kw_only=True):
    identity: ProcessIdentity
    restart_count: int = 0
    last_error: str = ""
    # For a built-in daemon. None stands for the spec that the fork server holds.
    packed_spec: bytes | None = None
    spec_generation: int = 0
    spec_applied_time: float = 0.0
    # For a declared process.
    environment: dict[str, str] = {}
    client_config: bytes = b""
    ports: dict[str, int] = {}
    dump: ActiveDump | None = None


class Terminate(Struct, tag=True):
    # Empty unless the process is ended for a fault of its own.
    failure: str = ""


class FollowRunState(Struct, tag=True):
    desired: DesiredRunState


class SetDump(Struct, tag=True):
    dump: ActiveDump | None


class SetReady(Struct, tag=True):
    is_ready: bool


class MonitorStatus(Struct, kw_only=True):
    """All that a restarted agent needs to adopt the process."""

    identity: ProcessIdentity
    pid: int
    restart_count: int
    last_error: str
    software_version: str
    # Of the credentials that were installed when the process started.
    credentials_id: str = ""
    # The latest verdict of the readiness check, or None until the process is first ready.
    is_ready: bool | None = None
    is_terminating: bool = False
    has_exited: bool = False
    has_failed: bool = False
    run_state: ProcessTarget | None = None
    next_run_state: ProcessTarget | None = None
    is_scrapped: bool = False
    desired: DesiredRunState | None = None
    ports: dict[str, int] = {}
    dump: ActiveDump | None = None


MonitorCommand = Launch | Terminate | FollowRunState | SetDump | SetReady
COMMAND_DECODER: msgspec.json.Decoder[MonitorCommand] = msgspec.json.Decoder(MonitorCommand)
STATUS_DECODER = msgspec.json.Decoder(MonitorStatus)


def encode_line(value: object) -> bytes:
    return msgspec.json.encode(value) + b"\n"


def build_socket_address(server_directory: Path, process_name: str) -> str:
    return _build_address_prefix(server_directory) + _hash_text(process_name)


def list_socket_addresses(server_directory: Path) -> set[str]:
    """Return the bound addresses that belong to `server_directory`."""
    prefix = _build_address_prefix(server_directory).replace("\0", "@").encode()
    words = Path("/proc/net/unix").read_bytes().split()
    return {"\0" + os.fsdecode(word[1:]) for word in words if word.startswith(prefix)}


def is_peer_trusted(connection: socket.socket) -> bool:
    """An abstract socket has no file permissions, so each side checks that the other runs as the same user."""
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, PEER_CREDENTIALS.size)
    return bool(PEER_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


def _build_address_prefix(server_directory: Path) -> str:
    return f"\0runctl/{_hash_text(str(server_directory))}/"


def _hash_text(text: str) -> str:
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:24]
