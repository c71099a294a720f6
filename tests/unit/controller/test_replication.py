"""The decisions of repair. A node's name is its row, its rack and its index, for example "a1x"."""

from hypothesis import given
from hypothesis import strategies as st

from runctl.controller.segments.replication import Copy, Replication
from runctl.model.identifiers import Address
from runctl.model.segments import Replica, Segment
from runctl.protocol.leases import StorageNode
from runctl.protocol.storage import Priority
from tests.support.storage_node import SEGMENT_ID

REQUIRED = [(0, 10)]


def build_node(name, boot_id=1, **fields):
    return StorageNode(name, Address(name, 1), name[:2], name[0], boot_id, **fields)


def build_copy(name, missing, **fields):
    return Copy(Replica(name, 1), build_node(name, **fields), missing)


def build_silent_copy(name):
    return Copy(Replica(name, 1), None, None)


def build_replication(*copies, separates_rows=True):
    segment = Segment(SEGMENT_ID, tuple(copy.replica for copy in copies), 0, 10)
    return Replication(segment, REQUIRED, list(copies), 2, separates_rows)


def test_new_copy_goes_to_a_writable_node_in_another_row():
    replication = build_replication(build_copy("a1x", []), build_silent_copy("b1x"))
    unsuitable = [
        build_node("a1y"),
        build_node("a2x"),
        build_node("b1x", boot_id=None),
        build_node("b2x", is_draining=True),
        build_node("b3x", min_priority=Priority.DUMP),
        build_node("b4x", is_declared_lost=True),
    ]
    assert replication.is_copy_missing
    assert replication.choose_new_node(unsuitable, 0) is None
    assert replication.choose_new_node([*unsuitable, build_node("b1y")], 0).name == "b1y"
    assert build_replication(*replication.copies, separates_rows=False).choose_new_node(unsuitable, 0).name == "a2x"


def test_restarted_node_does_not_count_until_it_has_answered():
    assert not build_replication(build_copy("a1x", []), build_copy("b1x", None)).is_copy_missing
    assert build_replication(build_copy("a1x", []), build_copy("b1x", None, boot_id=2)).is_copy_missing
    assert build_replication(build_copy("a1x", []), build_copy("b1x", [], boot_id=2)).is_settled


def test_partial_copy_is_no_replica_until_it_is_verified_to_be_complete():
    segment = Segment(SEGMENT_ID, (Replica("a1x", 1), Replica("b1x", 1)), 0, 10, partial_nodes=("c1x",))
    listed_copies = [build_copy("a1x", []), build_silent_copy("b1x")]
    for missing in (None, [(6, 10)]):
        replication = Replication(segment, REQUIRED, [*listed_copies, build_copy("c1x", missing)], 2)
        assert replication.is_copy_missing
        assert replication.build_record() == segment
    record = Replication(segment, REQUIRED, [*listed_copies, build_copy("c1x", [])], 2).build_record()
    assert (record.list_nodes(), record.partial_nodes) == (["a1x", "c1x"], ())


def test_damaged_copy_is_repaired_in_place_unless_its_disk_is_full():
    spare_nodes = [build_node("c1x")]
    damaged = build_replication(build_copy("a1x", []), build_copy("b1x", [(2, 4)]))
    assert [node.name for node in damaged.list_incomplete_nodes()] == ["b1x"]
    assert damaged.choose_new_node(spare_nodes, 0) is None
    full = build_replication(build_copy("a1x", []), build_copy("b1x", [(2, 4)], min_priority=Priority.DUMP))
    assert (full.list_incomplete_nodes(), full.choose_new_node(spare_nodes, 0)) == ([], spare_nodes[0])


def test_ticks_are_lost_only_when_declared_and_no_node_can_have_them():
    both_silent = build_replication(build_silent_copy("a1x"), build_silent_copy("b1x"))
    assert both_silent.find_lost_ranges(["a1x"]) == []
    assert both_silent.find_lost_ranges(["a1x", "b1x"]) == REQUIRED
    rolled_back = build_replication(build_silent_copy("a1x"), build_copy("b1x", [(6, 10)]))
    assert rolled_back.find_lost_ranges(["a1x"]) == [(6, 10)]
    assert build_replication(build_silent_copy("a1x"), build_copy("b1x", None)).find_lost_ranges(["a1x"]) == []
    assert build_replication(build_copy("a1x", REQUIRED), build_copy("b1x", REQUIRED)).find_lost_ranges(["c1x"]) == []


names = st.sampled_from(["a1x", "a1y", "a2x", "b1x", "c1x"])
missing_ranges = st.sampled_from([None, [], [], [(2, 4)], REQUIRED])
copies = st.builds(build_silent_copy, names) | st.builds(
    build_copy, names, missing_ranges, boot_id=st.sampled_from([None, 1, 2]), is_draining=st.booleans()
)


@given(st.lists(copies, min_size=1, unique_by=lambda copy: copy.replica.node))
def test_replica_is_dropped_only_for_enough_verified_copies_in_distinct_rows(copies):
    replicas = build_replication(*copies).build_record().replicas
    kept = [copy for copy in copies if copy.replica in replicas]
    if len(kept) < len(copies):
        assert all(copy.missing == [] and copy.node.boot_id and not copy.node.is_draining for copy in kept)
        assert len({copy.node.row for copy in kept}) == 2
