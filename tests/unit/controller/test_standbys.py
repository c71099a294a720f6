import itertools

from hypothesis import given
from hypothesis import strategies as st

from runctl.controller.slots.placement import Candidate, SlotLoad
from runctl.controller.slots.standbys import StandbyPlan


def build_candidate(name, slots=(), slot_capacity=4, **options):
    """The first letter of `name` is the rack."""
    return Candidate(name, name, name[0], slot_capacity, slot_loads=[SlotLoad(slot, 1) for slot in slots], **options)


def reserve_standbys(owner, *others):
    return StandbyPlan([owner, *others]).reserve_standbys(owner.slot_loads, owner)


def test_slots_of_one_owner_share_a_standby_in_another_row_or_else_another_rack():
    owner = build_candidate("a1", [0, 1], row="north")
    others = [build_candidate(name, row=row) for name, row in [("a2", "north"), ("b", "north"), ("c", "south")]]
    assert reserve_standbys(owner, *others) == {0: "c", 1: "c"}
    assert reserve_standbys(owner, *others[:2]) == {0: "b", 1: "b"}
    assert reserve_standbys(owner, others[0]) == {}


def test_suspected_process_is_not_reserved_and_one_in_backoff_comes_last():
    others = [build_candidate("b", is_suspected=True), build_candidate("c", is_in_backoff=True)]
    owner = build_candidate("a", [0, 1])
    assert reserve_standbys(owner, *others, build_candidate("d", slot_capacity=1)) == {0: "d", 1: "c"}


def test_owner_on_an_etcd_server_gets_a_standby_on_another_only_as_a_last_resort():
    owner = build_candidate("a", [0, 1], has_etcd_member=True)
    others = [build_candidate("b", has_etcd_member=True), build_candidate("c", slot_capacity=1)]
    assert reserve_standbys(owner, *others) == {0: "c", 1: "b"}


def test_slot_of_a_full_cluster_gets_an_unreserved_standby_in_another_rack():
    owner, *others = [build_candidate(name, [slot], 1) for slot, name in enumerate(["a1", "a2", "b"])]
    assert reserve_standbys(owner, *others) == {}
    assert StandbyPlan([owner, *others]).add_unreserved_standby(owner.slot_loads[0], owner) == "b"
    assert StandbyPlan([owner]).add_unreserved_standby(owner.slot_loads[0], owner) is None


@given(st.lists(st.tuples(st.sampled_from("abc"), st.integers(0, 4), st.integers(4, 6), st.integers(4, 6)), max_size=7))
def test_reserved_standbys_fit_after_the_loss_of_any_rack(processes):
    candidates = [
        build_candidate(
            f"{rack}{index}", range(4 * index, 4 * index + count), capacity, bandwidth_bytes_per_s=bandwidth
        )
        for index, (rack, count, capacity, bandwidth) in enumerate(processes)
    ]
    plan = StandbyPlan(candidates)
    started = [
        (owner.rack, node) for owner in candidates for node in plan.reserve_standbys(owner.slot_loads, owner).values()
    ]
    for candidate in candidates:
        free_count = min(candidate.slot_capacity, candidate.bandwidth_bytes_per_s) - len(candidate.slot_loads)
        for rack in "abc":
            assert started.count((rack, candidate.node)) <= (0 if rack == candidate.rack else free_count)


def test_nearly_full_cluster_needs_few_reservation_checks_per_slot():
    candidates = [
        Candidate(f"{index}", f"{index}", f"rack{index // 12}", 8, row=f"row{index // 96}") for index in range(864)
    ]
    for slot in range(6200):
        candidates[slot % len(candidates)].slot_loads.append(SlotLoad(slot))
    check_counter = itertools.count()

    class CountingPlan(StandbyPlan):
        def can_reserve(self, *arguments):
            next(check_counter)
            return super().can_reserve(*arguments)

    plan = CountingPlan(candidates)
    assert sum(len(plan.reserve_standbys(owner.slot_loads, owner)) for owner in candidates) == 6200
    assert next(check_counter) < 8 * 6200
