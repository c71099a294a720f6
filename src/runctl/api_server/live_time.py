"""Reading the stored supernova live time."""

from runctl.api_server.context import ApiContext
from runctl.etcd.store import LIST_TIMEOUT_S
from runctl.model.followers import derive_lag_limit_s
from runctl.model.live_time import LiveSegment
from runctl.model.ticks import Tick, to_ticks
from runctl.runs.live_time_records import DAY_TICKS, LIVE_TIME, fill_period, get_day_start

# A tick is decided within the followers' lag limit, and stored within this long after that.
COMMIT_TIMEOUT_S = 3.0


async def read_segments(context: ApiContext, start_tick: Tick, end_tick: Tick) -> list[LiveSegment]:
    """Return the segments of each day that overlaps [start_tick, end_tick), in order."""
    keys = LIVE_TIME.build_key(get_day_start(start_tick)), LIVE_TIME.build_key(end_tick)
    entries = (await context.store.get_range(*keys, timeout_s=LIST_TIMEOUT_S)).entries if start_tick < end_tick else []
    return [segment for entry in entries if entry.value for segment in LIVE_TIME.decode(entry.value)]


async def read_first_tick(context: ApiContext) -> Tick | None:
    """Return the tick with which the records begin."""
    entries = (await context.store.get_range(LIVE_TIME.prefix, LIVE_TIME.prefix_end, limit=1)).entries
    return LIVE_TIME.decode(entries[0].value)[0].start_tick if entries and entries[0].value else None


async def read_recent_segments(context: ApiContext, present_tick: Tick) -> list[LiveSegment]:
    """Return consecutive segments for the decided ticks of the last 24 hours, from the first record on."""
    start_tick = max(Tick(present_tick - DAY_TICKS), await read_first_tick(context) or present_tick)
    segments = await read_segments(context, start_tick, present_tick)
    return fill_period(segments, start_tick, min(present_tick, find_pending_tick(context, segments, present_tick)))


def find_pending_tick(context: ApiContext, segments: list[LiveSegment], present_tick: Tick) -> Tick:
    """Return the tick from which the state is still being decided. If the records have stopped, it is unknown."""
    oldest_tick = present_tick - to_ticks(derive_lag_limit_s(context.spec) + COMMIT_TIMEOUT_S)
    # A clock that was ahead has left segments in the future, with an unknown one before them.
    end_ticks = (
        segment.end_tick for segment in segments if segment.start_tick < present_tick and not segment.is_unknown
    )
    return max((end_tick for end_tick in end_ticks if end_tick >= oldest_tick), default=present_tick)
