"""F5 to F7 in the log reconciler's decision."""

from unittest.mock import patch

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.log.commit import MAX_FRONTEND_GAP_COUNT, MIN_SKIPPED_COUNT, LogFacts, decide_slot
from runctl.log.fencing import compute_fenced_tick
from runctl.model.extents import list_extent_ranges
from runctl.model.gaps import Gap, GapReason, list_gap_ranges, merge_gaps
from runctl.model.leases import LogState, SlotRecord, WriterRole
from runctl.model.ticks import MAX_TICK, merge_ranges
from tests.support.leases import SLOT, STREAM, build_answers, build_extent, build_lease


def build_record(*roles, **state):
    leases = tuple(build_lease(epoch, role) for epoch, role in enumerate(roles, 1))
    return SlotRecord(SLOT, last_epoch=len(roles), leases=leases, logs={STREAM: LogState(**state)})


def decide_log(record, answers=None, lost_nodes=(), **facts):
    facts = {"requested": [(0, MAX_TICK)], "timely": [(0, MAX_TICK)]} | facts
    return decide_slot(record, {STREAM: LogFacts(**facts)}, answers or {}, lost_nodes, 2)


def get_final_tick(decision):
    return decision.record.logs[STREAM].final_tick


STEADY = build_record(WriterRole.OWNER, WriterRole.STANDBY)
HANDOVER = build_record(WriterRole.RETIRED, WriterRole.OWNER)
EXPIRED_HOLE = {"reported_extents": [build_extent(0, 10), build_extent(20, 30)], "expired_tick": 25}


def test_overlapping_reports_are_committed_once_without_a_fence_and_with_ascending_epochs():
    decision = decide_log(STEADY, reported_extents=[build_extent(0, 30), build_extent(10, 20, 2, "bc")])
    assert decision.extents[STREAM] == [build_extent(0, 10), build_extent(10, 20, 2, "bc"), build_extent(20, 30, 2)]
    assert (get_final_tick(decision), decision.fence, decision.is_urgent) == (30, None, False)


@pytest.mark.parametrize("facts", [{"expired_tick": 10}, {"queued_tick": 10}])
def test_hole_that_the_ring_or_a_writer_holds_is_not_fenced(facts):
    decision = decide_log(STEADY, **EXPIRED_HOLE | facts)
    assert (get_final_tick(decision), decision.fence, decision.losses) == (10, None, {})


def test_loss_is_committed_as_far_as_every_copyset_is_fenced():
    for nodes, fence_tick, expected_tick in [("", 20, 10), ("a", 20, 10), ("ab", 15, 15)]:
        decision = decide_log(STEADY, build_answers(nodes, STEADY, fence_tick), **EXPIRED_HOLE)
        assert (get_final_tick(decision), decision.fence.fence_ticks) == (expected_tick, {STREAM: 20})
    decision = decide_log(STEADY, build_answers("ab", STEADY, 20), **EXPIRED_HOLE)
    assert (get_final_tick(decision), decision.fence) == (30, None)
    assert decision.losses == {STREAM: [Gap(10, 20, GapReason.RING_OVERRUN)]}


def test_frontend_gap_behind_a_fillable_hole_is_recorded_once_and_until_it_is_final():
    facts = {"reported_losses": [Gap(10, 20, GapReason.FRONTEND_DOWN)]}
    decision = decide_log(STEADY, **facts)
    assert (decision.record.logs[STREAM].frontend_gaps, decision.is_urgent) == (((10, 20),), True)
    record = decision.record
    assert not decide_log(record, **facts).is_urgent
    decision = decide_log(record, build_answers("ab", record, 20), expired_tick=10, **facts)
    assert (get_final_tick(decision), decision.record.logs[STREAM].frontend_gaps) == (20, ())


def test_only_the_oldest_frontend_gaps_are_recorded():
    gaps = [Gap(tick, tick + 1, GapReason.FRONTEND_DOWN) for tick in range(1, 4 * MAX_FRONTEND_GAP_COUNT, 2)]
    state = decide_log(STEADY, reported_losses=gaps).record.logs[STREAM]
    assert list(state.frontend_gaps) == list_gap_ranges(gaps[:MAX_FRONTEND_GAP_COUNT])


def test_fence_that_was_sent_before_a_grant_closes_no_hole():
    decision = decide_log(STEADY, build_answers("abc", build_record(WriterRole.OWNER), 20), **EXPIRED_HOLE)
    assert (get_final_tick(decision), decision.losses) == (10, {})


def test_unrequested_ticks_need_a_fence_and_keep_the_data_that_it_finds():
    facts = EXPIRED_HOLE | {"requested": []}
    assert get_final_tick(decide_log(STEADY, **facts)) == 10
    decision = decide_log(STEADY, build_answers("ab", STEADY, 20, held=[(12, 15)]), **facts)
    assert list_extent_ranges(decision.extents[STREAM]) == [(0, 10), (12, 15), (20, 30)]
    assert (decision.record.logs[STREAM].skipped, decision.losses) == (((10, 12), (15, 20)), {})


@pytest.mark.parametrize(("record", "expected_copy_count"), [(STEADY, 0), (HANDOVER, 1)])
def test_append_in_flight_is_copied_only_if_a_lease_is_retired(record, expected_copy_count):
    answers = build_answers("a", record, 20, held=[(30, 40)]) | build_answers("bc", record, 20)
    assert len(decide_log(record, answers, **EXPIRED_HOLE, queued_tick=30).copies) == expected_copy_count


def test_late_window_turns_skipped_ticks_into_losses():
    record = build_record(WriterRole.OWNER, final_tick=30, skipped=((0, 30),))
    decision = decide_log(record, requested=[(10, 40)], timely=[(25, 40)])
    assert decision.losses[STREAM] == [Gap(10, 25, GapReason.ALERT_LATE), Gap(25, 30, GapReason.RING_OVERRUN)]
    assert decision.record.logs[STREAM].skipped == ((0, 10),)


def test_reported_loss_that_etcd_does_not_request_stays_pending_while_a_window_can_still_request_it():
    loss, answers = Gap(10, 20, GapReason.FRONTEND_DOWN), build_answers("ab", STEADY, 20)
    facts = EXPIRED_HOLE | {"reported_losses": [loss]}
    assert get_final_tick(decide_log(STEADY, answers, requested=[], **facts)) == 10
    assert get_final_tick(decide_log(STEADY, answers, requested=[], requestable_tick=20, **facts)) == 30
    assert decide_log(STEADY, answers, **facts).losses == {STREAM: [loss]}


def test_gap_that_depends_on_a_lost_node_is_storage_lost():
    for nodes, expected in [("c", GapReason.STORAGE_LOST), ("bc", GapReason.RING_OVERRUN)]:
        lost_nodes = set("abc") - set(nodes)
        decision = decide_log(STEADY, build_answers(nodes, STEADY, 20), lost_nodes, **EXPIRED_HOLE)
        assert decision.losses == {STREAM: [Gap(10, 20, expected)]}


def test_retired_lease_stays_until_it_is_fenced_and_its_single_copy_is_replicated():
    assert decide_log(HANDOVER).fence.retired_epochs == [(0, 2)]
    assert decide_log(HANDOVER, build_answers("c", HANDOVER)).record.leases == HANDOVER.leases
    answers = build_answers("a", HANDOVER, held=[(0, 20)]) | build_answers("b", HANDOVER, held=[(0, 10)])
    decision = decide_log(HANDOVER, answers)
    assert (decision.record.leases, get_final_tick(decision)) == (HANDOVER.leases, 10)
    assert decision.copies == [(STREAM, build_extent(10, 20, nodes="a"))]
    decision = decide_log(HANDOVER, answers, reported_extents=[build_extent(10, 20, nodes="ac")])
    assert (decision.record.leases, get_final_tick(decision)) == (HANDOVER.leases[1:], 20)


def test_trim_that_only_storage_remembers_is_adopted():
    answers = build_answers("ab", HANDOVER, trimmed_tick=15)
    decision = decide_log(HANDOVER, answers, committed_extents=[build_extent(0, 10)])
    assert (decision.trimmed_ticks, decision.extents, decision.losses) == ({STREAM: 15}, {STREAM: []}, {})
    assert get_final_tick(decision) == 15


TICKS = st.integers(0, 12)
RANGES = st.sets(TICKS).map(lambda ticks: merge_ranges((tick, tick + 1) for tick in ticks))


def collect_ticks(ranges):
    return {tick for tick_range in ranges for tick in range(*tick_range)}


@given(
    st.dictionaries(st.sampled_from("abc"), st.tuples(TICKS, RANGES, st.integers(1, 2))), RANGES, RANGES, TICKS, TICKS
)
def test_no_decision_hides_data_or_leaves_a_final_tick_unexplained(
    nodes, reported, requested, expired_tick, queued_tick
):
    answers, held = {}, collect_ticks(reported)
    for node, (fence_tick, ranges, boot_id) in nodes.items():
        answers |= build_answers(node, HANDOVER, fence_tick, ranges, boot_id=boot_id)
        held |= collect_ticks(ranges)
    decision = decide_log(
        HANDOVER,
        answers,
        reported_extents=[build_extent(*tick_range) for tick_range in reported],
        requested=requested,
        expired_tick=expired_tick,
        queued_tick=queued_tick,
    )
    extents = decision.extents.get(STREAM, [])
    data = collect_ticks(list_extent_ranges(extents))
    gaps = set(range(get_final_tick(decision))) - data
    fenced_tick = min(compute_fenced_tick(lease, STREAM, answers) for lease in HANDOVER.leases)
    assert all(len(extent.replicas) >= 2 for extent in extents)
    assert sum(extent.end_tick - extent.start_tick for extent in extents) == len(data)
    assert held == data | collect_ticks(list_extent_ranges(extent for _, extent in decision.copies))
    lost = collect_ticks(list_gap_ranges(decision.losses.get(STREAM, [])))
    # A loss is above the final tick only if it follows data that must be copied first.
    assert all(any(extent.end_tick <= tick for _, extent in decision.copies) for tick in lost - gaps)
    gaps |= lost
    assert not gaps & held and all(tick < min(fenced_tick, expired_tick, queued_tick) for tick in gaps)
    assert lost == gaps & collect_ticks(requested)
    assert decision.record.leases == HANDOVER.leases or held == data


def decide_until_unchanged(answers, committed_extents, **facts):
    record, extents, losses = HANDOVER, committed_extents, []
    while True:
        decision = decide_log(record, answers, committed_extents=extents, committed_losses=losses, **facts)
        if decision.record == record and not decision.extents and not decision.losses:
            return record, extents, losses
        record, extents = decision.record, decision.extents.get(STREAM, extents)
        losses = merge_gaps(losses + decision.losses.get(STREAM, []))


@given(RANGES, RANGES, RANGES, RANGES, RANGES, st.integers(1, 3))
def test_decisions_with_a_horizon_build_the_same_log_as_one_without(
    committed, reported, held, lost, requested, max_change_count
):
    arguments = {
        "answers": build_answers("abc", HANDOVER, 20, held),
        "committed_extents": [build_extent(*tick_range) for tick_range in committed],
        "reported_extents": [build_extent(*tick_range, 2, "bc") for tick_range in [*reported, (15, 20)]],
        "reported_losses": [Gap(*tick_range, GapReason.FRONTEND_DOWN) for tick_range in lost],
        "unsavable": [Gap(0, MAX_TICK, GapReason.STORAGE_FULL)],
        "requested": requested,
        "expired_tick": 15,
        "requestable_tick": 15,
    }
    expected = decide_until_unchanged(**arguments)
    with patch("runctl.log.commit.MAX_CHANGE_COUNT", max_change_count):
        assert decide_until_unchanged(**arguments) == expected


def test_only_the_damaged_part_of_a_hole_is_storage_lost():
    answers = build_answers("a", HANDOVER, 30, damaged=[(0, 10)]) | build_answers("bc", HANDOVER, 30)
    decision = decide_log(HANDOVER, answers, reported_losses=[Gap(0, 30, GapReason.FRONTEND_DOWN)])
    assert decision.losses[STREAM] == [Gap(0, 10, GapReason.STORAGE_LOST), Gap(10, 30, GapReason.FRONTEND_DOWN)]


def test_decision_forgets_none_of_the_ranges_that_it_skips():
    extents = [build_extent(tick, tick + 1) for tick in range(1, 41, 2)]
    facts = {"reported_extents": extents, "expired_tick": 40, "requestable_tick": 40, "requested": []}
    record = decide_log(STEADY, build_answers("ab", STEADY, 40), **facts).record
    assert len(record.logs[STREAM].skipped) == len(extents)


@pytest.mark.parametrize(
    ("trimmed_tick", "archived_skips", "expected"),
    [(0, [], [(0, 1), (2, 3)]), (2, [], [(2, 3)]), (2, [(0, 1)], [(0, 1), (2, 3)])],
)
def test_alert_that_no_writer_holds_lists_its_loss_after_many_later_commits(trimmed_tick, archived_skips, expected):
    record, extents = STEADY, []
    for end_tick in range(2, 2 * (MIN_SKIPPED_COUNT + 3), 2):
        facts = {"expired_tick": end_tick, "requestable_tick": end_tick}
        reported = {"committed_extents": extents, "reported_extents": [build_extent(end_tick - 1, end_tick)]}
        decision = decide_log(record, build_answers("ab", STEADY, end_tick), requested=[], **facts, **reported)
        record, extents = decision.record, decision.extents[STREAM]
    assert record.logs[STREAM].skipped[0] == (4, 5)
    facts |= {"trimmed_tick": trimmed_tick, "archived_skips": archived_skips, "requested": [(0, 4)]}
    facts["committed_extents"] = [extent for extent in extents if extent.end_tick > trimmed_tick]
    decision = decide_log(record, build_answers("ab", STEADY, end_tick), **facts)
    assert list_gap_ranges(decision.losses[STREAM]) == expected
    assert not decide_log(decision.record, {}, committed_losses=decision.losses[STREAM], **facts).losses


def test_forgotten_lease_stays_until_the_expired_ticks_of_an_open_run_have_a_reason():
    record = replace(HANDOVER, leases=(replace(HANDOVER.leases[0], writer=None), HANDOVER.leases[1]))
    decision = decide_log(record, build_answers("abc", record, 0), expired_tick=20)
    assert (decision.record.is_rebuilding, decision.losses) == (True, {})
    decision = decide_log(record, build_answers("abc", record, 20), expired_tick=25)
    assert (decision.record.is_rebuilding, decision.losses) == (False, {STREAM: [Gap(0, 20, GapReason.CAUSE_UNKNOWN)]})
