"""Bodies of the endpoints that replicas of declared processes call."""

from itertools import pairwise
from typing import Annotated

from pydantic import AfterValidator, Field

from runctl.api.schemas.base import JsonTick, RequestModel, ResponseModel, UserText
from runctl.model.identifiers import SlotId, StreamName
from runctl.model.ticks import TickRange

MAX_STATE_LENGTH = 200_000
MAX_EPOCH = 2**63 - 1


def _check_order(ranges: list[TickRange]) -> list[TickRange]:
    if any(earlier >= later for earlier, later in pairwise(tick for tick_range in ranges for tick in tick_range)):
        raise ValueError("expected non-empty tick ranges in ascending order that do not touch")
    return ranges


JsonUnreadRanges = dict[SlotId, Annotated[list[tuple[JsonTick, JsonTick]], AfterValidator(_check_order)]]
# For each slot, the highest epoch that a follower has received.
JsonEpochs = dict[SlotId, Annotated[int, Field(ge=0, le=MAX_EPOCH)]]


class RewindInfo(ResponseModel):
    """A step back of the clock has moved a position from `end_tick` to `start_tick`, at the Unix time `start_time`."""

    start_tick: JsonTick
    end_tick: JsonTick
    start_time: float = Field(allow_inf_nan=False)


class FirstStartInfo(ResponseModel):
    """The position that every slot had at the first start of a process, and the seconds since then."""

    tick: JsonTick
    age_s: float


class FollowRequest(RequestModel):
    stream: StreamName = "reduced"
    # Read the rings too. Their fragments have epoch 0, and may never be saved.
    live: bool = False
    unread: JsonUnreadRanges
    # The fragments of a slot that this lacks have epoch 0.
    epochs: JsonEpochs = {}
    wait_s: float = Field(default=0.0, ge=0, le=30)


class CheckpointRequest(RequestModel):
    """A replica that has just started sends no `unread` and no `state`."""

    # The slots that the replicas share, in range notation. None means those of the process's partition, or all.
    slots: str | None = None
    stream: StreamName = "reduced"
    live: bool = False
    unread: JsonUnreadRanges = {}
    epochs: JsonEpochs = {}
    rewinds: dict[SlotId, RewindInfo] = {}
    state: str | None = Field(default=None, max_length=MAX_STATE_LENGTH)


class CheckpointInfo(ResponseModel):
    """In the reply to a replica, `unread` lists exactly the slots that it is to follow from now on."""

    unread: JsonUnreadRanges
    state: str
    epochs: JsonEpochs = {}
    # The slots of `unread` that have left the share. Each is read only up to its tick.
    end_ticks: dict[SlotId, JsonTick] = {}
    rewinds: dict[SlotId, RewindInfo] = {}
    # In the reply to a start: the slots whose checkpoint may be lost. The ticks before `unread` are an `unknown` gap.
    unknown_slots: list[SlotId] = []
    first_start: FirstStartInfo | None = None


class SlotShare(CheckpointInfo):
    """`present_tick` is null until the cluster clock is confirmed. A position is a multiple of `grid_ticks`."""

    present_tick: JsonTick | None
    grid_ticks: int


class ReplicaAlarmRequest(RequestModel):
    """An empty `cause` clears the alarm."""

    cause: UserText = ""
    remedy: UserText = ""
    # Whether the replica listens to an alert feed, and would now miss a notice.
    is_feed_silent: bool = False
    # A request has no effect after one with the same `sender_id` and a higher `sequence_number`.
    sender_id: UserText = ""
    sequence_number: int = Field(default=0, ge=0, le=2**53)
