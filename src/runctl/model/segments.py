"""Leases and segment chains, as etcd records them. Every log starts at tick 0."""

from msgspec import Struct

from runctl.model.gaps import Gap
from runctl.model.identifiers import Epoch, Incarnation, SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick


class SegmentId(Struct, frozen=True, array_like=True, order=True, gc=False, cache_hash=True):
    slot: SlotId
    stream: Stream
    epoch: Epoch
    sequence: int

    def __str__(self) -> str:
        return f"{self.slot}/{self.stream}/{self.epoch}.{self.sequence}"


class Replica(Struct, frozen=True, array_like=True, gc=False):
    node: str
    boot_id: Incarnation


class Segment(Struct, frozen=True, omit_defaults=True):
    """The log's content in [start_tick, end_tick). What a replica holds outside that range is not in the log."""

    id: SegmentId
    replicas: tuple[Replica, ...]
    start_tick: Tick
    end_tick: Tick = MAX_TICK
    # Set only on a sealed segment in `Chain.unlinked`, whose losses are not in the loss index yet.
    gaps: tuple[Gap, ...] = ()
    # The nodes to which repair has copied only a part of this sealed segment, because the rest was unreadable.
    partial_nodes: tuple[str, ...] = ()

    @property
    def is_sealed(self) -> bool:
        return self.end_tick != MAX_TICK

    def list_nodes(self) -> list[str]:
        """Return every node that a reader should try."""
        return [*(replica.node for replica in self.replicas), *self.partial_nodes]


class Chain(Struct, frozen=True, omit_defaults=True):
    """The changing end of one stream's log. Sealed history has its own keys."""

    open_segment: Segment
    # Empty, or a segment that could not be sealed followed by the older segments of its spool (S6).
    # While it is not empty, `open_segment` belongs to the spool too.
    unlinked: tuple[Segment, ...] = ()
    # The most recent `not_requested` records before `open_segment`. A late alert may overlap them.
    skipped: tuple[Gap, ...] = ()
    # Set only for a slot that has left the configuration. `skipped` then includes the records of `open_segment`.
    saved_tick: Tick = MIN_TICK

    @property
    def linked_segment(self) -> Segment:
        """The last segment that is part of the log."""
        return self.unlinked[0] if self.unlinked else self.open_segment


class Owner(Struct, frozen=True, array_like=True, gc=False):
    node: str
    incarnation: Incarnation


class SlotRecord(Struct, frozen=True, omit_defaults=True):
    slot: SlotId
    epoch: Epoch
    owner: Owner | None
    # The owner has no capacity for the slot's data, and writes only gap records (S8).
    is_gap_only: bool = False
    chains: dict[Stream, Chain] = {}

    @property
    def dump_stream(self) -> Stream:
        """Equal to `SlotSpec.dump_stream`, and known for a slot that has left the configuration too."""
        return Stream.RAW if Stream.RAW in self.chains else Stream.REDUCED
