"""The conditions that several cells report under one key become one."""

from runctl.model.health import Condition, Health, merge_conditions
from runctl.model.spec import PartitionSpec


def build_condition(key="key", health=Health.AT_RISK, cause="cause", **scope):
    return Condition(key=key, health=health, cause=cause, remedy="remedy", **scope)


def test_conditions_with_distinct_keys_are_unchanged():
    conditions = [build_condition("b", slots=(1,)), build_condition("a", modules=("m2", "m1"))]
    assert merge_conditions(conditions) == conditions


def test_scopes_and_causes_are_joined():
    conditions = [
        build_condition(cause=f"slot {slot} fails", slots=(slot,), subjects=(server,), modules=(module,))
        for slot, server, module in [(7, "s1", "m2"), (3, "s2", "m1"), (5, "s1", "m1")]
    ]
    cause = "slot 7 fails; slot 3 fails; slot 5 fails"
    expected = build_condition(cause=cause, slots=(3, 5, 7), subjects=("s1", "s2"), modules=("m1", "m2"))
    assert merge_conditions(conditions) == [expected]


def test_repeated_cause_is_listed_once():
    [merged] = merge_conditions(build_condition(slots=(slot,)) for slot in range(3))
    assert (merged.cause, merged.slots) == ("cause", (0, 1, 2))


def test_other_measurement_of_the_same_scope_adds_only_its_modules():
    conditions = [
        build_condition(cause="by 1.1 s", modules=("m1",)),
        build_condition(cause="by 1.2 s", modules=("m2",)),
    ]
    assert merge_conditions(conditions) == [build_condition(cause="by 1.1 s", modules=("m1", "m2"))]


def test_condition_of_all_modules_stays_so_in_either_order():
    conditions = [build_condition(modules=("m1",)), build_condition()]
    assert merge_conditions(conditions) == merge_conditions(conditions[::-1]) == [build_condition()]


def test_worst_health_applies_only_to_the_modules_that_have_it():
    conditions = [build_condition(modules=("m1",)), build_condition(health=Health.DEGRADED, modules=("m2",))]
    for ordered in (conditions, conditions[::-1]):
        [merged] = merge_conditions(ordered)
        assert merged.health is Health.DEGRADED
        assert merged.affects_partition(PartitionSpec("second", ("m2",)))
        assert not merged.affects_partition(PartitionSpec("first", ("m1",)))
