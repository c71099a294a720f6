"""A log with very many extents and gaps is decided in linear time, and committed in transactions that etcd accepts."""

import asyncio
import sys

import pytest

from runctl.controller.batching import BatchCommitter
from runctl.controller.slots.table import SlotTable
from runctl.etcd.keys import LIVE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import MAX_OPERATION_COUNT, Outcome
from runctl.log.commit import LogFacts, decide_slot
from runctl.model.extents import list_extent_ranges
from runctl.model.gaps import Gap, GapReason, list_gap_ranges, merge_observed_losses
from runctl.model.ticks import MAX_TICK
from runctl.runs.coverage import Coverage, compute_gaps
from tests.support.leases import SLOT, STREAM, build_answers, build_extent
from tests.support.memory_store import MemoryStore
from tests.unit.log.test_commit import HANDOVER

ALL_TICKS = [(0, MAX_TICK)]
REASONS = (GapReason.FRONTEND_DOWN, GapReason.RING_OVERRUN, GapReason.ALERT_LATE)


def build_flapping_log(flap_count):
    """Each flap of the link leaves 10 ticks of data and 10 lost ticks. Only the fences find every second extent."""
    data = [(20 * index, 20 * index + 10) for index in range(flap_count)]
    facts = {
        "reported_extents": [build_extent(*tick_range) for tick_range in data[::2]],
        "reported_losses": [Gap(end, end + 10, REASONS[index % 2]) for index, (_, end) in enumerate(data)],
        "requested": ALL_TICKS,
        "timely": ALL_TICKS,
    }
    return facts, build_answers("abc", HANDOVER, 20 * flap_count, held=data)


def count_executed_lines(function, max_line_count):
    """Unlike a duration, this does not depend on the machine's load."""
    line_count = 0

    def trace_line(*_):
        nonlocal line_count
        line_count += 1
        assert line_count <= max_line_count, f"the function has executed over {max_line_count} lines"
        return trace_line

    previous_tracer = sys.gettrace()
    sys.settrace(trace_line)
    try:
        function()
    finally:
        sys.settrace(previous_tracer)
    return line_count


def prepare_decision(flap_count):
    facts, answers = build_flapping_log(flap_count)
    return lambda: decide_slot(HANDOVER, {STREAM: LogFacts(**facts)}, answers, (), 2)


def prepare_gap_listing(gap_count):
    losses = [Gap(20 * index, 20 * index + 10, REASONS[index % 3]) for index in range(gap_count)]
    return lambda: compute_gaps(Coverage(ALL_TICKS, []), merge_observed_losses(losses), [], MAX_TICK, MAX_TICK)


@pytest.mark.parametrize("prepare_function", [prepare_decision, prepare_gap_listing])
def test_work_is_linear_in_the_number_of_extents_and_gaps(prepare_function):
    line_count = count_executed_lines(prepare_function(100), sys.maxsize)
    count_executed_lines(prepare_function(3000), 1.1 * 30 * line_count)


def test_decision_on_100000_extents_and_gaps_commits_a_prefix_and_keeps_the_retired_lease():
    decision = prepare_decision(100_000)()
    final_tick = decision.record.logs[STREAM].final_tick
    assert 0 < final_tick < 20 * 100_000
    assert list_extent_ranges(decision.extents[STREAM]) == [(tick, tick + 10) for tick in range(0, final_tick, 20)]
    assert list_gap_ranges(decision.losses[STREAM]) == [(tick, tick + 10) for tick in range(10, final_tick, 20)]
    assert decision.record.leases == HANDOVER.leases


def test_more_changes_than_one_transaction_holds_are_committed_and_trimmed():
    flap_count = MAX_OPERATION_COUNT + 1
    facts, answers = build_flapping_log(flap_count)

    async def decide_until_unchanged(table, **extra_facts):
        while True:
            record = table.get_record(SLOT)
            committed = {
                "committed_extents": table.extents.list_values(SLOT, STREAM),
                "committed_losses": table.losses.list_losses(SLOT, STREAM),
            }
            decision = decide_slot(record, {STREAM: LogFacts(**committed, **extra_facts)}, answers, (), 2)
            if decision.record == record and not decision.extents:
                return
            assert await table.commit_change(decision.record, decision.extents, decision.losses) is Outcome.APPLIED

    async def run_scenario():
        mirror = Mirror(MemoryStore(), LIVE_PREFIX)
        batches = BatchCommitter(mirror.commit)
        table, committer = SlotTable(mirror, batches), asyncio.create_task(batches.run())
        await table.commit_change(HANDOVER)
        await decide_until_unchanged(table, **facts)
        assert table.get_log_state(SLOT, STREAM).final_tick == 20 * flap_count
        assert table.get_record(SLOT).leases == HANDOVER.leases[1:]
        assert len(table.extents.list_values(SLOT, STREAM)) == flap_count
        assert table.losses.list_losses(SLOT, STREAM) == facts["reported_losses"]
        await decide_until_unchanged(table, trimmed_tick=20 * flap_count)
        assert table.extents.list_values(SLOT, STREAM) == []
        committer.cancel()

    asyncio.run(run_scenario())
