from collections import Counter
from dataclasses import replace
from itertools import combinations
from unittest.mock import patch

from hypothesis import given
from hypothesis import strategies as st

from runctl.capacity.placement import Candidate, SlotLoad
from runctl.slot_control.placement.auxiliaries import AuxiliarySelector
from runctl.slot_control.placement.standbys import CapacityLedger, SlotNodes


def build_candidate(name, slots=(), slot_capacity=4, **options):
    """The first letter of `name` is the rack."""
    return Candidate(name, name, name[0], slot_capacity, slot_loads=[SlotLoad(slot, 1) for slot in slots], **options)


def place_standbys(owners, candidates):
    """Return the ledger, and the standby of each slot of `owners`."""
    ledger, standbys = CapacityLedger(replace(candidate, slot_loads=[]) for candidate in candidates), {}
    for candidate in candidates:
        for load in candidate.slot_loads:
            ledger.set_slot(load, SlotNodes(candidate.node))
    for owner in owners:
        for load in owner.slot_loads:
            standbys[load.slot] = ledger.select_standby(load, owner.node)
            ledger.set_slot(load, SlotNodes(owner.node, standbys[load.slot]))
    return ledger, standbys


def reserve_standbys(owner, *others):
    ledger, standbys = place_standbys([owner], [owner, *others])
    return {slot: node for slot, node in standbys.items() if ledger.is_reserved(slot)}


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
    assert place_standbys([owner], [owner, *others])[1] == {0: "b"}
    assert place_standbys([owner], [owner])[1] == {0: None}


def test_spare_capacity_counts_bandwidth():
    for bandwidth in (2, 1):
        standby = build_candidate("b", bandwidth_bytes_per_s=bandwidth)
        assert len(reserve_standbys(build_candidate("a", [0, 1]), standby)) == bandwidth


def test_standbys_of_each_rack_are_spread_over_all_others_with_distinct_processes_per_owner():
    names = [f"{rack}{index}" for rack in "abcd" for index in range(3)]
    candidates = [build_candidate(name, range(4 * index, 4 * index + 4), 16) for index, name in enumerate(names)]
    _, standbys = place_standbys(candidates, candidates)
    rack_pairs = Counter((names[slot // 4][0], node[0]) for slot, node in standbys.items())
    assert rack_pairs == {(owner, standby): 4 for owner in "abcd" for standby in "abcd" if owner != standby}
    assert len({(slot // 4, node) for slot, node in standbys.items()}) == len(standbys)


def test_standby_whose_first_copyset_avoids_the_owners_rack_is_preferred():
    ledger = CapacityLedger(map(build_candidate, ["a", "b1", "b2", "b3"]))
    ledger.set_slot(SlotLoad(0), SlotNodes("a"))
    copyset_racks = {"b1": "ba", "b2": "bc", "b3": "ac"}
    assert ledger.select_standby(SlotLoad(0), "a", None, copyset_racks.__getitem__) == "b2"


def test_fast_slots_of_one_rack_get_distinct_standby_processes():
    rates = [100, 1, 1, 100]
    owners = [Candidate(f"a{slot}", "a", "a", 1, slot_loads=[SlotLoad(slot, rate)]) for slot, rate in enumerate(rates)]
    _, standbys = place_standbys(owners, [*owners, build_candidate("b1", [4, 5, 6], 9), build_candidate("b2", [], 9)])
    assert standbys[0] != standbys[3]


def test_standbys_are_spread_by_rate():
    owner = Candidate("a", "a", "a", 4, slot_loads=[SlotLoad(slot, rate) for slot, rate in enumerate([30, 10, 10, 10])])
    assert reserve_standbys(owner, build_candidate("b"), build_candidate("c")) == {0: "b", 1: "c", 2: "c", 3: "c"}


@given(st.lists(st.tuples(st.sampled_from("abc"), st.integers(0, 4), st.integers(4, 6), st.integers(4, 6)), max_size=7))
def test_reserved_standbys_fit_after_the_loss_of_any_rack(processes):
    candidates = [
        build_candidate(
            f"{rack}{index}", range(4 * index, 4 * index + count), capacity, bandwidth_bytes_per_s=bandwidth
        )
        for index, (rack, count, capacity, bandwidth) in enumerate(processes)
    ]
    ledger, standbys = place_standbys(candidates, candidates)
    started = [(candidates[slot // 4].rack, node) for slot, node in standbys.items() if ledger.is_reserved(slot)]
    for candidate in candidates:
        free_count = min(candidate.slot_capacity, candidate.bandwidth_bytes_per_s) - len(candidate.slot_loads)
        for rack in "abc":
            assert started.count((rack, candidate.node)) <= (0 if rack == candidate.rack else free_count)


def place_writers(candidates):
    """Return the ledger, and the three writers of each slot."""
    ledger, standbys = place_standbys(candidates, candidates)
    selector, writers = AuxiliarySelector(ledger), {}
    for owner in candidates:
        for load in owner.slot_loads:
            nodes = SlotNodes(owner.node, standbys[load.slot])
            writers[load.slot] = nodes._replace(auxiliary=selector.select_dormant_writer(load, nodes))
            ledger.set_slot(load, writers[load.slot])
    return ledger, writers


def count_overfull_processes(candidates, writers, lost_racks):
    survivors = ([node for node in nodes if node and node[0] not in lost_racks] for nodes in writers.values())
    slot_counts = Counter(nodes[0] if nodes else None for nodes in survivors)
    return slot_counts[None] + sum(slot_counts[process.node] > process.slot_capacity for process in candidates)


@given(st.lists(st.tuples(st.sampled_from("abcde"), st.integers(0, 4), st.integers(4, 9)), max_size=9))
def test_no_slot_is_exposed_exactly_if_the_writers_have_room_after_the_loss_of_any_two_racks(processes):
    candidates = [
        build_candidate(f"{rack}{index}", range(4 * index, 4 * index + count), capacity)
        for index, (rack, count, capacity) in enumerate(processes)
    ]
    ledger, writers = place_writers(candidates)
    overfull_counts = [count_overfull_processes(candidates, writers, racks) for racks in combinations("abcde", 2)]
    has_standbys_reserved = all(map(ledger.is_reserved, writers))
    assert (has_standbys_reserved and not ledger.list_exposed_slots()) == (not any(overfull_counts))


def test_cluster_of_the_size_of_lab_has_room_for_any_two_racks_with_few_auxiliary_peers():
    names = [f"{rack}{index}" for rack in "abcdefghi" for index in range(12)] + ["j0", "j1"]
    candidates = [build_candidate(name, range(index, 600, len(names)), 8) for index, name in enumerate(names)]
    _, writers = place_writers(candidates)
    assert not any(count_overfull_processes(candidates, writers, racks) for racks in combinations("abcdefghij", 2))
    assert len({(nodes.owner, nodes.auxiliary) for nodes in writers.values()}) < len(writers) / 2


def test_nearly_full_cluster_needs_few_reservation_checks_per_slot():
    candidates = [
        Candidate(f"{index}", f"{index}", f"rack{index // 12}", 8, row=f"row{index // 96}") for index in range(864)
    ]
    for slot in range(6200):
        candidates[slot % len(candidates)].slot_loads.append(SlotLoad(slot))
    assess_standby = CapacityLedger._assess_standby
    with patch.object(CapacityLedger, "_assess_standby", autospec=True, side_effect=assess_standby) as check:
        ledger, standbys = place_standbys(candidates, candidates)
    assert sum(map(ledger.is_reserved, standbys)) == 6200
    assert check.call_count < 8 * 6200
