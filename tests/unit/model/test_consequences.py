"""Which alarm reports a loss of redundancy, and which cause is listed first."""

import pytest
from msgspec.structs import replace

from runctl.model.alarms import AlarmState, advance_alarm, sort_alarms, sort_conditions
from runctl.model.consequences import (
    ATTRIBUTION_PERIOD_S,
    MEMBER_REJOIN_DELAY_S,
    UNEXPLAINED_DELAY_S,
    ConsequenceTracker,
)
from runctl.model.health import Condition, Health


def build_failure(rack, *servers):
    return Condition(key=f"rack_down/{rack}", health=Health.HEALTHY, cause=f"{rack} down", remedy="", subjects=servers)


def build_shortage(key, cause=None, **scope):
    return Condition(key=key, health=Health.AT_RISK, cause=cause or key, remedy="", **scope)


SERVER_FAILURE, RACK_FAILURE = build_failure("r1", "r1-s1"), build_failure("r2", "r2-s1", "r2-s2")
NO_SPARE = build_shortage("no_spare_capacity", subjects=("readout",))
MISSING_MEMBER = build_shortage("store_members_missing", subjects=("r2-s1",))


class AlarmScript:
    def __init__(self):
        self.tracker, self.alarms, self.now, self.draining_servers = ConsequenceTracker(), {}, 0.0, ()

    def hold_conditions(self, *conditions, duration_s=2):
        for _ in range(round(duration_s)):
            self.now += 1
            grouped = self.tracker.group_conditions(conditions, self.alarms.values(), self.draining_servers, self.now)
            by_key = {condition.key: condition for condition in grouped}
            for key in by_key | self.alarms:
                self.alarms[key] = advance_alarm(self.alarms.get(key), by_key.get(key), self.now, False)

    def shelve_alarm(self, key):
        self.alarms[key] = replace(self.alarms[key], shelved_until=1e9, shelved_condition=self.alarms[key].condition)

    def get_causes(self):
        return {key: alarm.condition.cause for key, alarm in self.alarms.items() if alarm.cleared_time is None}

    def get_change_counts(self):
        return {key: alarm.change_count for key, alarm in self.alarms.items()}


@pytest.fixture
def script():
    return AlarmScript()


def test_lost_rack_absorbs_lost_redundancy_but_never_a_degradation(script):
    loss = replace(build_shortage("slots_no_capacity"), health=Health.DEGRADED)
    script.hold_conditions(NO_SPARE, RACK_FAILURE, loss, duration_s=1)
    assert script.get_causes() == {"rack_down/r2": "r2 down; no_spare_capacity", loss.key: loss.cause}
    assert script.alarms["rack_down/r2"].condition.health is Health.AT_RISK


def test_shelved_failure_takes_nothing_from_the_failure_or_the_return_of_another_rack(script):
    script.hold_conditions(SERVER_FAILURE)
    script.shelve_alarm(SERVER_FAILURE.key)
    script.hold_conditions(SERVER_FAILURE, RACK_FAILURE)
    script.hold_conditions(SERVER_FAILURE, RACK_FAILURE, NO_SPARE)
    assert script.get_causes() == {"rack_down/r1": "r1 down", "rack_down/r2": "r2 down; no_spare_capacity"}
    script.hold_conditions(SERVER_FAILURE, NO_SPARE, MISSING_MEMBER, duration_s=UNEXPLAINED_DELAY_S - 1)
    assert script.get_causes() == {"rack_down/r1": "r1 down"}
    assert script.alarms["rack_down/r1"].get_state(script.now) is AlarmState.SHELVED


def test_each_failure_keeps_its_share_of_a_consequence_across_a_change_of_controller(script):
    first = build_shortage("storage_copy_missing", "slot 1", slots=(1,))
    both = build_shortage("storage_copy_missing", "slots 1-2", slots=(1, 2))
    script.hold_conditions(SERVER_FAILURE, first)
    script.hold_conditions(SERVER_FAILURE, RACK_FAILURE, both)
    script.tracker = ConsequenceTracker()
    script.hold_conditions(SERVER_FAILURE, RACK_FAILURE, both, duration_s=2 * ATTRIBUTION_PERIOD_S)
    assert script.get_causes() == {"rack_down/r1": "r1 down; slot 1", "rack_down/r2": "r2 down; slots 1-2"}
    assert set(script.get_change_counts().values()) == {1}


def test_small_failure_does_not_take_the_shortage_of_an_older_one_or_its_first_place(script):
    conditions = [SERVER_FAILURE, NO_SPARE, RACK_FAILURE]
    script.hold_conditions(RACK_FAILURE, NO_SPARE)
    script.hold_conditions(*conditions)
    assert script.get_causes()["rack_down/r1"] == "r1 down"
    assert sort_conditions(conditions, script.alarms.values(), script.now)[0] == RACK_FAILURE


def test_newest_serious_cause_comes_first_before_and_after_its_alarm_is_raised(script):
    script.hold_conditions(SERVER_FAILURE, NO_SPARE)
    conditions = [SERVER_FAILURE, replace(NO_SPARE, cause="even less"), RACK_FAILURE]
    assert sort_conditions(conditions, script.alarms.values(), script.now)[0] == RACK_FAILURE
    script.hold_conditions(*conditions)
    assert sort_conditions(conditions, script.alarms.values(), script.now)[0] == RACK_FAILURE
    assert sort_alarms(script.alarms.values(), script.now)[0].condition.cause == "r2 down; even less"


def test_shortage_long_after_a_failure_has_its_own_alarm(script):
    script.hold_conditions(SERVER_FAILURE, duration_s=ATTRIBUTION_PERIOD_S + 2)
    script.hold_conditions(SERVER_FAILURE, MISSING_MEMBER, duration_s=MEMBER_REJOIN_DELAY_S + 1)
    assert script.get_causes() == {"rack_down/r1": "r1 down", MISSING_MEMBER.key: MISSING_MEMBER.cause}


def test_rack_that_returns_in_stages_is_not_announced_again(script):
    script.hold_conditions(RACK_FAILURE)
    script.hold_conditions(build_failure("r2", "r2-s2"), MISSING_MEMBER)
    assert script.get_change_counts() == {"rack_down/r2": 1}


def test_standing_shortage_keeps_its_alarm_through_a_failure(script):
    script.hold_conditions(NO_SPARE, duration_s=UNEXPLAINED_DELAY_S + 1)
    script.hold_conditions(RACK_FAILURE, replace(NO_SPARE, subjects=("readout", "etcd")))
    script.hold_conditions(NO_SPARE, duration_s=2 * UNEXPLAINED_DELAY_S)
    assert script.get_change_counts()[NO_SPARE.key] == 1


def test_drain_explains_a_shortage_but_not_the_etcd_member_of_another_server(script):
    script.draining_servers = ("r2-s1",)
    script.hold_conditions(NO_SPARE, MISSING_MEMBER, duration_s=2 * MEMBER_REJOIN_DELAY_S)
    assert script.alarms == {}
    other_member = replace(MISSING_MEMBER, subjects=("r3-s1",))
    script.hold_conditions(NO_SPARE, other_member, duration_s=MEMBER_REJOIN_DELAY_S + 1)
    assert list(script.alarms) == [other_member.key]
