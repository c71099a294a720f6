import pytest
from hypothesis import given
from hypothesis import strategies as st
from pydantic import ValidationError

from runctl.api.schemas.triggers import TriggerDecision
from runctl.api_server.triggers.planner import Refusal, TriggerPlanner, list_recorders, passes_prescale
from runctl.config import load_config
from runctl.model.decisions import Decision
from runctl.model.identifiers import Address
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.runs import transitions
from runctl.runs.exclusions import exclude_slots
from tests.support.run_control import ControlScenario

SPEC = load_config("""
name: test
replica_count: 1
sites: [{name: s, racks: [{name: r, servers: [{name: a, host: a.invalid, roles: [etcd, controller, api, storage]}]}]}]
modules:
  - name: m1
    frontends:
      - {address: "f.invalid:1", slots: 0-1}
      - {address: "f.invalid:2", slots: 2-3}
      - {address: "g.invalid:1", slots: 4-5}
  - {name: m2, frontends: [{address: "h.invalid:1", slots: 6-9}]}
partitions: [{name: a, modules: [m1]}, {name: b, modules: [m2]}]
trigger_types:
  - {name: cosmic, before_s: 0.001, after_s: 0.002}
  - {name: laser, before_s: 0, after_s: 0.0001, slots: 2-3}
  - {name: rare, before_s: 0, after_s: 0.0001, prescale: 1000000}
""")


@pytest.fixture
def scenario():
    return start_scenario()


def start_scenario():
    scenario = ControlScenario()
    scenario.spec = SPEC
    scenario.start_run(100)
    return scenario


def plan_trigger(scenario, time_s=120, present_s=120, uncut_frontends=(), is_muted=False, **fields):
    planner = TriggerPlanner(SPEC, scenario.control, frozenset(uncut_frontends))
    request = TriggerDecision(**{"type": "cosmic", "id": "a", "tick": to_ticks(time_s)} | fields)
    return planner.plan_trigger(request, to_ticks(present_s), is_muted)


@pytest.mark.parametrize(
    ("fields", "expected_slots"),
    [({}, "0-5"), ({"type": "laser"}, "2-3"), ({"type": "laser", "slots": [5, 0, 1, 5]}, "0-1,5"), ({"slots": 4}, "4")],
)
def test_a_decision_has_its_own_slots_or_those_of_its_type_in_the_open_run(scenario, fields, expected_slots):
    decision = plan_trigger(scenario, **fields).outcome
    assert (decision.slots, decision.run_number, decision.tick) == (expected_slots, 1, to_ticks(120))


@pytest.mark.parametrize(
    ("fields", "expected_disposition", "expected_cause"),
    [
        ({"type": "cosmik"}, "unknown_type", "did you mean 'cosmic'"),
        ({"time_s": 110.5}, "expired", "began 9.5 s ago"),
        ({"tick": 0}, "expired", "has left the ring"),
        ({"time_s": 122}, "future_tick", "2.0 s ahead"),
        ({"tick": MAX_TICK}, "future_tick", "the limit is 1 s"),
        ({"slots": "9-11"}, "invalid_slots", "unknown slot 10-11"),
        ({"slots": "3-1"}, "invalid_slots", "first <= last"),
        ({"slots": "0-4000000000"}, "invalid_slots", "exceeds the limit"),
        ({"slots": "5-6"}, "no_run", "no run of slots 6 is open"),
        ({"time_s": 99.5, "present_s": 101}, "no_run", "no run of slots 0-9 is open"),
        ({"uncut_frontends": [Address("g.invalid", 1)]}, "cannot_cut", "g.invalid:1 cannot cut"),
        ({"type": "rare"}, "prescaled", "prescale=1000000"),
        ({"is_muted": True}, "muted", "runctl unmute"),
    ],
)
def test_a_refusal_names_its_cause_and_counts_in_the_open_run(scenario, fields, expected_disposition, expected_cause):
    plan = plan_trigger(scenario, **fields)
    assert (plan.outcome.disposition, plan.run.number) == (expected_disposition, 1)
    assert expected_cause in plan.outcome.message


def test_a_late_decision_belongs_to_the_run_of_its_tick(scenario):
    scenario.apply_transition(119, transitions.stop_run, "a", None)
    scenario.apply_transition(119, transitions.close_run, 1, False)
    scenario.apply_transition(119.5, transitions.start_run, "a", scenario.get_run(1).settings, [])
    outcomes = [plan_trigger(scenario, time_s).outcome for time_s in (118, 119.25, 120)]
    assert (outcomes[0].run_number, outcomes[1].disposition, outcomes[2].run_number) == (1, "no_run", 2)


def test_a_pause_takes_no_triggers_and_is_no_dead_time(scenario):
    scenario.apply_transition(119, transitions.pause_run, "a", None)
    assert isinstance(plan_trigger(scenario, 118).outcome, Decision)
    assert (plan_trigger(scenario).outcome.disposition, plan_trigger(scenario).run) == ("no_run", None)


def test_a_record_belongs_to_one_partition(scenario):
    scenario.start_run(101, "b")
    assert "the slots are in runs 1 and 2" in plan_trigger(scenario).outcome.message
    assert plan_trigger(scenario, slots="7").outcome.run_number == 2
    assert plan_trigger(scenario, 105, slots="7").run.number == 2


def test_excluded_slots_are_neither_cut_nor_recorders(scenario):
    hosts = [address.host for address in list_recorders(SPEC, scenario.get_run(1), to_ticks(120))]
    assert hosts == ["f.invalid", "g.invalid", "f.invalid"]
    scenario.apply_transition(110, exclude_slots, frozenset({2, 3}), False, "noise")
    assert plan_trigger(scenario).outcome.slots == "0-1,4-5"
    assert "are excluded from run 1" in plan_trigger(scenario, type="laser").outcome.message
    assert Address("f.invalid", 2) not in list_recorders(SPEC, scenario.get_run(1), to_ticks(120))


def test_a_prescale_passes_its_share_of_sequential_ids():
    assert sum(passes_prescale("cosmic", str(index), 10) for index in range(10_000)) == pytest.approx(1000, rel=0.1)
    assert all(passes_prescale("cosmic", str(index), 1) for index in range(100))


@given(
    st.fixed_dictionaries(
        {
            "type": st.sampled_from(["cosmic", "laser"]) | st.text(),
            "id": st.text(max_size=140),
            "tick": st.integers(to_ticks(105), to_ticks(125)) | st.integers(-1, 2**63),
            "slots": st.none() | st.text("0123456789,- x", max_size=12) | st.lists(st.integers(-1, 12), max_size=4),
        }
    )
)
def test_any_input_is_invalid_or_gets_an_outcome(fields):
    try:
        outcome = plan_trigger(start_scenario(), **fields).outcome
    except ValidationError:
        return
    assert outcome.message if isinstance(outcome, Refusal) else outcome.slot_ids <= set(range(6))
