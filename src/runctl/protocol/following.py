"""What an API server asks readout processes on behalf of followers."""

from msgspec import Struct

from runctl.model.extents import Extent
from runctl.model.identifiers import Address, Epoch, SlotId, Stream
from runctl.model.ticks import Tick, TickRange, to_ticks
from runctl.protocol.base import Message, Request
from runctl.protocol.frontend import RingData, RingRead

# Unsaved data of this age needs the links and the CPU time that live reads would take.
BACKLOG_AGE_TICKS = to_ticks(0.5)


class LogTail(Struct, array_like=True, gc=False):
    """What one writer knows of the recent part of one log."""

    slot: SlotId
    stream: Stream
    # The node names of the slot's other writers.
    peers: list[str]
    # The extents that end after the requested tick. They may overlap.
    extents: list[Extent]
    # The highest epoch of the earlier extents.
    previous_epoch: Epoch
    # The ticks that are saved, lost or final. Only the cell's controller can describe those that `extents` omit.
    settled_ranges: list[TickRange]
    requested_ranges: list[TickRange]
    # The ticks that the writer has lost, and that it does not know to be saved. They are a part of `settled_ranges`.
    lost_ranges: list[TickRange]
    # While the log is rebuilt, an earlier tick may be saved although no field lists it. Otherwise it is MIN_TICK.
    rebuild_tick: Tick


class LogTailList(Message):
    # One for each requested log of which the process is a writer.
    tails: list[LogTail]


class GetLogTails(Request[LogTailList]):
    # Each log with the first tick of interest.
    logs: list[tuple[SlotId, Stream, Tick]]


class RelayRingReads(Request[RingData]):
    """From an API server that cannot reach `frontend` itself. A process that is behind with its saves refuses it."""

    frontend: Address
    reads: list[RingRead]


class LeasedSlots(Message):
    slots: list[SlotId]


class GetLeasedSlots(Request[LeasedSlots]):
    """Asks for the slots of which the process is a writer, in any role."""
