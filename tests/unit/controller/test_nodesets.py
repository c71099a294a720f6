from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.controller.cell.slots.nodesets import NodesetAllocator, NodesetSelector
from runctl.controller.servers.storage_nodes import LatencyClass, StorageNode
from runctl.model.identifiers import Address
from runctl.protocol.storage import Priority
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


def select_nodes(selector, writer_domain=""):
    return "".join(replica.node for replica in selector.select_nodeset(Counter(), writer_domain))


@pytest.mark.parametrize(
    ("names", "local_fields", "expected_nodes"),
    [
        ("abcdef", {}, "abcdf"),
        ("abcdef", {"rack": "c"}, "abdef"),
        ("abcdef", {"is_draining": True}, "abcde"),
        ("abcdef", ON_RESERVE, "abcde"),
        ("abf", {"rack": "b"}, "ab"),
    ],
)
def test_node_of_the_writers_server_is_a_spare_unless_that_weakens_the_nodeset(names, local_fields, expected_nodes):
    nodeset = build_selector(names, f={"server": "writer"} | local_fields).select_nodeset(Counter(), "", "writer")
    assert "".join(replica.node for replica in nodeset) == expected_nodes


def test_nodeset_spans_racks_and_rows_and_prefers_none_of_the_writer():
    assert select_nodes(build_selector("abcd", b={"rack": "a"})) == "acd"
    assert select_nodes(build_selector("abcdefg", a={"row": "north"}, b={"row": "north"})) == "acdef"
    assert select_nodes(build_selector("abc"), "a") == "bca"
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


@given(st.fixed_dictionaries(dict.fromkeys("abcdef", NODE_FIELDS)), st.text("abcdef"), st.sampled_from("vwxyz"))
def test_selected_nodeset_is_never_replaced_while_the_nodes_are_unchanged(fields, loads, writer_domain):
    selector = build_selector(fields, **fields)
    nodeset = selector.select_nodeset(Counter(loads), writer_domain)
    assert len(selector.list_working_nodes(nodeset)) == len(set(nodeset)) == len(nodeset)
    assert not selector.can_improve(nodeset)


def allocate_nodeset(allocator, writer, rate=1):
    allocator.remove_slot(writer)
    nodeset = allocator.select_nodeset(writer, "")
    allocator.set_slot(writer, writer, nodeset, rate)
    return nodeset


def test_writers_are_balanced_after_every_node_has_reached_its_dump_reserve():
    names, nodesets = "abcdefgh", {}
    allocator = NodesetAllocator(build_selector(names))
    for full_count in range(len(names) + 1):
        allocator.set_selector(build_selector(names, **dict.fromkeys(names[:full_count], ON_RESERVE)))
        for writer in names:
            if writer not in nodesets or allocator.selector.can_improve(nodesets[writer]):
                nodesets[writer] = allocate_nodeset(allocator, writer)
        if full_count in (0, len(names)):
            counts = Counter(replica.node for nodeset in nodesets.values() for replica in nodeset[:2])
            assert counts == dict.fromkeys(names, 2)


def test_nodes_of_a_busy_writer_get_no_other_until_the_rates_are_even():
    allocator, rates = NodesetAllocator(build_selector("abcd")), Counter()
    for writer, bytes_per_s in enumerate([10e6] + [1e6] * 10):
        for replica in allocate_nodeset(allocator, str(writer), bytes_per_s)[:2]:
            rates[replica.node] += bytes_per_s
    assert max(rates.values()) <= 11e6
