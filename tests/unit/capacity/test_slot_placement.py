from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from runctl.capacity.placement import Candidate, SlotLoad, place_slots, plan_rebalance


def build_candidate(name, slot_capacity=4, slots=(), **options):
    """The first letter of `name` is the rack."""
    return Candidate(name, name, name[0], slot_capacity, slot_loads=[SlotLoad(slot, 1) for slot in slots], **options)


@given(st.lists(st.integers(0, 5), max_size=20), st.lists(st.tuples(st.integers(1, 4), st.integers(1, 12)), max_size=5))
def test_placement_stays_within_capacity_and_leaves_out_only_what_does_not_fit(rates, limits):
    candidates = [
        build_candidate(f"{index}", count, bandwidth_bytes_per_s=rate) for index, (count, rate) in enumerate(limits)
    ]
    placement = place_slots([SlotLoad(slot, rate) for slot, rate in enumerate(rates)], candidates)
    unplaced_rates = [rate for slot, rate in enumerate(rates) if slot not in placement]
    for candidate in candidates:
        placed_rates = [rates[slot] for slot, node in placement.items() if node == candidate.node]
        free_bandwidth = candidate.bandwidth_bytes_per_s - sum(placed_rates)
        assert len(placed_rates) <= candidate.slot_capacity
        assert free_bandwidth >= 0
        assert len(placed_rates) == candidate.slot_capacity or all(rate > free_bandwidth for rate in unplaced_rates)


def test_slots_are_spread_over_racks():
    placement = place_slots([SlotLoad(0), SlotLoad(1)], [build_candidate(name) for name in ("a1", "a2", "b1", "b2")])
    assert {node[0] for node in placement.values()} == {"a", "b"}


def test_least_ring_headroom_is_placed_first():
    slot_loads = [SlotLoad(0, ring_headroom_s=9), SlotLoad(1, ring_headroom_s=2)]
    assert place_slots(slot_loads, [build_candidate("a", 1)]) == {1: "a"}


def test_server_in_backoff_is_used_only_when_the_others_are_full():
    candidates = [build_candidate("a", is_in_backoff=True), build_candidate("b", 2)]
    assert Counter(place_slots([SlotLoad(slot) for slot in range(3)], candidates).values()) == {"a": 1, "b": 2}


def test_suspected_server_is_used_only_after_those_in_backoff():
    suspected = build_candidate("a", is_in_backoff=True, is_suspected=True)
    assert place_slots([SlotLoad(0)], [suspected, build_candidate("b", slots=[1], is_in_backoff=True)]) == {0: "b"}


def test_isolated_slot_needs_an_empty_process():
    busy, empty = build_candidate("a", slots=[1]), build_candidate("b", is_in_backoff=True)
    assert place_slots([SlotLoad(0, is_isolated=True)], [busy]) == {}
    assert place_slots([SlotLoad(0, is_isolated=True)], [busy, empty]) == {0: "b"}


def test_rebalance_moves_only_what_lowers_the_peak_load():
    assert list(plan_rebalance([build_candidate("a", slots=range(4)), build_candidate("b")]).values()) == ["b", "b"]
    assert plan_rebalance([build_candidate("a", slots=[0, 1]), build_candidate("b", slots=[2])]) == {}


def test_slots_with_the_fewest_cabled_servers_are_placed_first():
    loads = [SlotLoad(0), SlotLoad(1, cabled_servers=frozenset("ab")), SlotLoad(2, cabled_servers=frozenset("a"))]
    assert place_slots(loads, [build_candidate(name, 1) for name in "abc"]) == {0: "c", 1: "b", 2: "a"}


def test_idle_server_without_cables_does_not_end_a_rebalance():
    uncabled, busy, cabled = (build_candidate(name) for name in "abc")
    busy.slot_loads = [SlotLoad(slot, cabled_servers=frozenset("bc")) for slot in range(4)]
    assert list(plan_rebalance([uncabled, busy, cabled]).values()) == ["c", "c"]


def test_isolated_slots_share_empty_processes_unless_they_need_their_own():
    candidates = [build_candidate("a", slots=[9]), build_candidate("b"), build_candidate("c")]
    for needs_own_process, expected_count in [(False, 2), (True, 1)]:
        loads = [SlotLoad(slot, is_isolated=True, needs_own_process=needs_own_process) for slot in range(4)]
        assert Counter(place_slots(loads, candidates).values()) == {"b": expected_count, "c": expected_count}
    candidates[1].slot_loads.append(loads[0])
    assert place_slots([SlotLoad(5, is_isolated=True)], candidates[:2]) == {}
