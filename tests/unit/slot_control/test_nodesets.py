from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.capacity.placement import Candidate, SlotLoad
from runctl.model.identifiers import Address
from runctl.model.leases import Lease, Writer, WriterRole
from runctl.protocol.storage import Priority
from runctl.reconciliation.servers.storage_nodes import LatencyClass, StorageNode
from runctl.slot_control.placement.nodeset_allocator import NodesetAllocator
from runctl.slot_control.placement.nodesets import NodesetSelector
from runctl.slot_control.placement.standbys import CapacityLedger, SlotNodes
from tests.support.leases import build_replicas

ON_RESERVE = {"min_priority": Priority.DUMP}
SILENT = {"boot_id": None, "silent_boot_id": 1}


def build_selector(names, **fields):
    """Each node is its own rack, unless its entry in `fields` names another."""
    nodes = [
        StorageNode(name, Address(name, 1), **{"rack": name, "row": None, "boot_id": 1} | fields.get(name, {}))
        for name in names
    ]
    return NodesetSelector(nodes, 2)


def format_nodes(nodeset):
    return "".join(replica.node for replica in nodeset)


def select_nodes(selector):
    return format_nodes(selector.select_nodeset(Counter()))


def build_allocator(selector, rates, servers=None):
    """Each process of `rates` owns one slot with that rate, and is its own server unless `servers` names another."""
    ledger = CapacityLedger(Candidate(node, (servers or {}).get(node, node), node, 1) for node in rates)
    for slot, (node, rate) in enumerate(rates.items()):
        ledger.set_slot(SlotLoad(slot, rate), SlotNodes(node))
    return NodesetAllocator(selector, ledger)


def sum_disk_rates(allocator, rates):
    disk_rates = Counter()
    for node, rate in rates.items():
        disk_rates.update({replica.node: rate for replica in allocator.get_nodeset(node)[:2]})
    return disk_rates


@pytest.mark.parametrize(
    ("names", "local_fields", "expected_nodes"),
    [
        ("abcdef", {}, "fabcd"),
        ("abcdef", {"rack": "c"}, "fabde"),
        ("abcdef", {"is_draining": True}, "abcde"),
        ("abcdef", {"latency_class": LatencyClass.STALLING}, "abcde"),
        ("abcdef", {"min_priority": Priority.ESSENTIAL}, "abcde"),
        # It takes dumps, and five other nodes take runs.
        ("abcdef", ON_RESERVE, "fabcde"),
        ("abf", {"rack": "b"}, "fa"),
    ],
)
def test_node_of_the_writers_server_is_first_unless_that_weakens_the_nodeset(names, local_fields, expected_nodes):
    allocator = build_allocator(build_selector(names, f={"server": "writer"} | local_fields), {"writer": 1})
    assert format_nodes(allocator.get_nodeset("writer")) == expected_nodes


def test_nodeset_spans_racks_and_rows():
    assert select_nodes(build_selector("abcd", b={"rack": "a"})) == "acd"
    assert select_nodes(build_selector("abcdefg", a={"row": "north"}, b={"row": "north"})) == "acdef"
    assert [select_nodes(build_selector(names)) for names in ("ab", "a")] == ["ab", ""]


@pytest.mark.parametrize(
    "fields",
    [
        {"boot_id": None},
        {"boot_id": 2},
        {"is_draining": True},
        {"is_declared_lost": True},
        ON_RESERVE,
    ],
)
def test_impaired_node_is_replaced(fields):
    assert not build_selector("abcdef").can_improve(build_replicas("abcde"))
    assert build_selector("abcdef", a=fields).can_improve(build_replicas("abcde"))


def test_dead_node_without_a_replacement_is_dropped_only_if_a_spare_remains():
    assert build_selector("abcd", a={"boot_id": None}).can_improve(build_replicas("abcd"))
    assert not build_selector("abc", a={"boot_id": None}).can_improve(build_replicas("abc"))


def test_short_silence_replaces_a_nodeset_only_if_no_copyset_works():
    assert not build_selector("abcdef", **dict.fromkeys("abc", SILENT)).can_improve(build_replicas("abcde"))
    assert build_selector("abcdef", **dict.fromkeys("abcd", SILENT)).can_improve(build_replicas("abcde"))


NODE_FIELDS = st.fixed_dictionaries(
    {"rack": st.sampled_from("vwxyz")},
    optional={
        "boot_id": st.none(),
        "min_priority": st.sampled_from(Priority),
        "is_draining": st.booleans(),
        "has_room_for_dump": st.booleans(),
        "latency_class": st.sampled_from(LatencyClass),
    },
)


@given(st.fixed_dictionaries(dict.fromkeys("abcdef", NODE_FIELDS)), st.lists(st.integers(1, 9), min_size=1, max_size=6))
def test_selected_nodeset_is_never_replaced_while_the_nodes_are_unchanged(fields, rates):
    selector = build_selector(fields, **{name: fields[name] | {"server": name} for name in fields})
    rates = dict(zip("abcdef", rates, strict=False))
    allocator = build_allocator(selector, rates)
    nodesets = list(map(allocator.get_nodeset, rates))
    for nodeset in nodesets:
        assert len(selector.list_working_nodes(nodeset)) == len(set(nodeset)) == len(nodeset)
        assert not selector.can_improve(nodeset)
    allocator.set_selector(selector)
    assert list(map(allocator.get_nodeset, rates)) == nodesets


def test_writers_are_balanced_after_every_node_has_reached_its_dump_reserve():
    names = "abcdefgh"
    rates = dict.fromkeys(names, 1)
    allocator = build_allocator(build_selector(names), rates)
    for full_count in range(len(names) + 1):
        allocator.set_selector(build_selector(names, **dict.fromkeys(names[:full_count], ON_RESERVE)))
        disk_rates = sum_disk_rates(allocator, rates)
        if full_count in (0, len(names)):
            assert disk_rates == dict.fromkeys(names, 2)


@pytest.mark.parametrize("has_local_disks", [False, True])
def test_nodes_of_a_busy_writer_get_no_other_until_the_rates_are_even(has_local_disks):
    rates = dict(zip("abcdefghijk", [1e6] * 3 + [10e6] + [1e6] * 7, strict=True))
    selector = build_selector("abcd", **{name: {"server": name} for name in "abcd" if has_local_disks})
    assert max(sum_disk_rates(build_allocator(selector, rates), rates).values()) <= 11e6


def test_only_disk_of_a_server_with_many_processes_gets_no_more_than_the_mean_load():
    rates = dict.fromkeys("stuvwxyz", 1)
    selector = build_selector("abcdefgh", a={"server": "server"})
    allocator = build_allocator(selector, rates, dict.fromkeys(rates, "server"))
    assert sum_disk_rates(allocator, rates) == dict.fromkeys("abcdefgh", 2)


def test_process_keeps_the_nodeset_of_its_owner_lease_until_its_local_disk_returns():
    allocator = build_allocator(build_selector("abcdef", f={"server": "writer", "boot_id": None}), {"writer": 1})
    for slot, (role, names) in enumerate([(WriterRole.STANDBY, "abcde"), (WriterRole.OWNER, "edcba")]):
        allocator.set_leases(slot, [Lease(1, role, Writer("writer", 1), build_replicas(names), 2)])
    assert format_nodes(allocator.get_nodeset("writer")) == "edcba"
    assert allocator.set_selector(build_selector("abcdef", f={"server": "writer"})) == {0: False, 1: False}
    assert allocator.get_nodeset("writer")[0].node == "f"


def test_standbys_of_failed_fast_owners_get_disks_of_their_own():
    ledger = CapacityLedger(Candidate(node, node, node, 2) for node in "stuvwxyz")
    for slot, node in enumerate("stuvwx"):
        ledger.set_slot(SlotLoad(slot, 1), SlotNodes(node))
    for slot, nodes in enumerate(["ys", "zv"], start=6):
        ledger.set_slot(SlotLoad(slot, 100), SlotNodes(*nodes))
        ledger.set_availability(nodes[0], False)
    allocator = NodesetAllocator(build_selector("abcdef"), ledger)
    assert set(allocator.get_nodeset("s")[:2]).isdisjoint(allocator.get_nodeset("v")[:2])
