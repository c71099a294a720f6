"""Records of supernova live time for an API server with a scripted controller."""

from runctl.etcd.store import Transaction
from runctl.model.live_time import build_segment
from runctl.model.ticks import to_ticks
from runctl.runs.live_time_records import DAY_TICKS, LIVE_TIME, clip_segments, get_day_start


def put_record(api, table, key, record):
    async def apply_transaction():
        api.store.apply_transaction(Transaction({key: api.store.get_entry(key).revision}, {key: table.encode(record)}))

    api.run_coroutine(apply_transaction())


def store_live_time(api, states, age_s, subject=""):
    """Store consecutive (state, duration_s) pairs from `age_s` ago, and return their first tick."""
    start_tick = end_tick = api.client.get_status().present_tick - to_ticks(age_s)
    segments = []
    for state, duration_s in states:
        segments.append(build_segment(state, end_tick, end_tick + to_ticks(duration_s), subject))
        end_tick = segments[-1].end_tick
    for day_tick in range(get_day_start(start_tick), end_tick, DAY_TICKS):
        put_record(
            api, LIVE_TIME, LIVE_TIME.build_key(day_tick), clip_segments(segments, day_tick, day_tick + DAY_TICKS)
        )
    return start_tick
