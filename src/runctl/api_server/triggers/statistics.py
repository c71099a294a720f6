"""A run's trigger rate, records and dead time, derived from its saved decisions and refusals."""

import asyncio
import contextlib
import math
import time

from runctl.api.errors import ApiError
from runctl.api.schemas.triggers import DeadTime, TriggerDisposition, TriggerStatistics
from runctl.api_server.context import ApiContext
from runctl.api_server.control_commands import get_mirrored_control
from runctl.api_server.trigger_index import TriggerCounts, count_trigger_records
from runctl.model.control import RunRecord, RunState
from runctl.model.ticks import Tick, count_ticks, subtract_ranges, to_seconds

# The open runs' statistics are refreshed this often while somebody polls them, and otherwise less often.
POLLED_INTERVAL_S, IDLE_INTERVAL_S = 1.0, 4.0
MAX_AGE_S = 15.0


def compute_statistics(run: RunRecord, counts: TriggerCounts, present_tick: Tick) -> TriggerStatistics:
    """Triggers sample the time, so the refused share of them estimates the share of time in which none was taken."""
    unpaused_s = to_seconds(
        count_ticks(subtract_ranges([(run.start_tick, min(run.stop_tick, present_tick))], run.pauses))
    )
    record_count = counts.complete_count + counts.incomplete_count + counts.pending_count
    refused_counts = dict(counts.refused_counts)
    prescaled_count = refused_counts.pop(TriggerDisposition.PRESCALED, 0)
    offered_count = max(1, record_count + sum(refused_counts.values()))
    return TriggerStatistics(
        rate_hz=counts.rate_hz,
        mean_rate_hz=record_count / unpaused_s if unpaused_s else 0.0,
        complete_count=counts.complete_count,
        incomplete_count=counts.incomplete_count,
        pending_count=counts.pending_count,
        prescaled_count=prescaled_count,
        dead_fraction=sum(refused_counts.values()) / offered_count,
        dead_time={
            reason: DeadTime(
                refused_count=count, fraction=count / offered_count, dead_s=unpaused_s * count / offered_count
            )
            for reason, count in sorted(refused_counts.items())
        },
    )


async def read_statistics(context: ApiContext, run: RunRecord) -> TriggerStatistics | None:
    """Return None if the run takes no triggers, or if its records cannot be counted now."""
    if run.trigger_tail_ticks:
        with contextlib.suppress(ApiError):
            counts = await count_trigger_records(context, run)
            return compute_statistics(run, counts, context.clock.get_present_tick() or run.stop_tick)
    return None


class OpenRunStatistics:
    """Status must not wait for storage, so it takes these from memory. Call `run` in a task."""

    def __init__(self, context: ApiContext) -> None:
        self._context = context
        # By run number: the monotonic time of the count, and its result.
        self._entries: dict[int, tuple[float, TriggerStatistics]] = {}
        self._poll_time = -math.inf

    def get_statistics(self) -> dict[int, TriggerStatistics]:
        now = self._poll_time = time.monotonic()
        return {number: value for number, (count_time, value) in self._entries.items() if now - count_time < MAX_AGE_S}

    async def run(self) -> None:
        refresh_time = -math.inf
        while True:
            await asyncio.sleep(POLLED_INTERVAL_S)
            unsettled_runs = get_mirrored_control(self._context).runs.values()
            runs = [run for run in unsettled_runs if run.trigger_tail_ticks and run.state is not RunState.STOPPED]
            self._entries = {run.number: self._entries[run.number] for run in runs if run.number in self._entries}
            is_due = self._poll_time > refresh_time or time.monotonic() - refresh_time >= IDLE_INTERVAL_S
            if is_due or len(self._entries) < len(runs):
                refresh_time = time.monotonic()
                for run in runs:
                    if statistics := await read_statistics(self._context, run):
                        self._entries[run.number] = time.monotonic(), statistics
