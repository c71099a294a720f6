"""A batch: one range of ticks from one or more logs, which is routed and acknowledged as a unit. There is no I/O here.

Invariant: the parts of a batch have the same ticks, priority and nodeset, and every append of the batch carries all of
them. So one set of acknowledgements applies to each part. Anything that concerns only one log first splits the batch.
"""

from collections.abc import Iterable
from math import inf
from typing import Protocol

from msgspec import Struct

from runctl.model.chunks import Chunk
from runctl.model.extents import Extent, StorageReplica
from runctl.model.identifiers import SlotId, Stream
from runctl.model.leases import Lease
from runctl.model.ticks import Tick, TickRange
from runctl.protocol.storage import Priority

# A batch takes no further part from this size on, so that a message can end near its own limit.
MAX_BATCH_BYTES = 4 * 2**20

Copyset = tuple[StorageReplica, ...]


class BatchQueue(Protocol):
    """What a batch and its router need of the `LogWriter` of a part."""

    slot: SlotId
    stream: Stream
    lease: Lease

    @property
    def queue(self) -> "dict[Batch, BatchPart]": ...

    def add_batch(self, batch: "Batch", part: "BatchPart") -> None: ...

    def replace_batch(self, old_batch: "Batch", new_batch: "Batch") -> None: ...

    def record_save(self, batch: "Batch", part: "BatchPart", copyset: Copyset) -> Extent: ...

    def skip_ticks(self, fence_tick: Tick) -> None: ...

    def clear_queue(self) -> None: ...


class BatchPart(Struct, frozen=True):
    """Consecutive data chunks of one log."""

    writer: BatchQueue
    # The writer's lease when the chunks were queued.
    lease: Lease
    chunks: list[Chunk]
    tick_range: TickRange
    byte_count: int
    priority: Priority
    # The ticks were saved before, on nodes that are all down.
    is_duplicate: bool

    @property
    def is_outdated(self) -> bool:
        """Whether the writer has another epoch by now, or a node of its nodeset has rejoined with another boot ID."""
        lease = self.writer.lease
        return lease.epoch != self.lease.epoch or lease.nodeset != self.lease.nodeset


class Batch:
    __slots__ = (
        "appends",
        "byte_count",
        "claim_time",
        "copyset",
        "nodeset",
        "parts",
        "priority",
        "replica_count",
        "synced_replicas",
        "tick_range",
    )

    def __init__(self, part: BatchPart, claim_time: float) -> None:
        """`claim_time` is when the writer began to read these ticks from the ring."""
        self.parts = [part]
        self.nodeset, self.replica_count = part.lease.nodeset, part.lease.replica_count
        self.tick_range, self.byte_count, self.priority = part.tick_range, part.byte_count, part.priority
        self.claim_time = claim_time
        # By rack.
        self.synced_replicas: dict[str, StorageReplica] = {}
        # The nodes that have saved it, once they have.
        self.copyset: Copyset = ()
        # The unanswered appends that carry this batch.
        self.appends: dict[StorageReplica, PendingAppend] = {}

    def add_part(self, part: BatchPart) -> None:
        self.parts.append(part)
        self.byte_count += part.byte_count

    def raise_priority(self, priority: Priority) -> None:
        self.priority = max(self.priority, priority)

    def add_append(self, append: "PendingAppend") -> None:
        self.appends[append.replica] = append

    def remove_append(self, append: "PendingAppend") -> None:
        del self.appends[append.replica]

    def record_sync(self, replica: StorageReplica) -> Copyset | None:
        """Return the copyset if this acknowledgement has completed one (F1)."""
        is_new = replica.rack not in self.synced_replicas
        self.synced_replicas[replica.rack] = replica
        if not is_new or len(self.synced_replicas) != self.replica_count:
            return None
        self.copyset = tuple(sorted(self.synced_replicas.values()))
        return self.copyset

    def split_parts(self) -> list["Batch"]:
        """Replace this batch with one for each part, in the queues and in the unanswered appends. Return those."""
        if len(self.parts) == 1:
            return [self]
        batches = [self._extract_part(part) for part in self.parts]
        for append in self.appends.values():
            append.replace_batch(self, batches)
        return batches

    def _extract_part(self, part: BatchPart) -> "Batch":
        batch = Batch(part, self.claim_time)
        batch.raise_priority(self.priority)
        batch.synced_replicas.update(self.synced_replicas)
        batch.appends.update(self.appends)
        part.writer.replace_batch(self, batch)
        return batch


class PendingAppend(Struct, eq=False):
    """One unanswered message to a storage node. Its entries are the parts of `batches`, in order."""

    replica: StorageReplica
    batches: list[Batch]
    byte_count: int
    send_time: float
    # When another node first synced one of the batches, and that node's interval between replies.
    partner_time: float = inf
    partner_interval_s: float = 0.0

    def replace_batch(self, batch: Batch, replacements: list[Batch]) -> None:
        index = self.batches.index(batch)
        self.batches[index : index + 1] = replacements

    def take_first_batch(self) -> Batch:
        batch = self.batches.pop(0)
        batch.remove_append(self)
        return batch

    def record_partner_sync(self, interval_s: float, now: float) -> None:
        self.partner_time, self.partner_interval_s = now, interval_s


def queue_parts(parts: Iterable[BatchPart], claim_time: float) -> None:
    """Add `parts` to the queues of their writers, in as few batches as the invariant and MAX_BATCH_BYTES allow."""
    open_batches: dict[object, Batch] = {}
    for part in parts:
        key = part.tick_range, part.priority, part.lease.nodeset, part.lease.replica_count
        batch = open_batches.get(key)
        if batch and batch.byte_count + part.byte_count <= MAX_BATCH_BYTES and batch not in part.writer.queue:
            batch.add_part(part)
        else:
            batch = open_batches[key] = Batch(part, claim_time)
        part.writer.add_batch(batch, part)
