from collections import Counter
from dataclasses import replace
from unittest.mock import patch

from hypothesis import given
from hypothesis import strategies as st

from runctl.capacity.placement import Candidate, SlotLoad
from runctl.controller.cell.slots.standbys import CapacityLedger, SlotNodes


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
