"""What an agent keeps on disk, so that its server starts without a control plane."""

import asyncio
import logging

import msgspec
from msgspec.structs import replace

from runctl.agent.launcher import AgentSettings
from runctl.agent.startup import StartupError
from runctl.model.spec import ClusterSpec
from runctl.node.files import write_file_atomically
from runctl.node.signals import Signal
from runctl.node.spec_codec import compute_spec_digest, unpack_spec
from runctl.protocol.membership import HighWaterMarks

logger = logging.getLogger(__name__)

FILE_NAME = "agent.json"
FORMAT_VERSION = 1
RETRY_INTERVAL_S = 5.0


class CacheVersion(msgspec.Struct, frozen=True):
    format_version: int


class CacheRecord(CacheVersion, frozen=True, kw_only=True):
    cluster_name: str
    server_name: str
    bootstrap_digest: str
    # The applied spec. None means that it equals the bootstrap spec.
    packed_spec: bytes | None = None
    generation: int
    marks: HighWaterMarks = HighWaterMarks()


class AgentCache:
    """Call `run` in a task. The cached spec supersedes the bootstrap spec, until the latter is replaced."""

    def __init__(self, settings: AgentSettings) -> None:
        self._path = settings.server_directory / FILE_NAME
        self._changed = Signal()
        self.spec: ClusterSpec = settings.bootstrap_spec
        self.digest = compute_spec_digest(self.spec)
        self.record = CacheRecord(
            FORMAT_VERSION,
            cluster_name=self.spec.name,
            server_name=settings.server_name,
            bootstrap_digest=self.digest,
            generation=self.spec.generation,
        )
        self._saved_record = stored = self._read_record()
        if stored:
            self.set_marks(stored.marks)
            if stored.bootstrap_digest == self.digest:
                if stored.packed_spec:
                    self.set_spec(stored.packed_spec)
                self.set_generation(stored.generation)

    def set_spec(self, packed_spec: bytes) -> None:
        self.spec = unpack_spec(packed_spec)
        self.digest = compute_spec_digest(self.spec)
        self._update_record(packed_spec=packed_spec, generation=self.spec.generation)

    def set_generation(self, generation: int) -> None:
        self._update_record(generation=generation)

    def set_marks(self, marks: HighWaterMarks) -> None:
        self._update_record(marks=marks)

    async def run(self, write_delay_s: float) -> None:
        """`write_delay_s` keeps the syncs of all agents out of the transition that changed the marks."""
        while True:
            await self.save_record()
            await self._changed.wait(None if self.record == self._saved_record else RETRY_INTERVAL_S)
            await asyncio.sleep(write_delay_s)

    async def save_record(self) -> None:
        if (record := self.record) != self._saved_record:
            try:
                await asyncio.to_thread(write_file_atomically, self._path, msgspec.json.encode(record))
                self._saved_record = record
            except OSError as error:
                logger.warning("cannot write %s: %s", self._path, error)

    def _update_record(self, **changes: object) -> None:
        self.record = replace(self.record, **changes)
        if self.record != self._saved_record:
            self._changed.notify()

    def _read_record(self) -> CacheRecord | None:
        try:
            content = self._path.read_bytes()
            version = msgspec.json.decode(content, type=CacheVersion).format_version
            if version > FORMAT_VERSION:
                raise StartupError(f"{self._path} has format_version={version}; upgrade runctl to read it")
            stored = msgspec.json.decode(content, type=CacheRecord)
        except FileNotFoundError:
            return None
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.error("ignoring the damaged file %s, which the controller will refill: %s", self._path, error)
            return None
        if (stored.cluster_name, stored.server_name) != (self.record.cluster_name, self.record.server_name):
            raise StartupError(
                f"{self._path.parent} holds the data of server {stored.server_name!r} of cluster "
                f"{stored.cluster_name!r}, not of server {self.record.server_name!r} of cluster "
                f"{self.record.cluster_name!r}; use another data directory"
            )
        return stored
