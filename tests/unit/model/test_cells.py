"""How a cluster is divided into cells, at first and as it grows."""

from collections import Counter
from pathlib import Path

import pytest
import yaml
from msgspec.structs import replace

from runctl.config.loader import load_config, load_config_file
from runctl.model.cells import MAX_CELL_COUNT, MAX_CELL_DAEMON_COUNT, MAX_CELL_SLOT_COUNT, assign_cells
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import CELL_KINDS, ClusterSpec, PlacementSpec, ServerSpec, SlotSpec
from runctl.sim.profiles import build_profile

LAB_EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "lab.yaml"


def load_profile(name):
    return load_config(yaml.safe_dump(build_profile(name)))


def build_servers(rack_count, servers_per_rack, slot_capacity=100, site="a", roles=(NodeKind.STORAGE,)):
    names = {
        f"{site}{rack}-{index}": f"{site}{rack}" for rack in range(rack_count) for index in range(servers_per_rack)
    }
    return tuple(
        ServerSpec(name=name, host=name, site=site, rack=rack, slot_capacity=slot_capacity, roles=roles)
        for name, rack in names.items()
    )


def build_slots(start, stop, slots_per_frontend=50, site=None):
    placement = PlacementSpec(site=site) if site else None
    return tuple(
        SlotSpec(slot=slot, module="module", frontend=Address(f"f{slot // slots_per_frontend}", 1), placement=placement)
        for slot in range(start, stop)
    )


def build_spec(servers, slots):
    return ClusterSpec(name="test", servers=servers, slots=slots)


def apply_change(spec, **fields):
    changed_spec = replace(spec, **fields)
    return replace(changed_spec, assigned_cells=assign_cells(changed_spec, spec.cells))


def count_cell_slots(spec):
    return [len(spec.select_cell(cell).slots) for cell in spec.cell_ids]


def assert_exact_division(spec):
    cell_specs = list(map(spec.select_cell, spec.cell_ids))
    assert sorted(slot for cell_spec in cell_specs for slot in cell_spec.slots_by_id) == sorted(spec.slots_by_id)
    for kind in CELL_KINDS:
        names = [node.name for cell_spec in cell_specs for node in cell_spec.list_nodes(kind)]
        assert sorted(names) == sorted(node.name for node in spec.list_nodes(kind))


def assert_cells_survive_a_rack_loss(spec):
    assert_exact_division(spec)
    for cell_spec in map(spec.select_cell, spec.cell_ids):
        frontend_slots = {slot.frontend: slot.slot for slot in cell_spec.slots}.values()
        for rack in {server.rack for server in cell_spec.servers}:
            survivors = [server for server in cell_spec.servers if server.rack != rack]
            assert sum(server.slot_capacity for server in survivors) >= len(cell_spec.slots)
            assert len({server.rack for server in survivors if server.storage_node_count}) >= spec.replica_count
            for slot in frontend_slots:
                assert any(server.slot_capacity and spec.is_cabled(slot, server.name) for server in survivors)


def assert_cells_within_limits(spec):
    for cell_spec in map(spec.select_cell, spec.cell_ids):
        assert len(cell_spec.slots) <= MAX_CELL_SLOT_COUNT
        assert sum(len(cell_spec.list_nodes(kind)) for kind in CELL_KINDS) <= MAX_CELL_DAEMON_COUNT


def assert_nothing_moved(old_spec, new_spec):
    assert old_spec.cells_by_slot.items() <= new_spec.cells_by_slot.items()
    assert old_spec.cells_by_server.items() <= new_spec.cells_by_server.items()


@pytest.mark.parametrize("profile", ["small", "lab"])
def test_profile_has_one_cell(profile):
    spec = load_profile(profile)
    assert len(spec.cells) == 1
    assert_cells_survive_a_rack_loss(spec)


def test_large_profile_has_8_cells_and_each_row_is_an_equal_share_of_each():
    spec = load_profile("large")
    assert count_cell_slots(spec) == [750] * 8
    assert_cells_survive_a_rack_loss(spec)
    assert_cells_within_limits(spec)
    for kind in CELL_KINDS:
        node_counts = Counter((spec.find_node_cell(node), node.server.row) for node in spec.list_nodes(kind))
        assert len(node_counts) == 8 * 10
        assert len(set(node_counts.values())) == 1


def test_lab_example_has_12_cells():
    spec = load_config_file(LAB_EXAMPLE_PATH)
    assert len(spec.cells) == 12
    assert_cells_survive_a_rack_loss(spec)
    assert_cells_within_limits(spec)


@pytest.mark.parametrize(("slot_count", "expected_counts"), [(750, [750]), (800, [400, 400]), (1650, [550] * 3)])
def test_cells_get_equal_shares_of_consecutive_slots(slot_count, expected_counts):
    spec = build_spec(build_servers(4, 6), build_slots(0, slot_count))
    assert count_cell_slots(spec) == expected_counts
    assert all(len(cell.slot_ranges) == 1 for cell in spec.cells)
    assert_cells_survive_a_rack_loss(spec)


def test_daemon_count_alone_can_require_several_cells():
    spec = build_spec(build_servers(4, 50, slot_capacity=1), build_slots(0, 100))
    assert count_cell_slots(spec) == [50, 50]
    assert_cells_within_limits(spec)


def test_cells_follow_the_cabling():
    servers = build_servers(4, 2, site="a") + build_servers(4, 6, site="b")
    spec = build_spec(servers, build_slots(0, 300, site="a") + build_slots(300, 1500, site="b"))
    assert count_cell_slots(spec) == [300, 600, 600]
    assert [{name[0] for name in cell.servers} for cell in spec.cells] == [{"a"}, {"b"}, {"b"}]
    assert_cells_survive_a_rack_loss(spec)


def test_storage_servers_without_a_cable_are_shared_among_the_cells():
    readout_servers = build_servers(4, 3, site="a", roles=()) + build_servers(4, 3, site="b", roles=())
    servers = readout_servers + build_servers(4, 2, slot_capacity=0, site="c")
    spec = build_spec(servers, build_slots(0, 500, site="a") + build_slots(500, 1000, site="b"))
    assert count_cell_slots(spec) == [500, 500]
    assert_cells_survive_a_rack_loss(spec)


@pytest.mark.parametrize(
    ("servers", "slots"),
    [
        pytest.param((), (), id="empty"),
        pytest.param(build_servers(4, 50, slot_capacity=1), (), id="no slots"),
        pytest.param((), build_slots(0, 1000), id="no servers"),
        pytest.param(build_servers(4, 6), build_slots(0, 1000, slots_per_frontend=1000), id="one front-end"),
        pytest.param(build_servers(1, 24), build_slots(0, 1000), id="one rack"),
        pytest.param(build_servers(4, 1, slot_capacity=500), build_slots(0, 1000), id="one server per rack"),
        pytest.param(build_servers(4, 6, roles=()), build_slots(0, 1000), id="no storage"),
        pytest.param(build_servers(5, 2), build_slots(0, 1000), id="no spare capacity"),
        pytest.param(build_servers(4, 6), build_slots(0, 500) + build_slots(500, 1000, site="b"), id="no cable"),
    ],
)
def test_cluster_whose_parts_could_not_survive_a_rack_loss_is_one_cell(servers, slots):
    spec = build_spec(servers, slots)
    assert len(spec.cells) == 1
    assert_exact_division(spec)


def test_cell_count_is_limited(monkeypatch):
    monkeypatch.setattr("runctl.model.cells.MAX_CELL_SLOT_COUNT", 1)
    spec = build_spec(build_servers(3, 72, slot_capacity=1), build_slots(0, 72, slots_per_frontend=1))
    assert count_cell_slots(spec) == [2] * MAX_CELL_COUNT
    servers = spec.servers + build_servers(3, 1, slot_capacity=1, site="b")
    grown_spec = apply_change(spec, servers=servers, slots=build_slots(0, 73, slots_per_frontend=1))
    assert len(grown_spec.cells) == MAX_CELL_COUNT
    assert_exact_division(grown_spec)


def test_added_rack_is_shared_among_the_cells():
    spec = build_spec(build_servers(4, 6), build_slots(0, 1000))
    grown_spec = apply_change(spec, servers=build_servers(5, 6))
    assert [len(cell.servers) for cell in grown_spec.cells] == [15, 15]
    assert_nothing_moved(spec, grown_spec)


def test_added_frontends_without_servers_join_the_existing_cells():
    spec = build_spec(build_servers(4, 6), build_slots(0, 1000))
    grown_spec = apply_change(spec, slots=build_slots(0, 1600))
    assert count_cell_slots(grown_spec) == [800, 800]
    assert_nothing_moved(spec, grown_spec)


def test_added_frontends_with_their_own_servers_become_new_cells():
    spec = build_spec(build_servers(4, 2), build_slots(0, 600))
    grown_spec = apply_change(spec, servers=spec.servers + build_servers(4, 4, site="b"), slots=build_slots(0, 1800))
    assert count_cell_slots(grown_spec) == [600] * 3
    assert_nothing_moved(spec, grown_spec)
    assert_cells_survive_a_rack_loss(grown_spec)


def test_added_frontends_and_servers_join_the_cell_to_which_they_are_cabled():
    servers = build_servers(4, 2, site="a") + build_servers(4, 6, site="b")
    spec = build_spec(servers, build_slots(0, 500, site="a") + build_slots(500, 1000, site="b"))
    grown_spec = apply_change(
        spec,
        servers=build_servers(4, 2, site="a") + build_servers(5, 6, site="b"),
        slots=spec.slots + build_slots(1000, 1050, site="a"),
    )
    assert count_cell_slots(grown_spec) == [550, 500]
    assert [{name[0] for name in cell.servers} for cell in grown_spec.cells] == [{"a"}, {"b"}]


@pytest.mark.parametrize("rack_count", [2, 3])
def test_small_added_module_joins_the_same_cell_as_the_only_servers_that_can_read_it(rack_count):
    spec = build_spec(build_servers(4, 6), build_slots(0, 1000))
    grown_spec = apply_change(
        spec,
        servers=spec.servers + build_servers(rack_count, 1, site="b", roles=()),
        slots=spec.slots + build_slots(1000, 1100, site="b"),
    )
    assert_nothing_moved(spec, grown_spec)
    assert_cells_survive_a_rack_loss(grown_spec)


def test_removed_slots_and_servers_return_to_their_cells():
    spec = build_spec(build_servers(4, 6), build_slots(0, 1000))
    reduced_spec = apply_change(spec, servers=spec.servers[5:], slots=spec.slots[:400])
    assert count_cell_slots(reduced_spec) == [400, 0]
    assert apply_change(reduced_spec, servers=spec.servers[::-1], slots=spec.slots).cells == spec.cells
