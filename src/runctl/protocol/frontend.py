"""What a front-end offers. It keeps no state about its readers, and never waits for them."""

from msgspec import UNSET, Struct, UnsetType

from runctl.model.chunks import Chunk
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import TICKS_PER_SECOND, Tick
from runctl.protocol.base import Message, Request

# The highest `max_latency_ticks` that a front-end may state. Rings that do not advance for longer count as stopped.
MAX_LATENCY_TICKS = TICKS_PER_SECOND
# The `max_bytes` of a read that only tests a stream. Its result is one fragment or gap.
PROBE_BYTES = 1


class RingRead(Struct, array_like=True, gc=False):
    slot: SlotId
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    # The reply may exceed this by one fragment.
    max_bytes: int


class RingData(Message, omit_defaults=True):
    # The detector clock when the reply was built; not aligned to the grid.
    present_tick: Tick
    # The rings hold [oldest_tick, newest_tick). Both are on the grid.
    oldest_tick: Tick
    newest_tick: Tick
    # For each read, consecutive chunks from max(start_tick, oldest_tick) to at most min(end_tick, newest_tick).
    # Ticks that the front-end did not produce are `frontend_down` gap chunks. None means an unknown slot or stream.
    results: list[list[Chunk] | None]
    # The longest time from the end of a grid interval until the rings hold it. None means that no bound is stated.
    max_latency_ticks: int | None = None


class ReadRings(Request[RingData]):
    """With no reads, this asks for the clock alone."""

    reads: list[RingRead] = []
    # The reply goes to a live follower and is not saved. A front-end may ignore this. Writers omit it.
    is_live: bool | UnsetType = UNSET
