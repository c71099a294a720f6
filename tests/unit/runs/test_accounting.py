"""Gap listings, completeness reports and uptime."""

import pytest
from msgspec.structs import replace

from runctl.api_server.run_views import build_current_run_info, build_dump_info, build_run_info
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import FRONTEND_STREAMS, Stream
from runctl.model.ticks import to_ticks
from runctl.protocol.runs import LogProgress
from runctl.runs import dumps, exclusions, transitions
from runctl.runs.accounting import CaptureSnapshot, LogGap, list_all_gaps, list_record_gaps
from runctl.runs.uptime import compute_uptime
from tests.support.run_control import SPEC, convert_to_seconds


def build_gap(start_s, end_s, reason):
    return Gap(to_ticks(start_s), to_ticks(end_s), GapReason(reason))


def describe_gaps(rows):
    return [(slot, stream, *convert_to_seconds(gap.start_tick, gap.end_tick), gap.reason) for slot, stream, gap in rows]


def test_dump_report_separates_late_alerts_from_system_losses_and_pending_ticks(scenario):
    dump = scenario.send_alert(1000)
    progress = [LogProgress(0, Stream.RAW, to_ticks(1040), [build_gap(0, 997, "not_requested")] * 2)]
    losses = [LogGap(0, Stream.RAW, build_gap(1010, 1013, "ring_overrun"))]
    rows = list_record_gaps(dump, CaptureSnapshot(losses, progress, to_ticks(1050)))
    assert describe_gaps(rows) == [
        (0, "raw", 995, 997, "alert_late"),
        (0, "raw", 1010, 1013, "ring_overrun"),
        (0, "raw", 1040, 1050, "pending"),
    ]
    info = build_dump_info(scenario.spec, dump, rows, CaptureSnapshot([], [], to_ticks(1050)))
    assert (info.alert_late_ticks, info.system_lost_ticks, info.pending_ticks) == tuple(map(to_ticks, (2, 3, 10)))
    assert (info.state, info.progress, info.saved_ticks) == ("capturing", 0.5, to_ticks(205))
    scenario.apply_transition(1100, dumps.close_dump, 1, True)
    snapshot = CaptureSnapshot([], [], to_ticks(1101))
    assert build_dump_info(scenario.spec, scenario.get_dump(1), rows[:1], snapshot).state == "incomplete"


def test_settled_dump_with_an_unreadable_file_is_neither_complete_nor_incomplete(scenario):
    def describe_dump(losses, **options):
        snapshot = CaptureSnapshot(losses, [], to_ticks(1101), **options)
        info = build_dump_info(scenario.spec, dump, list(snapshot.iterate_missing(dump)), snapshot)
        return info.state, info.is_unreadable, info.lost_ticks, info.is_loss_known

    scenario.send_alert(1000)
    scenario.apply_transition(1100, dumps.close_dump, 1, True)
    dump, unreadable = scenario.get_dump(1), [LogGap(0, Stream.RAW, build_gap(1010, 1040, "pending"))]
    assert describe_dump([]) == ("complete", False, 0, True)
    assert describe_dump(unreadable) == ("capturing", True, 0, False)
    lost = LogGap(1, Stream.RAW, build_gap(1010, 1011, "ring_overrun"))
    assert describe_dump([*unreadable, lost]) == ("incomplete", True, to_ticks(1), False)
    assert describe_dump(unreadable, is_archive_rebuilding=True) == ("capturing", False, 0, False)


def test_progress_that_is_not_current_is_unknown_and_counts_neither_as_saved_nor_as_pending(scenario):
    scenario.start_run(100)
    progress = [LogProgress(slot, Stream.REDUCED, to_ticks(104), [], is_current=slot == 0) for slot in (0, 1)]
    rows = list_record_gaps(scenario.get_run(1), CaptureSnapshot([], progress, to_ticks(110)))
    assert describe_gaps(rows) == [(0, "reduced", 104, 110, "pending"), (1, "reduced", 104, 110, "unknown")]
    info = build_run_info(scenario.spec, scenario.get_run(1), rows)
    assert (info.lost_ticks, info.pending_ticks, info.is_loss_known) == (0, None, False)
    assert build_run_info(scenario.spec, scenario.get_run(1), rows[:1]).is_loss_known


@pytest.mark.parametrize(("age_s", "is_loss_known"), [(9, True), (11, False)])
def test_loss_of_an_open_record_is_unknown_once_a_pending_tick_has_left_the_ring(scenario, age_s, is_loss_known):
    scenario.start_run(100)
    dump = scenario.send_alert(105)
    hole = build_gap(130 - age_s, 131 - age_s, "pending")
    progress = [LogProgress(slot, stream, to_ticks(130), [hole]) for slot in (0, 1) for stream in FRONTEND_STREAMS]
    snapshot = CaptureSnapshot([], progress, to_ticks(130))
    run_info = build_current_run_info(scenario.spec, scenario.get_run(1), snapshot)
    dump_info = build_dump_info(scenario.spec, dump, list(snapshot.iterate_missing(dump)), snapshot)
    assert [(info.lost_ticks, info.is_loss_known) for info in (run_info, dump_info)] == [(0, is_loss_known)] * 2


def test_ticks_of_a_removed_slot_are_pending_while_the_logs_are_rebuilt(scenario):
    scenario.start_run(100)
    snapshot = CaptureSnapshot([], [], to_ticks(110), rebuild_tick=to_ticks(104))
    assert describe_gaps(list_record_gaps(scenario.get_run(1), snapshot))[0] == (0, "reduced", 104, 110, "pending")


@pytest.mark.parametrize(
    ("present_s", "saved_s", "is_current", "awaits_fence"),
    [(120, 120, True, True), (50, 50, True, False), (120, 50, False, False)],
    ids=["reported_before_the_fence", "without_detector_time", "without_a_report"],
)
def test_settled_run_is_pending_until_the_rebuild_has_found_it(scenario, present_s, saved_s, is_current, awaits_fence):
    scenario.start_run(100)
    run = replace(scenario.get_run(1), stop_tick=to_ticks(110), is_settled=True)
    progress = [LogProgress(slot, Stream.REDUCED, to_ticks(saved_s), [], is_current, awaits_fence) for slot in (0, 1)]
    snapshot = CaptureSnapshot([], progress, to_ticks(present_s), rebuild_tick=to_ticks(40))
    assert describe_gaps(snapshot.iterate_missing(run)) == [(slot, "reduced", 100, 110, "pending") for slot in (0, 1)]


def test_pause_after_the_read_of_a_record_is_no_loss(scenario):
    scenario.start_run(100)
    stale_run = scenario.get_run(1)
    scenario.apply_transition(110, transitions.pause_run, "a", None)
    scenario.apply_transition(112, transitions.resume_run, "a", None)
    progress = [
        LogProgress(slot, Stream.REDUCED, to_ticks(120), [build_gap(110, 112, "not_requested")]) for slot in (0, 1)
    ]
    snapshot = CaptureSnapshot([], progress, to_ticks(120), [scenario.get_run(1)])
    assert list(snapshot.iterate_missing(stale_run)) == []
    expected_gaps = [(slot, "reduced", 110, 112, "paused") for slot in (0, 1)]
    assert describe_gaps(list_record_gaps(stale_run, snapshot)) == expected_gaps


def test_detector_gaps_account_for_all_time_and_omit_what_a_dump_saved(scenario):
    scenario.start_run(100, "b")
    scenario.apply_transition(110, transitions.pause_run, "b", None)
    scenario.finish_run(120, "b")
    records = [scenario.get_run(1), scenario.send_alert(122)]
    losses = [LogGap(3, Stream.REDUCED, build_gap(108, 112, "frontend_down"))]
    rows = list_all_gaps(records, CaptureSnapshot(losses, [], to_ticks(300)), SPEC, (0, to_ticks(300)), {3})
    assert [row[2:] for row in describe_gaps(rows)] == [
        (0, 100, "not_requested"),
        (108, 110, "frontend_down"),
        (110, 117, "paused"),
        (222, 300, "not_requested"),
    ]


def test_uptime_counts_each_cause_once(scenario):
    scenario.start_run(100)
    scenario.start_run(100, "b")
    scenario.apply_transition(110, exclusions.exclude_slots, frozenset({0}), True, "noisy")
    scenario.apply_transition(118, transitions.pause_run, "a", None)
    scenario.apply_transition(120, exclusions.include_slots, frozenset({0}), "")
    scenario.apply_transition(122, transitions.resume_run, "a", None)
    scenario.finish_run(190)
    scenario.finish_run(200, "b")
    losses = [LogGap(2, stream, build_gap(150, 151, "no_capacity")) for stream in FRONTEND_STREAMS]
    snapshot = CaptureSnapshot(losses, [], to_ticks(300))
    runs = [scenario.get_run(1), scenario.get_run(2)]
    detector, (first, second) = compute_uptime(runs, snapshot, SPEC, to_ticks(100), to_ticks(200))
    assert first.downtime_slot_s == {"between_runs": 20, "excluded": 10, "paused": 6}
    assert (first.live_fraction, first.all_live_fraction, first.meets_goal) == (0.82, 0.78, False)
    assert (second.downtime_slot_s, second.meets_goal) == ({"no_capacity": 1}, True)
    assert (detector.live_fraction, detector.all_live_fraction) == pytest.approx((363 / 400, 0.77))
