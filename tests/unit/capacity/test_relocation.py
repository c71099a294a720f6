from dataclasses import replace
from itertools import product

import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

from runctl.capacity.placement import Candidate, SlotLoad, place_slots
from runctl.capacity.relocation import plan_relocations

NODES = "abcd"


def build_load(slot, cabled_servers=None, rate=1, **options):
    return SlotLoad(slot, rate, cabled_servers=cabled_servers and frozenset(cabled_servers), **options)


def build_process(node, slot_capacity, *loads, **options):
    return Candidate(node, node, node, slot_capacity, slot_loads=list(loads), **options)


def is_placement_valid(loads, nodes, processes):
    return all(load.allows_server(node) for load, node in zip(loads, nodes, strict=True)) and all(
        nodes.count(process.node) <= process.slot_capacity for process in processes
    )


cablings = st.sets(st.sampled_from(NODES), min_size=1, max_size=2)


@given(st.lists(st.tuples(st.sampled_from(NODES), cablings), min_size=1, max_size=5), st.sampled_from(NODES), st.data())
def test_room_is_found_whenever_some_placement_fits_all_slots(entries, spare_node, data):
    loads = [build_load(slot, {node, *cabling}) for slot, (node, cabling) in enumerate(entries)]
    owners = [node for node, _ in entries]
    processes = [
        build_process(
            node, owners.count(node) + (node == spare_node), *(load for load in loads if owners[load.slot] == node)
        )
        for node in NODES
    ]
    added = build_load(len(loads), data.draw(cablings))
    assume(not place_slots([added], processes))
    loads.append(added)
    plans = plan_relocations([added], processes)
    assert bool(plans) == any(
        is_placement_valid(loads, nodes, processes) for nodes in product(NODES, repeat=len(loads))
    )
    if plans:
        nodes = [plans[added.slot].get(slot, node) for slot, node in enumerate(owners)]
        assert any(is_placement_valid(loads, [*nodes, node], processes) for node in NODES)


def test_fast_slot_displaces_as_many_slots_as_its_bandwidth_needs():
    processes = [
        build_process("a", 4, *(build_load(slot, rate=2) for slot in range(3)), bandwidth_bytes_per_s=8),
        build_process("b", 4, bandwidth_bytes_per_s=5),
    ]
    assert plan_relocations([build_load(3, rate=6)], processes) == {3: {0: "b", 1: "b"}}
    assert plan_relocations([build_load(3, rate=8)], processes) == {}


def test_nothing_moves_to_the_evicted_server_and_no_fixed_or_isolated_slot_moves():
    processes = [build_process("a", 1, build_load(0)), build_process("b", 1)]
    assert plan_relocations([build_load(1, "a")], processes) == {1: {0: "b"}}
    assert plan_relocations([build_load(1, excluded_servers=("b",))], processes) == {}
    assert plan_relocations([build_load(1, "a")], processes, fixed_slots=[0]) == {}
    processes[0].slot_loads = [build_load(0, is_isolated=True)]
    assert plan_relocations([build_load(1, "a")], processes) == {}


def test_failed_search_for_a_faster_slot_does_not_prevent_a_chain_of_moves():
    processes = [
        build_process("a", 2, build_load(0, rate=10), build_load(1, "ab")),
        build_process("b", 1, build_load(2), bandwidth_bytes_per_s=2),
        build_process("c", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(3, "a")], processes) == {3: {2: "c", 1: "b"}}


def test_room_is_available_again_after_the_rollback_of_tentative_moves():
    processes = [
        build_process("a", 4, build_load(0, "ac", rate=2), build_load(1, "ac", rate=2), bandwidth_bytes_per_s=4),
        build_process("b", 1, build_load(2, "bc", rate=2)),
        build_process("c", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(3, "ab", rate=4)], processes) == {3: {2: "c"}}


def test_process_that_could_not_be_vacated_accepts_a_slower_slot():
    processes = [
        build_process("a", 2, build_load(0, rate=10), build_load(1, rate=2)),
        build_process("b", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(2, "a")], processes) == {2: {1: "b"}}


def test_process_with_too_little_total_bandwidth_is_not_vacated():
    processes = [
        build_process("a", 1, build_load(0, "ab"), bandwidth_bytes_per_s=2),
        build_process("b", 2, build_load(1, "bc"), build_load(2, "b"), bandwidth_bytes_per_s=11),
        build_process("c", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(3, rate=10)], processes) == {3: {1: "c"}}


def test_fast_slot_is_exchanged_with_a_slow_one_to_free_bandwidth():
    processes = [
        build_process("a", 3, build_load(0, rate=10), bandwidth_bytes_per_s=10),
        build_process("b", 1, build_load(1)),
    ]
    assert plan_relocations([build_load(2), build_load(3), build_load(4)], processes) == {2: {0: "b", 1: "a"}, 3: {}}
    assert plan_relocations([build_load(2)], processes, fixed_slots=[0]) == {}
    assert plan_relocations([build_load(2)], processes, fixed_slots=[1]) == {}
    for server in "ab":
        assert plan_relocations([build_load(2, excluded_servers=(server,))], processes) == {}


@given(st.data())
def test_relocations_respect_cabling_and_all_capacity_limits(data):
    processes = [
        build_process(node, data.draw(st.integers(1, 3)), bandwidth_bytes_per_s=data.draw(st.integers(2, 12)))
        for node in NODES
    ]
    unplaced = []
    for slot in range(8):
        load = build_load(slot, data.draw(st.none() | cablings), data.draw(st.integers(1, 6)))
        owners = [process for process in processes if process.can_accept(load)]
        (data.draw(st.sampled_from(owners)).slot_loads if owners else unplaced).append(load)
    for load in unplaced:
        for moves in plan_relocations([load], processes).values():
            relocated = {process.node: replace(process, slot_loads=[]) for process in processes}
            for process in processes:
                for other in process.slot_loads:
                    target = relocated[moves.get(other.slot, process.node)]
                    assert target.can_accept(other)
                    target.slot_loads.append(other)
            assert place_slots([load], list(relocated.values()))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a faster slot on a process with unused slot_capacity is exchanged"
)
def test_equally_fast_slot_is_exchanged_with_a_slow_one_to_free_bandwidth():
    processes = [
        build_process("a", 2, build_load(0, rate=3), bandwidth_bytes_per_s=4),
        build_process("b", 1, build_load(1), bandwidth_bytes_per_s=3),
    ]
    assert plan_relocations([build_load(2, rate=3)], processes) == {2: {0: "b", 1: "a"}}
