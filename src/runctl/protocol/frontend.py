"""What a front-end offers. It keeps no state about its readers, and never waits for them."""

from enum import StrEnum
from typing import Annotated, ClassVar

from msgspec import UNSET, Meta, Struct, UnsetType

from runctl.model.chunks import Chunk
from runctl.model.decisions import Decision, RefusedTriggers
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MIN_TICK, TICKS_PER_SECOND, Tick
from runctl.protocol.base import Message, Request

# The highest `max_latency_ticks` that a front-end may state. Rings that do not advance for longer count as stopped.
MAX_LATENCY_TICKS = TICKS_PER_SECOND
# The `max_bytes` of a read that only tests a stream. Its result is one fragment or gap.
PROBE_BYTES = 1
# A decision whose tick is further ahead of the front-end's clock is refused.
MAX_DECISION_LEAD_TICKS = TICKS_PER_SECOND
MAX_SUBMISSION_COUNT = 1000


class RingRead(Struct, array_like=True, gc=False):
    slot: SlotId
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    # The reply may exceed this by one fragment.
    max_bytes: int


class RingData(Message, omit_defaults=True):
    type_code: ClassVar[int] = 0x596664D2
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
    # Whether the front-end answers SubmitDecisions, and serves the streams `triggered` and `decisions`.
    can_cut: bool = False

    def list_chunks(self) -> list[Chunk]:
        return [chunk for chunks in self.results for chunk in chunks or ()]


class ReadRings(Request[RingData]):
    """With no reads, this asks for the clock alone."""

    type_code: ClassVar[int] = 0x3906C672
    reads: list[RingRead] = []
    # The reply goes to a live follower and is not saved. A front-end may ignore this. Writers omit it.
    is_live: bool | UnsetType = UNSET


class Submission(Struct, array_like=True, gc=False):
    decision: Decision
    # Whether this front-end appends the decision to its `decisions` stream. It cuts its own slots in either case.
    is_recorded: bool


class SubmissionStatus(StrEnum):
    # The decision is in the front-end's shared memory, and its entries will be appended even after a restart.
    HELD = "held"
    # The same holds for an earlier decision with this ID. Nothing is appended twice.
    DUPLICATE = "duplicate"
    # The window's start has left the ring, or too little time remains before the deadline.
    EXPIRED = "expired"
    # Its tick is more than MAX_DECISION_LEAD_TICKS ahead of the clock.
    EARLY = "early"
    # The memory for the trigger streams is in use.
    FULL = "full"


class SubmissionResult(Struct, array_like=True, gc=False):
    status: SubmissionStatus
    # For DUPLICATE, the decision that is held. Its tick, type and slots may differ from the submitted one's.
    held_decision: Decision | None = None


class SubmissionResults(Message):
    type_code: ClassVar[int] = 0xBF8B554F
    # One for each submission, in order.
    results: list[SubmissionResult]
    # For each of `lookup_ids`, the decision that was held before this request's submissions.
    found_decisions: list[Decision | None] = []
    # By trigger type, the decisions that were held with `is_recorded`. A restart may lower a count.
    recorded_counts: dict[str, int] = {}
    # As in RingData.
    present_tick: Tick = MIN_TICK
    oldest_tick: Tick = MIN_TICK


class SubmitDecisions(Request[SubmissionResults]):
    """Optional. It is idempotent, and is answered at once, also for windows that have not ended."""

    type_code: ClassVar[int] = 0x2DE7E332
    submissions: Annotated[list[Submission], Meta(max_length=MAX_SUBMISSION_COUNT)] = []
    lookup_ids: Annotated[list[str], Meta(max_length=MAX_SUBMISSION_COUNT)] = []
    # These are appended to `decisions` at once, again in a repeated request.
    refusals: Annotated[list[RefusedTriggers], Meta(max_length=MAX_SUBMISSION_COUNT)] = []
