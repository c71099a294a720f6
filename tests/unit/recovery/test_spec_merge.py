"""The spec that a recovery stores when two histories meet."""

import pytest
from msgspec.structs import replace

from runctl.config import load_config
from runctl.config.changes import describe_changes
from runctl.model.control import ControlRecord, PartitionState, ProcessTarget, RunSettings
from runctl.model.identifiers import NodeKind
from runctl.model.schedule import Exclusion
from runctl.model.spec import DiskSpec, PartitionSpec, SpecOrigin
from runctl.model.ticks import to_ticks
from runctl.recovery.run.spec_merge import add_data_nodes, list_dropped_nodes, merge_specs, order_specs
from runctl.runs import dumps, transitions
from runctl.runs.change import ControlChange
from runctl.runs.exclusions import NOT_IN_CONFIGURATION
from tests.support.api_server import CONFIG_TEXT

SPEC = replace(load_config(CONFIG_TEXT), generation=2, applied_time=200.0)
ADDED_SERVER = replace(
    SPEC.servers[1], name="s4", host="s4.invalid", roles=(NodeKind.STORAGE, NodeKind.ARCHIVER, NodeKind.ETCD)
)
PRESENT_TICK = to_ticks(1000)


def replace_server(spec, name, /, **fields):
    servers = (replace(server, **fields) if server.name == name else server for server in spec.servers)
    return replace(spec, servers=tuple(servers))


def build_open_dump():
    change = ControlChange(None, SPEC, PRESENT_TICK, "test")
    dumps.record_alert(change, dumps.build_alert(SPEC, "id", "source", PRESENT_TICK, PRESENT_TICK, False))
    return change.build_control()


def build_open_run():
    change, name = ControlChange(None, SPEC, PRESENT_TICK, "test"), SPEC.partitions[0].name
    change.update_partition(
        name, state=PartitionState.CONFIGURED, target=ProcessTarget(state=PartitionState.CONFIGURED)
    )
    transitions.start_run(change, name, RunSettings(), [])
    return change.build_control()


@pytest.mark.parametrize("origin", [SpecOrigin.RESTORED, SpecOrigin.MERGED])
def test_restored_spec_keeps_its_nodes_and_gains_only_the_data_nodes_of_a_later_generation(origin):
    returning = replace(SPEC, generation=5, applied_time=100.0, servers=(*SPEC.servers[:2], ADDED_SERVER), slots=())
    merged = order_specs(replace(SPEC, origin=origin), returning)
    assert (merged.generation, merged.origin, merged.slots) == (6, SpecOrigin.MERGED, SPEC.slots)
    assert merged.nodes_by_name.keys() == {*SPEC.nodes_by_name, "agent-s4", "storage-s4", "archiver-s4"}
    assert "s4" in merged.cells_by_server


@pytest.mark.parametrize(("host", "has_added_slot"), [("s1.invalid", True), ("moved.invalid", False)])
def test_slots_that_were_added_after_the_backup_return_unless_the_control_plane_would_move(host, has_added_slot):
    restored = replace(SPEC, origin=SpecOrigin.RESTORED, slots=SPEC.slots[:-1])
    returning = replace(SPEC, generation=5, applied_time=100.0, servers=SPEC.servers[:2])
    merged = order_specs(restored, replace_server(returning, "s1", host=host))
    assert (merged.generation, merged.applied_time, merged.servers) == (6, 200.0, SPEC.servers)
    assert (merged.slots == SPEC.slots) == has_added_slot


def test_merged_spec_is_a_change_for_an_equivalent_file():
    assert describe_changes(replace(SPEC, origin=SpecOrigin.RESTORED), SPEC) == []
    assert len(describe_changes(replace(SPEC, origin=SpecOrigin.MERGED), SPEC)) == 1


@pytest.mark.parametrize(
    ("own_fields", "other_fields"),
    [
        ({"roles": ()}, {}),
        ({}, {"disks": (DiskSpec("/a"), DiskSpec("/b"))}),
        ({"disks": (DiskSpec("/a"),)}, {}),
        ({"roles": ()}, {"disks": (DiskSpec("/a"),)}),
    ],
)
def test_server_keeps_the_disks_of_both_specs(own_fields, other_fields):
    own, other = (replace_server(SPEC, "s3", **fields) for fields in (own_fields, other_fields))
    merged = add_data_nodes(own, list_dropped_nodes(own, [other]))
    addresses = {name: node.address for spec in (own, other) for name, node in spec.nodes_by_name.items()}
    assert {name: node.address for name, node in merged.nodes_by_name.items()} == addresses


def test_renamed_server_is_not_added_at_the_same_address():
    renamed = replace_server(SPEC, "s3", name="other")
    assert add_data_nodes(SPEC, list_dropped_nodes(SPEC, [renamed])).servers == SPEC.servers


def test_newest_spec_keeps_a_node_that_holds_data():
    newest = replace(SPEC, generation=5, ring_depth_s=99, servers=SPEC.servers[:2])
    assert merge_specs(newest, [SPEC], ControlRecord(), []) is newest
    merged = merge_specs(newest, [SPEC], ControlRecord(), [SPEC.nodes_by_name["storage-s3"]])
    assert (merged.generation, merged.ring_depth_s, merged.servers) == (6, 99, SPEC.servers)


@pytest.mark.parametrize(
    ("build_control", "fields"),
    [
        (build_open_dump, {"slots": SPEC.slots[1:]}),
        (build_open_run, {"slots": (replace(SPEC.slots[0], module="m2"), *SPEC.slots[1:])}),
        (build_open_run, {"partitions": (PartitionSpec("other", ("m1", "m2")),)}),
    ],
)
def test_spec_that_would_drop_a_capturing_slot_gives_only_its_data_nodes(build_control, fields):
    newest = replace(SPEC, generation=5, applied_time=300.0, servers=(*SPEC.servers, ADDED_SERVER), **fields)
    merged = merge_specs(newest, [SPEC], build_control(), [])
    assert (merged.slots, merged.partitions) == (SPEC.slots, SPEC.partitions)
    assert (merged.generation, merged.applied_time, merged.origin) == (6, 300.0, SpecOrigin.MERGED)
    assert "storage-s4" in merged.nodes_by_name


def test_slot_that_was_removed_during_a_run_stays_removed():
    newest = replace(SPEC, generation=3, slots=SPEC.slots[1:])
    removal = Exclusion(slots=frozenset([0]), start_tick=PRESENT_TICK, reason=NOT_IN_CONFIGURATION)
    assert merge_specs(newest, [SPEC], replace(build_open_run(), exclusions=(removal,)), []) is newest
