"""What an agent keeps on disk, so that its server starts without a control plane."""

import asyncio
import gzip
import logging
import zlib

import msgspec
from msgspec.structs import replace

from runctl.agent.launcher import AgentSettings
from runctl.agent.startup import StartupError
from runctl.model.formats import decode_versioned
from runctl.model.identifiers import Address, NodeKind
from runctl.model.processes import RolloutRecord
from runctl.model.run_state_cache import RunStateCache
from runctl.model.spec import ClusterSpec
from runctl.node.files import write_file_atomically
from runctl.node.signals import Signal
from runctl.node.spec_codec import compute_spec_digest, pack_spec, unpack_spec
from runctl.protocol.membership import HighWaterMarks, SyncRunState
from runctl.protocol.processes import UnfinishedRollouts
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError

logger = logging.getLogger(__name__)

# gzip adds a checksum, without which a damaged digit could raise the marks.
FILE_NAME = "agent.json.gz"
FORMAT_VERSION = 1
RETRY_INTERVAL_S = 5.0


class CacheRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    cluster_name: str
    server_name: str
    bootstrap_addresses: list[Address]
    packed_spec: bytes
    digest: str
    generation: int
    applied_time: float = 0.0
    # The last address on which this agent could listen.
    working_address: Address | None = None
    marks: HighWaterMarks = HighWaterMarks()
    run_state_cache: RunStateCache = msgspec.field(default=RunStateCache(), name="run_memory")
    rollouts_version: int = 0
    rollouts: dict[str, RolloutRecord] = {}
    rollouts_applied_time: float = 0.0


class AgentCache:
    """Call `run` in a task.

    The cached spec supersedes the bootstrap spec, which may be outdated or not applied yet. The exception is a new
    bootstrap spec with other addresses for this agent or the controllers, without which the agent may reach nothing.
    """

    def __init__(self, settings: AgentSettings) -> None:
        self._path = settings.server_directory / FILE_NAME
        self._changed = Signal()
        self._write_lock = asyncio.Lock()
        self.spec: ClusterSpec = settings.bootstrap_spec
        self._bootstrap_digest = compute_spec_digest(self.spec)
        agent = self.spec.nodes_by_name[f"{NodeKind.AGENT}-{settings.server_name}"]
        self.record = CacheRecord(
            format_version=FORMAT_VERSION,
            cluster_name=self.spec.name,
            server_name=settings.server_name,
            bootstrap_addresses=[node.address for node in (agent, *self.spec.list_controllers())],
            packed_spec=pack_spec(self.spec),
            digest=self._bootstrap_digest,
            generation=self.spec.generation,
            applied_time=self.spec.applied_time,
        )
        self._saved_record = stored = self._read_record()
        if stored:
            self.set_marks(stored.marks)
            self.set_run_state_cache(stored.run_state_cache)
            self.set_rollouts(
                UnfinishedRollouts(stored.rollouts_version, stored.rollouts, stored.rollouts_applied_time)
            )
            if stored.generation and stored.bootstrap_addresses == self.record.bootstrap_addresses:
                self.record = stored
                self.spec = self.spec if self.has_bootstrap_spec else unpack_spec(stored.packed_spec)

    @property
    def has_bootstrap_spec(self) -> bool:
        return self.record.digest == self._bootstrap_digest

    def set_spec(self, packed_spec: bytes) -> None:
        self.spec = unpack_spec(packed_spec)
        self._update_record(packed_spec=packed_spec, digest=compute_spec_digest(self.spec))
        self.set_generation(self.spec.generation, self.spec.applied_time)

    def set_generation(self, generation: int, applied_time: float) -> None:
        self._update_record(generation=generation, applied_time=applied_time)

    def set_working_address(self, address: Address) -> None:
        self._update_record(working_address=address)

    def set_marks(self, marks: HighWaterMarks) -> None:
        self._update_record(marks=marks)

    def set_run_state_cache(self, run_state_cache: RunStateCache) -> None:
        self._update_record(run_state_cache=run_state_cache)

    def set_rollouts(self, rollouts: UnfinishedRollouts) -> None:
        self._update_record(
            rollouts_version=rollouts.version,
            rollouts=rollouts.records,
            rollouts_applied_time=rollouts.spec_applied_time,
        )

    def get_rollouts(self) -> UnfinishedRollouts:
        return UnfinishedRollouts(self.record.rollouts_version, self.record.rollouts, self.record.rollouts_applied_time)

    async def run(self, write_delay_s: float) -> None:
        """`write_delay_s` keeps the syncs of all agents out of the transition that changed the marks."""
        while True:
            await self.save_record()
            await self._changed.wait(None if self.record == self._saved_record else RETRY_INTERVAL_S)
            await asyncio.sleep(write_delay_s)

    async def sync_run_state(self, _: Connection, request: SyncRunState) -> None:
        # The controller cancels its request once another agent has answered.
        await asyncio.shield(self.save_record())
        saved_version = self._saved_record.marks.schedule_version if self._saved_record else 0
        if saved_version < request.schedule_version:
            raise RefusedError(f"{self._path} has schedule_version={saved_version}")

    async def save_record(self) -> None:
        async with self._write_lock:
            await self._write_record()

    async def _write_record(self) -> None:
        if (record := self.record) != self._saved_record:
            try:
                await asyncio.to_thread(
                    write_file_atomically, self._path, gzip.compress(msgspec.json.encode(record), 1)
                )
                self._saved_record = record
            except OSError as error:
                logger.warning("cannot write %s: %s", self._path, error)

    def _update_record(self, **changes: object) -> None:
        self.record = replace(self.record, **changes)
        if self.record != self._saved_record:
            self._changed.notify()

    def _read_record(self) -> CacheRecord | None:
        try:
            content = gzip.decompress(self._path.read_bytes())
            stored = decode_versioned(content, CacheRecord, FORMAT_VERSION, self._path)
        except FileNotFoundError:
            return None
        except PermissionError:
            raise
        except (OSError, EOFError, zlib.error, msgspec.DecodeError) as error:
            logger.error("ignoring the damaged file %s, which the controller will refill: %s", self._path, error)
            return None
        if (stored.cluster_name, stored.server_name) != (self.record.cluster_name, self.record.server_name):
            raise StartupError(
                f"{self._path.parent} holds the data of server {stored.server_name!r} of cluster "
                f"{stored.cluster_name!r}, not of server {self.record.server_name!r} of cluster "
                f"{self.record.cluster_name!r}; use another data directory"
            )
        return stored
