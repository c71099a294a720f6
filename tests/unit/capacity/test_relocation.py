import random
from dataclasses import replace
from itertools import product

from hypothesis import assume, given
from hypothesis import strategies as st

from runctl.capacity.placement import Candidate, SlotLoad, copy_candidates, place_slots
from runctl.capacity.relocation import add_slots, list_displaced_slots, plan_relocations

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
    waiting_slots, moves = plan_relocations([added], processes)
    assert bool(waiting_slots) == any(
        is_placement_valid(loads, nodes, processes) for nodes in product(NODES, repeat=len(loads))
    )
    if waiting_slots:
        nodes = [moves.get(slot, node) for slot, node in enumerate(owners)]
        assert any(is_placement_valid(loads, [*nodes, node], processes) for node in NODES)


def test_fast_slot_displaces_as_many_slots_as_its_bandwidth_needs():
    processes = [
        build_process("a", 4, *(build_load(slot, rate=2) for slot in range(3)), bandwidth_bytes_per_s=8),
        build_process("b", 4, bandwidth_bytes_per_s=5),
    ]
    assert plan_relocations([build_load(3, rate=6)], processes) == ([3], {0: "b", 1: "b"})
    assert plan_relocations([build_load(3, rate=8)], processes) == ([], {})


def test_nothing_moves_to_the_evicted_server_and_no_fixed_or_isolated_slot_moves():
    processes = [build_process("a", 1, build_load(0)), build_process("b", 1)]
    assert plan_relocations([build_load(1, "a")], processes) == ([1], {0: "b"})
    assert plan_relocations([build_load(1, excluded_servers=("b",))], processes) == ([], {})
    assert plan_relocations([build_load(1, "a")], processes, fixed_slots=[0]) == ([], {})
    processes[0].slot_loads = [build_load(0, is_isolated=True)]
    assert plan_relocations([build_load(1, "a")], processes) == ([], {})


def test_failed_search_for_a_faster_slot_does_not_prevent_a_chain_of_moves():
    processes = [
        build_process("a", 2, build_load(0, rate=10), build_load(1, "ab")),
        build_process("b", 1, build_load(2), bandwidth_bytes_per_s=2),
        build_process("c", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(3, "a")], processes) == ([3], {2: "c", 1: "b"})


def test_room_is_available_again_after_the_rollback_of_tentative_moves():
    processes = [
        build_process("a", 4, build_load(0, "ac", rate=2), build_load(1, "ac", rate=2), bandwidth_bytes_per_s=4),
        build_process("b", 1, build_load(2, "bc", rate=2)),
        build_process("c", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(3, "ab", rate=4)], processes) == ([3], {2: "c"})


def test_process_that_could_not_be_vacated_accepts_a_slower_slot():
    processes = [
        build_process("a", 2, build_load(0, rate=10), build_load(1, rate=2)),
        build_process("b", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(2, "a")], processes) == ([2], {1: "b"})


def test_process_with_too_little_total_bandwidth_is_not_vacated():
    processes = [
        build_process("a", 1, build_load(0, "ab"), bandwidth_bytes_per_s=2),
        build_process("b", 2, build_load(1, "bc"), build_load(2, "b"), bandwidth_bytes_per_s=11),
        build_process("c", 1, bandwidth_bytes_per_s=2),
    ]
    assert plan_relocations([build_load(3, rate=10)], processes) == ([3], {1: "c"})


def test_fast_slot_is_exchanged_with_a_slow_one_to_free_bandwidth():
    processes = [
        build_process("a", 3, build_load(0, rate=10), bandwidth_bytes_per_s=10),
        build_process("b", 1, build_load(1)),
    ]
    assert plan_relocations([build_load(2), build_load(3), build_load(4)], processes) == ([2, 3], {0: "b", 1: "a"})
    assert plan_relocations([build_load(2)], processes, fixed_slots=[0]) == ([], {})
    assert plan_relocations([build_load(2)], processes, fixed_slots=[1]) == ([], {})
    for server in "ab":
        assert plan_relocations([build_load(2, excluded_servers=(server,))], processes) == ([], {})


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
        waiting_slots, moves = plan_relocations([load], processes)
        if waiting_slots:
            relocated = {process.node: replace(process, slot_loads=[]) for process in processes}
            for process in processes:
                for other in process.slot_loads:
                    target = relocated[moves.get(other.slot, process.node)]
                    assert target.can_accept(other)
                    target.slot_loads.append(other)
            assert place_slots([load], list(relocated.values()))


def test_equally_fast_slot_is_exchanged_with_a_slow_one_to_free_bandwidth():
    processes = [
        build_process("a", 2, build_load(0, rate=3), bandwidth_bytes_per_s=4),
        build_process("b", 1, build_load(1), bandwidth_bytes_per_s=3),
    ]
    assert plan_relocations([build_load(2, rate=3)], processes) == ([2], {1: "a"})
    assert settle_slots([build_load(2, rate=3)], processes) == []


def settle_slots(loads, processes):
    """Place `loads` in rounds, as the controller does, and return those that are left."""
    by_node = {process.node: process for process in processes}
    while True:
        for slot, node in place_slots(loads, processes).items():
            by_node[node].slot_loads += [load for load in loads if load.slot == slot]
            loads = [load for load in loads if load.slot != slot]
        relocation = plan_relocations(loads, processes)
        assert bool(relocation.moves) == bool(relocation.waiting_slots)
        if not relocation.moves:
            return loads
        owned = [(load, process.node) for process in processes for load in process.slot_loads]
        for process in processes:
            process.slot_loads = []
        for load, node in owned:
            target = by_node[relocation.moves.get(load.slot, node)]
            assert target.can_accept(load)
            target.slot_loads.append(load)


def test_controller_places_every_slot_from_any_state_if_the_check_of_apply_has():
    accepted_count = 0
    for generator in map(random.Random, range(3000)):
        processes = [
            build_process(node, generator.randint(1, 4), bandwidth_bytes_per_s=generator.randint(4, 12))
            for node in NODES
        ]
        cablings = [None, None, generator.sample(NODES, 2)]
        loads = [build_load(slot, generator.choice(cablings), generator.randint(1, 6)) for slot in range(8)]
        if not add_slots(loads, copy_candidates(processes)):
            accepted_count += 1
            unplaced = []
            for load in loads:
                owners = [process for process in processes if process.can_accept(load)]
                (generator.choice(owners).slot_loads if owners else unplaced).append(load)
            assert settle_slots(unplaced, processes) == []
    assert accepted_count > 500


def test_complete_placement_moves_only_the_slots_that_are_in_the_way():
    processes = [
        build_process("a", 2, build_load(0, rate=3), bandwidth_bytes_per_s=4),
        build_process("b", 1, build_load(1), bandwidth_bytes_per_s=3),
        *(build_process(f"c{slot}", 1, build_load(slot, rate=2), bandwidth_bytes_per_s=2) for slot in range(3, 40)),
    ]
    assert plan_relocations([build_load(2, rate=3)], processes) == ([2], {1: "a"})
    assert settle_slots([build_load(2, rate=3)], processes) == []


def test_another_slot_leaves_an_overfull_process_in_place_of_one_that_is_cabled_to_it():
    processes = [build_process("a", 1, build_load(0), build_load(1, "a")), build_process("b", 1)]
    evicted = build_load(1, "a", excluded_servers=("a",))
    assert plan_relocations([evicted], processes, fixed_slots=[1]) == ([1], {0: "b"})


def test_moved_slot_takes_the_room_of_an_excluded_one():
    excluded = build_load(1, is_excluded=True)
    processes = [build_process("a", 1, build_load(0)), build_process("b", 1, excluded)]
    assert plan_relocations([build_load(2, "a")], processes) == ([2], {0: "b"})
    assert list_displaced_slots(processes) == []
    assert list_displaced_slots([build_process("b", 1, excluded, build_load(0))]) == [1]


def build_exhausted_cell(seed):
    """Return the slots of many distinct rates that do not fit 200 processes, and those processes."""
    generator = random.Random(seed)
    processes = [build_process(f"p{index}", 5, bandwidth_bytes_per_s=2000) for index in range(200)]
    unplaced = []
    for slot in range(750):
        load = build_load(slot, rate=generator.randint(100, 1000))
        owners = [process for process in processes if process.can_accept(load)]
        (generator.choice(owners).slot_loads if owners else unplaced).append(load)
    return unplaced, processes


def test_work_of_a_search_that_fails_is_bounded(monkeypatch):
    unplaced, processes = build_exhausted_cell(seed=0)
    can_accept, calls = Candidate.can_accept, []
    monkeypatch.setattr(Candidate, "can_accept", lambda *arguments: calls.append(None) or can_accept(*arguments))
    plan_relocations(unplaced, processes)
    assert len(calls) < 200_000
