"""Which slots have the trigger streams, and which of their ticks a run requests. Times are seconds."""

import pytest
from msgspec.structs import replace

from runctl.archive_control.planning import build_spans
from runctl.config.changes import describe_changes, list_unsafe_changes
from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.model.identifiers import Address, Stream
from runctl.model.schedule import compute_requested_ranges
from runctl.model.spec import ServerSpec, SlotSpec
from runctl.model.ticks import to_ticks
from runctl.model.trigger_streams import assign_trigger_streams
from runctl.model.trigger_types import TriggerTypeSpec
from runctl.protocol.runs import LogProgress
from runctl.runs import transitions
from runctl.runs.accounting import CaptureSnapshot
from runctl.runs.coverage import compute_coverage, derive_schedule, iterate_logs
from runctl.runs.exclusions import exclude_slots
from runctl.transport.errors import RefusedError
from tests.support.run_control import SPEC, convert_to_seconds
from tests.unit.runs.test_spec_change import change_spec

TYPES = (TriggerTypeSpec(name="beam", before_s=0.001, after_s=0.002),)
TRIGGER_SPEC = assign_trigger_streams(replace(SPEC, trigger_types=TYPES))


def list_slots(spec, stream):
    return [slot.slot for slot in spec.slots if stream in slot.streams]


def build_spec(slots, frontend_size):
    specs = [SlotSpec(slot=slot, module="m1", frontend=Address("host", slot // frontend_size)) for slot in slots]
    return replace(SPEC, slots=tuple(specs), trigger_types=TYPES)


def list_requested_seconds(scenario, slot, stream):
    """The record and the schedule must agree."""
    coverage = compute_coverage(scenario.get_run(1), slot).get(stream)
    ranges = compute_requested_ranges(derive_schedule(scenario.control), scenario.spec.slots_by_id[slot], stream)
    assert ranges == (coverage.requested if coverage else [])
    return [convert_to_seconds(*ticks) for ticks in ranges]


def test_cluster_without_trigger_types_has_no_trigger_streams_or_windows(scenario):
    assert assign_trigger_streams(SPEC) == SPEC
    scenario.start_run(100)
    assert [window.stream for window in derive_schedule(scenario.control).windows] == [Stream.REDUCED]


@pytest.mark.parametrize(("frontend_size", "expected_slots"), [(10, [0, 9]), (5, [0, 5]), (2, [0, 2, 4])])
def test_module_has_two_or_three_recorder_slots(frontend_size, expected_slots):
    spec = assign_trigger_streams(build_spec(range(10), frontend_size))
    assert list_slots(spec, Stream.DECISIONS) == expected_slots
    assert list_slots(spec, Stream.TRIGGERED) == list(range(10))


def build_spec_in_racks(racks):
    """Each front-end has one slot, and a server of its own."""
    servers = [
        ServerSpec(name=f"s{index}", site="site", rack=rack, host=f"h{index}") for index, rack in enumerate(racks)
    ]
    slots = [SlotSpec(slot=index, module="m1", frontend=Address(f"h{index}", 1)) for index in range(len(racks))]
    return replace(SPEC, servers=tuple(servers), slots=tuple(slots), trigger_types=TYPES)


@pytest.mark.parametrize(("racks", "expected_slots"), [("aaab", [0, 1, 3]), ("aabbcc", [0, 2, 4]), ("aaaa", [0, 1, 2])])
def test_recorders_are_in_distinct_racks(racks, expected_slots):
    assert list_slots(assign_trigger_streams(build_spec_in_racks(racks)), Stream.DECISIONS) == expected_slots


@pytest.mark.parametrize(("previous_racks", "racks"), [("aaa", "aaab"), ("abca", "aaab")])
def test_recorder_is_added_when_all_are_in_one_of_several_racks(previous_racks, racks):
    previous = assign_trigger_streams(build_spec_in_racks(previous_racks))
    assert list_slots(assign_trigger_streams(build_spec_in_racks(racks), previous), Stream.DECISIONS) == [0, 1, 2, 3]


def test_frontend_in_a_second_rack_changes_no_other_slot():
    previous = assign_trigger_streams(build_spec_in_racks("aaa"), assign_trigger_streams(build_spec_in_racks("aa")))
    assert list_slots(assign_trigger_streams(build_spec_in_racks("aaab"), previous), Stream.DECISIONS) == [0, 1, 3]


def test_slots_keep_their_streams_and_the_file_shows_no_change_of_them():
    previous = assign_trigger_streams(build_spec(range(2, 10), 2))
    extended = assign_trigger_streams(build_spec(range(10), 2))
    assert list_slots(assign_trigger_streams(extended, previous), Stream.DECISIONS) == [2, 4, 6]
    assert describe_changes(previous, extended) == ["slot 0-1 added"]
    without_types = replace(build_spec(range(2, 10), 2), trigger_types=())
    assert assign_trigger_streams(without_types, previous).slots == previous.slots
    assert not [cause for cause in list_unsafe_changes(previous, without_types) if "streams" in cause]


def test_first_trigger_types_wait_for_the_end_of_a_run(scenario):
    scenario.start_run(100)
    with pytest.raises(RefusedError, match=r"cannot add trigger_types.* during run 1"):
        change_spec(scenario, 110, slots=TRIGGER_SPEC.slots, trigger_types=TYPES)
    scenario.finish_run(120)
    change_spec(scenario, 130, slots=TRIGGER_SPEC.slots, trigger_types=TYPES)
    assert scenario.get_run(scenario.start_run(140)).trigger_tail_ticks == to_ticks(SPEC.ring_depth_s)


def test_trigger_streams_end_a_ring_depth_after_a_pause_or_stop(scenario):
    scenario.spec = TRIGGER_SPEC
    scenario.start_run(100, "b")
    for time_s, transition in zip(
        (110, 112, 130, 150, 160),
        (*(transitions.pause_run, transitions.resume_run) * 2, transitions.stop_run),
        strict=True,
    ):
        scenario.apply_transition(time_s, transition, "b", None)
    scenario.apply_transition(165, exclude_slots, frozenset({2}), True, "broken")
    assert list_requested_seconds(scenario, 2, Stream.TRIGGERED) == [(100, 140), (150, 165)]
    # Slot 3 has only one declared stream.
    assert list_requested_seconds(scenario, 3, Stream.REDUCED) == [(100, 110), (112, 130), (150, 160)]
    assert list_requested_seconds(scenario, 3, Stream.DECISIONS) == [(100, 140), (150, 170)]
    assert list_requested_seconds(scenario, 0, Stream.TRIGGERED) == []
    spans = [span for span in build_spans(scenario.get_run(1)) if span.stream is Stream.TRIGGERED]
    assert [convert_to_seconds(*span[:2]) for span in spans] == [(100, 140), (150, 170)]


def test_dump_requests_no_trigger_stream(scenario):
    scenario.spec = TRIGGER_SPEC
    logs = [(slot, stream) for slot, stream, _ in iterate_logs(scenario.send_alert(100))]
    assert sorted(logs) == [(0, "raw"), (1, "raw"), (2, "raw"), (3, "reduced")]


def test_loss_after_the_stop_belongs_to_the_run_but_pending_ticks_do_not(scenario):
    scenario.spec = TRIGGER_SPEC
    scenario.start_run(100)
    scenario.apply_transition(110, transitions.stop_run, "a", None)
    run = scenario.get_run(1)
    loss = LogGap(0, Stream.TRIGGERED, Gap(to_ticks(111), to_ticks(112), GapReason.RING_OVERRUN))
    progress = [
        LogProgress(slot, stream, to_ticks(113 if slot == 0 else 109), []) for slot, stream, _ in iterate_logs(run)
    ]
    pending = Gap(to_ticks(109), to_ticks(110), GapReason.PENDING)
    expected = [loss, *(LogGap(1, stream, pending) for stream in (Stream.DECISIONS, Stream.REDUCED, Stream.TRIGGERED))]
    assert sorted(CaptureSnapshot([loss], progress, to_ticks(115)).iterate_missing(run)) == expected
    assert list(CaptureSnapshot([loss], [], to_ticks(130)).iterate_missing(replace(run, is_settled=True))) == [loss]
