"""The writer's state for one segment. It does no I/O.

Invariant (S2): `durable_tick` passes a chunk only when every replica has synced it and every earlier chunk, etcd
lists the segment, and the writer has not asked to seal it. Until then the chunk stays here, so it can be written to
another segment.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from runctl.model.chunks import Chunk
from runctl.model.segments import Replica, Segment
from runctl.model.ticks import Tick
from runctl.protocol.storage import AppendEntry, Priority

MAX_ENTRY_BYTES = 4 * 2**20
MIN_WINDOW_BYTES = 4 * 2**20


class QueuedChunk(NamedTuple):
    chunk: Chunk
    priority: Priority


class WriterState(Enum):
    UNLISTED = auto()
    LISTED = auto()
    SEALING = auto()


@dataclass(slots=True)
class ReplicaPosition:
    sent_tick: Tick
    synced_tick: Tick
    # The `replicated_tick` of the latest entry.
    announced_tick: Tick


class SegmentWriter:
    def __init__(self, segment: Segment, chunks: Iterable[QueuedChunk] = ()) -> None:
        self.segment = segment
        self.state = WriterState.UNLISTED
        self.durable_tick = self.replicated_tick = self.end_tick = segment.start_tick
        # The chunks in [durable_tick, end_tick).
        self.queue: deque[QueuedChunk] = deque()
        self.queued_bytes = 0
        # Limits the bytes that are sent but not replicated. Without it, a backlog queues in the network until appends
        # time out, and each resulting segment change sends the whole backlog again (journal/separate-machines.md).
        self._window_bytes = MIN_WINDOW_BYTES
        self.is_window_full = False
        self._checked_tick = self._idle_tick = self.end_tick
        self._positions = {
            replica: ReplicaPosition(self.end_tick, self.end_tick, self.end_tick) for replica in segment.replicas
        }
        for chunk, priority in chunks:
            self.append_chunk(chunk, priority)

    def append_chunk(self, chunk: Chunk, priority: Priority) -> None:
        if chunk.start_tick != self.end_tick:
            raise ValueError(f"start_tick={chunk.start_tick} is not the end {self.end_tick} of {self.segment.id}")
        self.queue.append(QueuedChunk(chunk, priority))
        self.queued_bytes += len(chunk.data)
        self.end_tick = chunk.end_tick

    def take_entry(self, replica: Replica) -> AppendEntry | None:
        """Return the next chunks of equal priority that `replica` has not been sent, unless the window is full."""
        position = self._positions[replica]
        if position.sent_tick == self.end_tick:
            return self._build_entry(replica, Priority.ESSENTIAL) if position.announced_tick < self._idle_tick else None
        if self.queued_bytes > self._window_bytes and self._count_unreplicated_bytes(position) >= self._window_bytes:
            self.is_window_full = True
            return None
        unsent = [queued for queued in self.queue if queued.chunk.start_tick >= position.sent_tick]
        entry = self._build_entry(replica, unsent[0].priority)
        size = 0
        for chunk, priority in unsent:
            if priority is not entry.priority or size >= MAX_ENTRY_BYTES:
                break
            entry.chunks.append(chunk)
            size += len(chunk.data)
        position.sent_tick = entry.chunks[-1].end_tick
        return entry

    def check_idle(self) -> bool:
        """Return whether appends ended before the previous call, so that `take_entry` now has an empty entry.

        It tells the replicas that all have the last chunks. Otherwise a takeover, however late, must read those.
        """
        is_idle = self._idle_tick < self._checked_tick == self.end_tick
        if is_idle:
            self._idle_tick = self.end_tick
        self._checked_tick = self.replicated_tick
        return is_idle

    def resize_window(self, change_bytes: int) -> None:
        self._window_bytes = max(MIN_WINDOW_BYTES, self._window_bytes + change_bytes)
        self.is_window_full = False

    def rewind_replica(self, replica: Replica) -> None:
        position = self._positions[replica]
        position.sent_tick = position.synced_tick

    def record_sync(self, replica: Replica, end_tick: Tick) -> None:
        """A node admits only contiguous chunks, so its acknowledgement covers all earlier ones."""
        position = self._positions[replica]
        position.synced_tick = max(position.synced_tick, end_tick)
        position.sent_tick = max(position.sent_tick, end_tick)
        self.replicated_tick = min([position.synced_tick for position in self._positions.values()])

    def pop_durable_chunks(self) -> list[Chunk]:
        chunks = []
        while self.state is WriterState.LISTED and self.durable_tick < self.replicated_tick:
            chunk = self.queue.popleft().chunk
            self.queued_bytes -= len(chunk.data)
            self.durable_tick = chunk.end_tick
            chunks.append(chunk)
        return chunks

    def _build_entry(self, replica: Replica, priority: Priority) -> AppendEntry:
        self._positions[replica].announced_tick = self.replicated_tick
        return AppendEntry(
            self.segment.id, replica.boot_id, self.segment.start_tick, self.replicated_tick, priority, []
        )

    def _count_unreplicated_bytes(self, position: ReplicaPosition) -> int:
        start_tick, end_tick = self.replicated_tick, position.sent_tick
        return sum([len(chunk.data) for chunk, _ in self.queue if start_tick <= chunk.start_tick < end_tick])
