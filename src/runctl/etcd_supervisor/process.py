"""The etcd process of one member, and its data directory."""

import asyncio
import logging
import os
import platform
import shutil
import socket
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial

from runctl.etcd.addresses import get_client_address, get_client_url, get_peer_address, get_peer_url
from runctl.etcd.store import MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES
from runctl.etcd_supervisor.binary import find_offline_tool, read_etcd_version, resolve_etcd_binary
from runctl.etcd_supervisor.wal import WAL_DIRECTORY, has_log
from runctl.model.identifiers import Address, format_url
from runctl.node.context import NodeContext
from runctl.node.credentials import CA_BUNDLE_FILE, ETCD_IDENTITY_FILE
from runctl.node.files import sync_directory
from runctl.node.process_tree import exit_with_parent

logger = logging.getLogger(__name__)

PID_FILE = "etcd.pid"
DATA_DIRECTORY = "data"
PREVIOUS_DATA_DIRECTORY = "data.previous"
PROBE_FILE = "sync-probe"


@dataclass(frozen=True)
class EtcdSettings:
    # etcd maps its database into memory, with up to twice this much history. A paged read must end within this time.
    history_retention_s: int = 30
    quota_bytes: int = 8 * 2**30
    # A database is defragmented when more than this, and more than half of it, is unused.
    min_unused_bytes: int = 16 * 2**20
    receipt_retention_s: float = 3600.0
    # Raft keeps up to this many entries in memory, and 5,000 more for followers that lag.
    snapshot_entry_count: int = 1000


class EtcdProcess:
    def __init__(self, context: NodeContext, settings: EtcdSettings) -> None:
        self._context = context
        self._settings = settings
        self.resolve_binary()
        self.data_directory = context.directory / DATA_DIRECTORY
        self._pinned_descriptor: int | None = None

    def resolve_binary(self) -> None:
        self._binary = resolve_etcd_binary()
        self.version = read_etcd_version(self._binary)

    def pin_data_directory(self) -> None:
        """Hold the log's directory open, so that no replacement can get its inode number."""
        descriptor = os.open(self.data_directory / WAL_DIRECTORY, os.O_RDONLY)
        if self._pinned_descriptor is not None:
            os.close(self._pinned_descriptor)
        self._pinned_descriptor = descriptor

    def is_data_directory_pinned(self) -> bool:
        path = self.data_directory / WAL_DIRECTORY
        return self._pinned_descriptor is not None and path.exists() and os.path.samefile(self._pinned_descriptor, path)

    def discard_data(self) -> None:
        """Empty the data directory. The last one that held a log is kept beside it."""
        previous_directory = self._context.directory / PREVIOUS_DATA_DIRECTORY
        if has_log(self.data_directory):
            shutil.rmtree(previous_directory, ignore_errors=True)
            self.data_directory.rename(previous_directory)
        elif self.data_directory.exists():
            shutil.rmtree(self.data_directory)
        sync_directory(self._context.directory)

    def find_offline_tool(self) -> str | None:
        return find_offline_tool(self._binary)

    async def defragment_data(self, tool: str) -> None:
        """etcd must not be running. The tool replaces the database atomically, so it may be killed at any time."""
        process = await asyncio.create_subprocess_exec(
            *(tool, "defrag", f"--data-dir={self.data_directory}"),
            env=_build_environment(),
            stdin=asyncio.subprocess.DEVNULL,
            preexec_fn=partial(exit_with_parent, os.getpid()),
        )
        try:
            if await process.wait():
                logger.warning("`%s defrag` exited with status=%s", tool, process.returncode)
        finally:
            with suppress(ProcessLookupError):
                process.kill()

    def measure_sync_latency(self) -> float:
        """Return seconds, or 0 if the disk refuses the write, in which case etcd exits by itself."""
        with suppress(OSError), (self._context.directory / PROBE_FILE).open("wb", buffering=0) as file:
            file.write(b"probe")
            start_time = time.monotonic()
            os.fdatasync(file)
            return time.monotonic() - start_time
        return 0.0

    def resolve_listen_urls(self) -> tuple[str, str]:
        """Return the client and peer URLs with IP addresses, as etcd requires. Raise OSError if a port is taken."""
        server = self._context.node.server
        return _resolve_listen_url(get_client_address(server)), _resolve_listen_url(get_peer_address(server))

    @asynccontextmanager
    async def start_etcd(
        self, peer_urls: Mapping[str, str], bootstrap_token: str | None = None
    ) -> AsyncIterator[asyncio.subprocess.Process]:
        """Run etcd for the duration of the block. It ignores both parameters if the data directory holds a log."""
        flags = self._build_flags() | {
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "initial-cluster-state": "new" if bootstrap_token else "existing",
            "initial-cluster-token": bootstrap_token or "unused",
        }
        process = await asyncio.create_subprocess_exec(
            self._binary,
            *(f"--{name}={value}" for name, value in flags.items()),
            env=_build_environment(),
            stdin=asyncio.subprocess.DEVNULL,
            preexec_fn=partial(exit_with_parent, os.getpid()),
        )
        pid_path = self._context.directory / PID_FILE
        try:
            pid_path.write_text(f"{process.pid}\n")
            yield process
        finally:
            # A graceful shutdown would wait for the open watches, and the log is synced already.
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            pid_path.unlink(missing_ok=True)

    def _build_flags(self) -> dict[str, object]:
        server, credentials_directory = self._context.node.server, self._context.credentials_directory
        listen_client_url, listen_peer_url = self.resolve_listen_urls()
        tls_flags = {
            "cert-file": credentials_directory / ETCD_IDENTITY_FILE,
            "key-file": credentials_directory / ETCD_IDENTITY_FILE,
            "trusted-ca-file": credentials_directory / CA_BUNDLE_FILE,
            "client-cert-auth": "true",
        }
        experimental_prefix = "experimental-" if self.version < (3, 6, 0) else ""
        return {
            "name": server.name,
            "data-dir": self.data_directory,
            "listen-client-urls": listen_client_url,
            "listen-peer-urls": listen_peer_url,
            "advertise-client-urls": get_client_url(server),
            "initial-advertise-peer-urls": get_peer_url(server),
            **tls_flags,
            **{f"peer-{name}": value for name, value in tls_flags.items()},
            # The certificate authenticates a peer. Its source address can differ from its host with several interfaces.
            f"{experimental_prefix}peer-skip-client-san-verification": "true",
            "heartbeat-interval": 50,
            "election-timeout": 300,
            "pre-vote": "true",
            # The check refuses to add a learner while any voter is down. Supervisors remove only stopped members.
            "strict-reconfig-check": "false",
            # The margins are for the receipt and for the protobuf framing.
            "max-txn-ops": MAX_OPERATION_COUNT + 8,
            "max-request-bytes": MAX_TRANSACTION_BYTES + 2**20,
            "quota-backend-bytes": self._settings.quota_bytes,
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": f"{self._settings.history_retention_s}s",
            "snapshot-count": self._settings.snapshot_entry_count,
            "max-wals": 2,
            # Requests wait while etcd syncs its database, by default every 100 ms. Durability comes from the log alone.
            "backend-batch-interval": "2s",
            "logger": "zap",
            "log-level": "error",
        }


def _build_environment() -> dict[str, str]:
    # etcd would take ETCD_* variables as flags, and send its peer traffic through HTTPS_PROXY.
    environment = {"GOMAXPROCS": str(min(4, len(os.sched_getaffinity(0))))}
    # Before version 1.16, Go would leave freed memory resident.
    environment["GODEBUG"] = "madvdontneed=1"
    # Most of the heap is Raft entries, which are cheap to scan. The default of 100 would double it.
    environment["GOGC"] = "25"
    if platform.machine() == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def _resolve_listen_url(address: Address) -> str:
    family, _, _, _, socket_address = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)[0]
    with socket.create_server(socket_address, family=family) as listener:
        return format_url(Address(listener.getsockname()[0], address.port))
