"""The decisions of repair. A node's name is its row, its rack and its index, for example "a1x"."""

from hypothesis import given
from hypothesis import strategies as st

from runctl.model.extents import Extent, StorageReplica
from runctl.model.identifiers import Address
from runctl.model.ticks import TickSet
from runctl.protocol.storage import Priority
from runctl.reconciliation.servers.storage_nodes import StorageNode
from runctl.slot_control.storage.replication import Copy, NodeAnswer, Replication, StorageSnapshot


def build_node(name, boot_id=1, **fields):
    return StorageNode(name, Address(name, 1), name[:2], name[0], boot_id, **fields)


def build_replica(name, boot_id=1):
    return StorageReplica(name, boot_id, name[:2])


def build_copy(name, is_held, **fields):
    return Copy(build_replica(name), build_node(name, **fields), is_held)


def build_silent_copy(name):
    return Copy(build_replica(name), None, None)


def build_replication(*copies, separates_rows=True):
    return Replication([Extent(0, 10, 1, tuple(copy.replica for copy in copies))], list(copies), 2, separates_rows)


def assess_extent(nodes, **answers):
    """The extent lists a1x and b1x. Each answer is the held and the missing ranges."""
    extent = Extent(0, 10, 1, (build_replica("a1x"), build_replica("b1x")))
    answers = {
        node.name: NodeAnswer(node.replica, *map(TickSet, answers[node.name])) for node in nodes if node.name in answers
    }
    return StorageSnapshot(nodes, 2).assess_extents([extent], answers)


def describe_extent(part):
    [extent] = part.extents
    return extent.start_tick, extent.end_tick, [replica.node for replica in part.select_replicas()]


def test_new_copy_goes_to_a_writable_node_in_another_row():
    replication = build_replication(build_copy("a1x", True), build_silent_copy("b1x"))
    unsuitable = [
        build_node("a1y"),
        build_node("a2x"),
        build_node("b1x", boot_id=None),
        build_node("b2x", is_draining=True),
        build_node("b3x", min_priority=Priority.DUMP),
        build_node("b4x", is_declared_lost=True),
    ]
    assert replication.is_copy_missing
    assert replication.list_targets(unsuitable) == []
    assert replication.list_targets([*unsuitable, build_node("b1y")]) == [build_node("b1y")]
    assert build_replication(*replication.copies, separates_rows=False).list_targets(unsuitable) == [build_node("a2x")]


def test_restarted_node_does_not_count_until_it_has_answered():
    complete, restarted = ([(0, 10)], []), [build_node("a1x"), build_node("b1x", 2)]
    assert not assess_extent([build_node("a1x"), build_node("b1x")], a1x=complete)[0].is_copy_missing
    assert assess_extent(restarted, a1x=complete)[0].is_copy_missing
    [part] = assess_extent(restarted, a1x=complete, b1x=complete)
    assert not part.is_copy_missing
    assert part.select_replicas() == (build_replica("a1x"), build_replica("b1x", 2))


def test_partial_copy_is_a_replica_only_for_the_ticks_that_it_holds():
    parts = assess_extent([build_node("a1x"), build_node("c1x")], a1x=([(0, 10)], []), c1x=([(0, 6)], []))
    assert list(map(describe_extent, parts)) == [(0, 6, ["a1x", "c1x"]), (6, 10, ["a1x", "b1x"])]
    assert [part.is_copy_missing for part in parts] == [False, True]


def test_two_incomplete_copies_complete_each_other():
    nodes = [build_node("a1x"), build_node("b1x")]
    parts = assess_extent(nodes, a1x=([(0, 6)], [(6, 10)]), b1x=([(4, 10)], [(0, 4)]))
    assert [part.list_targets(part.list_incomplete_nodes()) for part in parts] == [[nodes[1]], [], [nodes[0]]]
    assert not any(part.is_unreadable for part in parts)


def test_damaged_copy_is_repaired_in_place_unless_its_disk_is_full():
    damaged = build_replication(build_copy("a1x", True), build_copy("b1x", False))
    assert damaged.list_targets(damaged.list_incomplete_nodes()) == [build_node("b1x")]
    full = build_replication(build_copy("a1x", True), build_copy("b1x", False, min_priority=Priority.DUMP))
    assert full.list_targets(full.list_incomplete_nodes()) == []
    assert full.list_targets([build_node("c1x")]) == [build_node("c1x")]


def test_ticks_are_lost_only_when_declared_and_no_node_can_have_them():
    both_silent = build_replication(build_silent_copy("a1x"), build_silent_copy("b1x"))
    assert not both_silent.is_lost(["a1x"])
    assert both_silent.is_lost(["a1x", "b1x"])
    rolled_back = assess_extent([build_node("b1x")], b1x=([(0, 6)], [(6, 10)]))
    assert [describe_extent(part)[:2] for part in rolled_back if part.is_lost(["a1x"])] == [(6, 10)]
    assert not build_replication(build_silent_copy("a1x"), build_copy("b1x", None)).is_lost(["a1x"])
    assert not build_replication(build_copy("a1x", False), build_copy("b1x", False)).is_lost(["c1x"])


names = st.sampled_from(["a1x", "a1y", "a2x", "b1x", "c1x"])
copies = st.builds(build_silent_copy, names) | st.builds(
    build_copy,
    names,
    st.sampled_from([None, True, True, False]),
    boot_id=st.sampled_from([None, 1, 2]),
    is_draining=st.booleans(),
)


@given(st.lists(copies, min_size=1, unique_by=lambda copy: copy.replica.node))
def test_replica_is_dropped_only_for_enough_verified_copies_in_distinct_rows(copies):
    replicas = build_replication(*copies).select_replicas()
    kept = [copy for copy in copies if copy.replica in replicas]
    if len(kept) < len(copies):
        assert all(copy.is_held and copy.node.boot_id and not copy.node.is_draining for copy in kept)
        assert len({copy.node.row for copy in kept}) == 2
