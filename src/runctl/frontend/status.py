"""What a reader's decisions need to know of one front-end, at one instant."""

import math
from collections.abc import Mapping

from msgspec import Struct

from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MIN_TICK, Tick

# A read fails after this much silence.
READ_TIMEOUT_S = 5.0


class FrontendStatus(Struct, frozen=True):
    # Before this tick, unread data has left the ring, and may be recorded as lost.
    expired_tick: Tick = MIN_TICK
    # The monotonic time of the latest reply.
    reply_time: float = -math.inf
    # No stream can be read, for any cause.
    is_down: bool = False
    # Further requests must soon confirm a fault, or show its end.
    is_suspected: bool = False
    # Of the slots that have one.
    faults: Mapping[SlotId, FrontendFault] = {}
    # By slot: the ticks that leave the ring in their latest outages.
    outages: Mapping[SlotId, list[Gap]] = {}
