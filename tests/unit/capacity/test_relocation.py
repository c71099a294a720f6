from itertools import product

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
