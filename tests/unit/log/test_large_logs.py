"""A log with very many extents and gaps is decided in linear time, and committed in transactions that etcd accepts."""

import asyncio
import math
import sys
import time

import pytest
from msgspec.structs import replace

from runctl.archive.source import SavedLog
from runctl.archive.verification import check_block
from runctl.etcd.extent_pages import MAX_PAGE_EXTENT_COUNT
from runctl.etcd.keys import LIVE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import MAX_OPERATION_COUNT, Outcome, build_prefix_range
from runctl.followers.following import iterate_readable_ranges
from runctl.log.commit import MAX_CHANGE_COUNT, LogFacts, decide_slot, limit_extent_changes
from runctl.log.reader import find_first_record
from runctl.model.blocks import LogRange, apply_indexed_reasons, build_gap_block
from runctl.model.extents import list_extent_ranges
from runctl.model.gaps import Gap, GapReason, list_gap_ranges, merge_observed_losses
from runctl.model.leases import LogState
from runctl.model.ticks import MAX_TICK, TickSet
from runctl.protocol.queries import GetLogLayouts, LogLayout, LogLayoutList
from runctl.reconciliation.batching import BatchCommitter
from runctl.runs.coverage import Coverage, compute_gaps
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.replication import NodeAnswer, StorageSnapshot
from runctl.storage.file_index import ChunkSequence
from runctl.storage.node_index import NodeIndex
from tests.support.leases import SLOT, STREAM, build_answers, build_extent
from tests.support.memory_store import MemoryStore
from tests.unit.log.test_commit import HANDOVER
from tests.unit.slot_control.test_replication import build_node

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


def build_saved_log(flap_count):
    extents = [build_extent(20 * index, 20 * index + 10) for index in range(flap_count)]
    losses = [Gap(extent.end_tick, extent.end_tick + 10, REASONS[index % 3]) for index, extent in enumerate(extents)]
    layout = LogLayout(
        slot=SLOT, stream=STREAM, trimmed_tick=0, saved_tick=20 * flap_count, extents=extents, losses=losses
    )
    return SavedLog(None, GetLogLayouts(), LogLayoutList([layout], {}, []), layout)


def prepare_sequential_read(flap_count):
    """An export, a verification and an archiver make these calls for each record."""
    layout = build_saved_log(flap_count).layout

    def read_records():
        tick = 0
        while tick < layout.saved_tick:
            record = find_first_record(layout, tick, MAX_TICK)
            assert (record.start_tick, record.end_tick) == (tick, tick + 10)
            if isinstance(record, Gap):
                [block] = apply_indexed_reasons(build_gap_block(SLOT, STREAM, record), layout.losses)
                assert check_block(block, tick, 10, layout.losses) == []
            tick = record.end_tick

    return read_records


def prepare_follower_poll(flap_count):
    logs = {(SLOT, STREAM): build_saved_log(flap_count)}
    return lambda: list(iterate_readable_ranges(logs, [LogRange(SLOT, STREAM, 0, MAX_TICK)]))


def prepare_damage_and_repair(damage_count):
    """The scrub finds each second chunk damaged, the controller takes an inventory, and each chunk is copied again."""
    log_id, index = (SLOT, STREAM), NodeIndex()
    stored, copied = (ChunkSequence(number, 0, log_id, 1, 0, 20 * damage_count) for number in (1, 2))
    damaged = [(tick, tick + 5) for tick in range(0, 20 * damage_count, 20)]
    for start_tick, _ in damaged:
        index.add_location(stored, start_tick, start_tick + 10)

    def repair_damage():
        for tick_range in damaged:
            index.record_verification(stored, tick_range, is_intact=False)
        assert index.describe_log(log_id).damaged == damaged
        for tick_range in damaged:
            assert index.list_missing_ranges(log_id, *tick_range) == [tick_range]
            index.add_location(copied, *tick_range)
        assert not index.damaged_ranges

    return repair_damage


def prepare_assessment(range_count):
    """Node a holds every second range of `range_count` short extents and of one long one. Node b is down."""
    extents = [*build_saved_log(range_count).layout.extents, build_extent(20 * range_count, 40 * range_count)]
    node = build_node("a1x")
    held = TickSet((tick, tick + 10) for tick in range(0, 40 * range_count, 20))
    answer = NodeAnswer(node.replica, held, TickSet(held.list_missing_ranges(0, MAX_TICK)))
    return lambda: StorageSnapshot([node], 2).assess_extents(extents, {node.name: answer})


LINEAR_OPERATIONS = [prepare_gap_listing, prepare_sequential_read, prepare_follower_poll]
LINEAR_OPERATIONS += [prepare_damage_and_repair, prepare_assessment]


@pytest.mark.parametrize("prepare_function", [prepare_decision, *LINEAR_OPERATIONS])
def test_work_is_linear_in_the_number_of_extents_and_gaps(prepare_function):
    line_count = count_executed_lines(prepare_function(100), sys.maxsize)
    count_executed_lines(prepare_function(3000), 1.1 * 30 * line_count)


@pytest.mark.parametrize("prepare_function", LINEAR_OPERATIONS)
def test_operation_returns_on_100000_extents_and_gaps(prepare_function):
    """Line counts miss a quadratic loop in C, such as a copy of the list for each element. That times out here."""
    function = prepare_function(100_000)
    start_time_s = time.process_time()
    function()
    assert time.process_time() - start_time_s < 30


def test_decision_does_not_iterate_over_final_extents():
    def prepare_append(extent_count):
        extents, final_tick = build_saved_log(extent_count).layout.extents, 20 * extent_count
        record = replace(HANDOVER, leases=HANDOVER.leases[1:], logs={STREAM: LogState(final_tick)})
        facts = LogFacts(committed_extents=extents, reported_extents=[build_extent(final_tick, final_tick + 10)])
        return lambda: decide_slot(record, {STREAM: facts}, {}, (), 2)

    count_executed_lines(prepare_append(100_000), 1.1 * count_executed_lines(prepare_append(10), sys.maxsize))


def test_work_of_a_decision_does_not_grow_with_the_undecided_extents_and_gaps():
    line_count = count_executed_lines(prepare_decision(5 * MAX_CHANGE_COUNT), sys.maxsize)
    count_executed_lines(prepare_decision(100_000), 1.1 * line_count)


def test_new_extent_is_committed_behind_an_unfenced_hole_and_100000_committed_extents():
    def prepare_append(extent_count):
        *extents, new_extent = build_saved_log(extent_count).layout.extents
        facts = LogFacts(committed_extents=extents, reported_extents=[new_extent], requested=ALL_TICKS)

        def append_extent():
            decision = decide_slot(HANDOVER, {STREAM: facts}, {}, (), 2)
            assert (decision.extents[STREAM][-1], decision.record.logs[STREAM].final_tick) == (new_extent, 10)

        return append_extent

    line_count = count_executed_lines(prepare_append(2 * MAX_CHANGE_COUNT), sys.maxsize)
    count_executed_lines(prepare_append(100_000), 1.1 * line_count)


def test_changes_that_are_far_apart_rewrite_a_bounded_number_of_pages():
    extents = build_saved_log(100_000).layout.extents
    changes = [replace(extent, epoch=99) for extent in extents[::MAX_PAGE_EXTENT_COUNT]]
    assert len(changes) < MAX_CHANGE_COUNT
    assert limit_extent_changes(extents, changes) == changes[: math.ceil(MAX_CHANGE_COUNT / MAX_PAGE_EXTENT_COUNT)]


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
        mirror = Mirror(MemoryStore(), build_prefix_range(LIVE_PREFIX))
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
