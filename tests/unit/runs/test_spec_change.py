"""Changes to the configuration leave every tick of every run accounted for."""

import pytest
from msgspec.structs import replace

from runctl.model.identifiers import Stream
from runctl.model.schedule import compute_requested_ranges
from runctl.model.spec import PartitionSpec, ProcessSpec, RunTypeSpec
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.runs.coverage import derive_schedule, list_record_slots
from runctl.runs.dumps import build_alert, record_alert
from runctl.runs.exclusions import exclude_slots, list_active_exclusions
from runctl.runs.spec_change import apply_spec_change
from runctl.transport.errors import RefusedError
from tests.support.run_control import SPEC, build_slot, describe_coverage


def change_spec(scenario, time_s, saved_s=0, **fields):
    new_spec = replace(scenario.spec, **fields)
    saved_ticks = {slot.slot: dict.fromkeys(slot.streams, to_ticks(saved_s)) for slot in scenario.spec.slots}

    def apply_change(change):
        change.spec = new_spec
        apply_spec_change(change, scenario.spec, saved_ticks)

    scenario.apply_transition(time_s, apply_change)
    scenario.spec = new_spec


def test_added_slot_is_not_asked_for_earlier_ticks(scenario):
    scenario.start_run(100)
    scenario.start_run(100, "b")
    added = build_slot(4, "m1")
    change_spec(scenario, 200, slots=(*SPEC.slots, added))
    assert describe_coverage(scenario.get_run(1), 4) == [(100, 200, "excluded"), (200, None, "requested")]
    assert list_record_slots(scenario.get_run(2)) == [2, 3]
    assert describe_coverage(scenario.send_alert(202), 4) == [(197, 200, "excluded"), (200, 302, "requested")]
    schedule = derive_schedule(scenario.control)
    assert compute_requested_ranges(schedule, added, Stream.REDUCED) == [(to_ticks(200), MAX_TICK)]
    assert list_active_exclusions(scenario.control) == []


def test_slot_is_removed_only_when_excluded_and_saved_and_may_return(scenario):
    scenario.start_run(100)
    with pytest.raises(RefusedError, match="runctl exclude 0"):
        change_spec(scenario, 110, saved_s=110, slots=SPEC.slots[1:])
    scenario.apply_transition(120, exclude_slots, frozenset({0}), True, "to be removed")
    with pytest.raises(RefusedError, match="not saved yet"):
        change_spec(scenario, 121, saved_s=119, slots=SPEC.slots[1:])
    change_spec(scenario, 122, saved_s=120, slots=SPEC.slots[1:])
    assert list_active_exclusions(scenario.control) == []
    change_spec(scenario, 150, slots=SPEC.slots)
    expected = [(100, 120, "requested"), (120, 150, "excluded"), (150, None, "requested")]
    assert describe_coverage(scenario.get_run(1), 0) == expected


def test_slot_cannot_be_removed_from_a_dump(scenario):
    scenario.send_alert(100)
    with pytest.raises(RefusedError, match="cannot remove slots 0"):
        change_spec(scenario, 110, saved_s=110, slots=SPEC.slots[1:])


def test_modules_move_only_between_idle_partitions(scenario):
    swapped = (PartitionSpec("a", ("m2",)), PartitionSpec("b", ("m1",)))
    scenario.start_run(100)
    with pytest.raises(RefusedError, match="stop the run before you move modules m1, m2"):
        change_spec(scenario, 110, partitions=swapped)
    with pytest.raises(RefusedError, match="module or streams of slots 3"):
        change_spec(scenario, 110, slots=(*SPEC.slots[:3], replace(SPEC.slots[3], module="m1")))
    scenario.finish_run(120)
    change_spec(scenario, 130, partitions=swapped)
    assert scenario.control.get_partition("a").state == "initial"
    scenario.start_run(140)
    assert [list_record_slots(scenario.get_run(number)) for number in (1, 2)] == [[0, 1], [2, 3]]


@pytest.mark.parametrize("partition", ["a", "b"])
def test_removed_slot_cannot_return_in_another_partition_during_a_run(scenario, partition):
    scenario.start_run(100, partition)
    scenario.apply_transition(110, exclude_slots, frozenset([0]), True, "moving")
    change_spec(scenario, 120, saved_s=120, slots=SPEC.slots[1:])
    with pytest.raises(RefusedError, match="slots 0 during run 1"):
        change_spec(scenario, 130, slots=(build_slot(0, "m2"), *SPEC.slots[1:]))
    scenario.finish_run(140, partition)
    scenario.start_run(150, "b")
    change_spec(scenario, 160, slots=(build_slot(0, "m2"), *SPEC.slots[1:]))
    assert describe_coverage(scenario.get_run(2), 0) == [(150, 160, "excluded"), (160, None, "requested")]


def test_removed_module_cannot_return_in_another_partition_during_a_run(scenario):
    scenario.start_run(100)
    scenario.apply_transition(110, exclude_slots, frozenset([0, 1]), True, "moving")
    empty = PartitionSpec("a", ())
    change_spec(scenario, 120, saved_s=120, slots=SPEC.slots[2:], partitions=(empty, SPEC.partitions[1]))
    with pytest.raises(RefusedError, match="slots 0-1 during run 1"):
        change_spec(scenario, 130, slots=SPEC.slots, partitions=(empty, PartitionSpec("b", ("m1", "m2"))))


@pytest.mark.parametrize("parameters", [{"gain_db": 1}, {"gain": [1, 1]}])
def test_run_type_must_keep_accepting_the_overrides_of_the_open_run(scenario, parameters):
    change_spec(scenario, 90, run_types=(RunTypeSpec(name="physics", parameters={"gain": 1}),))
    scenario.start_run(100, duration_s=6, parameter_overrides={"gain": 1})
    run_types = (RunTypeSpec(name="physics", parameters=parameters),)
    with pytest.raises(RefusedError, match="overrides of run 1"):
        change_spec(scenario, 101, run_types=run_types)
    scenario.finish_run(102)
    change_spec(scenario, 103, run_types=run_types)


def test_slot_that_is_added_just_before_a_dump_is_extended_joins_it(scenario):
    scenario.send_alert(100)
    change_spec(scenario, 201, slots=(*SPEC.slots, build_slot(4, "m1")))
    dump = scenario.send_alert(202)
    assert (dump.number, list_record_slots(dump)) == (1, [0, 1, 2, 3, 4])
    assert describe_coverage(dump, 4) == [(95, 201, "excluded"), (201, 302, "requested")]


def test_alert_that_reaches_back_before_the_exclusion_of_a_removed_slot_starts_its_own_dump(scenario):
    scenario.apply_transition(90, exclude_slots, frozenset({0}), True, "to be removed")
    scenario.send_alert(100)
    change_spec(scenario, 101, slots=SPEC.slots[1:])
    assert scenario.send_alert(102).number == 1
    dump = scenario.send_alert(103, trigger_s=92)
    assert (dump.number, dump.start_tick, list_record_slots(dump)) == (2, to_ticks(87), [1, 2, 3])
    assert {kind for *_, kind in describe_coverage(scenario.get_dump(1), 0)} == {"excluded"}


def test_slot_that_is_removed_after_a_dump_is_not_asked_for_the_ticks_of_a_later_alert(scenario):
    scenario.send_alert(100)
    change_spec(scenario, 201, saved_s=200, slots=SPEC.slots[1:])
    assert list_record_slots(scenario.send_alert(202)) == [1, 2, 3]
    assert describe_coverage(scenario.get_dump(1), 0) == [(95, 200, "requested")]


def test_alert_that_is_recorded_late_does_not_withdraw_the_exclusion_of_a_removed_slot(scenario):
    held_alert = build_alert(SPEC, "held", "source", None, to_ticks(89), is_drill=False)
    scenario.apply_transition(90, exclude_slots, frozenset({0, 1}), True, "to be removed")
    scenario.send_alert(100)
    change_spec(scenario, 101, slots=SPEC.slots[1:])
    dump = scenario.get_dump(scenario.apply_transition(102, record_alert, held_alert))
    assert {kind for *_, kind in describe_coverage(scenario.get_dump(1), 0)} == {"excluded"}
    assert describe_coverage(dump, 1) == [(84, 189, "requested")]


def test_order_of_partitions_cannot_take_a_required_process_out_of_its_run(scenario):
    process = ProcessSpec(name="builder", command=("true",), required=True, follows_run_state=True)
    change_spec(scenario, 90, processes=(process,))
    scenario.start_run(100)
    with pytest.raises(RefusedError, match="would leave run 1"):
        change_spec(scenario, 110, partitions=SPEC.partitions[::-1])
    scenario.finish_run(120)
    change_spec(scenario, 130, partitions=SPEC.partitions[::-1])
