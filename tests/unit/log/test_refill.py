"""The ticks that a restarted storage node copies."""

from hypothesis import given
from hypothesis import strategies as st

from runctl.log.refill import Holder, list_common_ranges, plan_refill
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Stream
from runctl.model.leases import Lease, WriterRole
from runctl.model.ticks import MIN_TICK, merge_ranges
from runctl.protocol.storage import HeldRange, LogInventory


def build_holder(rack, *held, trimmed_tick=MIN_TICK, admitted=None, damaged=()):
    held = [HeldRange(*values) for values in held]
    return Holder(rack, LogInventory(0, Stream.RAW, trimmed_tick, held, list(damaged), admitted or {}))


def build_lease(epoch, *nodes):
    return Lease(epoch, WriterRole.OWNER, None, tuple(StorageReplica(node, 1, node) for node in nodes), 2)


def plan_copies(replica_count=2, leases=(), **holders):
    return plan_refill(holders, "target", "target", replica_count, leases)


@given(st.lists(st.lists(st.tuples(st.integers(0, 20), st.integers(0, 20)))), st.integers(1, 3))
def test_common_ranges_match_a_count_of_each_tick(range_lists, min_count):
    def count_lists(tick):
        return sum(any(start <= tick < end for start, end in ranges) for ranges in range_lists)

    expected = merge_ranges((tick, tick + 1) for tick in range(20) if count_lists(tick) >= min_count)
    assert list_common_ranges(range_lists, min_count) == expected


def test_ticks_on_too_few_racks_are_copied():
    holders = {"b": build_holder("r2", (0, 30, 1)), "c": build_holder("r3", (10, 20, 1))}
    assert plan_copies(**holders) == {(1, "b"): [(0, 10), (20, 30)]}
    assert plan_copies(replica_count=3, **holders) == {(1, "b"): [(0, 30)], (1, "c"): [(10, 20)]}


def test_copies_in_one_rack_count_once():
    plan = plan_copies(b=build_holder("r2", (0, 10, 1)), c=build_holder("r2", (0, 10, 1)))
    assert plan.keys() == {(1, "b"), (1, "c")}


def test_ticks_that_the_target_rack_holds_for_the_same_epoch_are_not_copied():
    source = build_holder("r2", (0, 20, 1))
    assert plan_copies(a=build_holder("target", (0, 10, 1)), b=source) == {(1, "b"): [(10, 20)]}
    assert plan_copies(a=build_holder("target", (0, 10, 2)), b=source) == {(1, "b"): [(0, 20)]}


def test_copies_of_two_epochs_count_together_only_with_an_intact_admission():
    other = build_holder("r3", (0, 20, 2))
    assert plan_copies(b=build_holder("r2", (0, 20, 1)), c=other) == {(1, "b"): [(0, 20)], (2, "c"): [(0, 20)]}
    admitting = build_holder("r2", (0, 10, 1), admitted={2: [(0, 20)]}, damaged=[(10, 20)])
    assert plan_copies(b=admitting, c=other) == {(1, "b"): [(0, 10)], (2, "c"): [(10, 20)]}


def test_replicated_epoch_does_not_replace_the_missing_copy_of_another():
    holders = {"b": build_holder("r2", (0, 10, 1), admitted={2: [(0, 10)]}), "c": build_holder("r3", (0, 10, 1))}
    assert plan_copies(**holders) == {(2, "b"): [(0, 10)]}


def test_ticks_that_any_node_has_trimmed_are_not_copied():
    plan = plan_copies(b=build_holder("r2", (0, 20, 1)), c=build_holder("r3", trimmed_tick=15))
    assert plan == {(1, "b"): [(15, 20)]}


def test_member_of_a_nodeset_counts_only_the_copies_in_it():
    holders = {"b": build_holder("r2", (0, 10, 1)), "c": build_holder("r3", (0, 10, 1))}
    assert plan_copies(leases=[build_lease(1, "target", "b")], **holders).keys() == {(1, "b"), (1, "c")}
    assert not plan_copies(leases=[build_lease(1, "a", "b")], **holders)


def test_node_outside_a_nodeset_copies_too_because_repair_may_have_made_it_a_replica():
    assert plan_copies(leases=[build_lease(1, "a", "b")], b=build_holder("r2", (0, 10, 1))) == {(1, "b"): [(0, 10)]}
