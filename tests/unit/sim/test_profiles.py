"""The profiles have their documented sizes, and any valid configuration can be given simulated addresses."""

import statistics
from collections import Counter
from ipaddress import IPv4Address
from pathlib import Path

import pytest
import yaml

from runctl.api.errors import BadInputError
from runctl.config.loader import load_config
from runctl.model.identifiers import NodeKind
from runctl.sim.addresses import PRIVATE_SUBNET, assign_addresses, choose_loopback_subnet
from runctl.sim.documents import format_document, iterate_servers
from runctl.sim.profiles import build_profile
from runctl.sim.validation import read_document, validate_document


@pytest.mark.parametrize(
    ("name", "rack_sizes", "surface_count", "slot_capacity", "slot_count", "process_count", "run_bytes_per_s"),
    [
        ("small", [3] * 4, 2, 3, 24, 25, 0.5e6),
        ("lab", [12] * 9 + [2], 30, 8, 600, 400, 10e6),
        ("large", [12] * 80, 120, 8, 6000, 3008, 5e6),
        ("peer", [4] * 3, 0, 16, 120, 18, 0.5e6),
    ],
)
def test_profile_size(name, rack_sizes, surface_count, slot_capacity, slot_count, process_count, run_bytes_per_s):
    spec, _ = validate_document(build_profile(name))
    underground = [server for server in spec.servers if server.site == "underground"]
    assert list(Counter(server.rack for server in underground).values()) == rack_sizes
    assert len(spec.servers) - len(underground) == surface_count
    assert {server.slot_capacity for server in underground} == {slot_capacity}
    daemon_count = sum(len(spec.list_nodes(kind)) for kind in (NodeKind.READOUT, NodeKind.STORAGE, NodeKind.ARCHIVER))
    assert daemon_count + sum(process.replicas for process in spec.processes) == process_count
    rates = [slot.reduced_bytes_per_s for slot in spec.slots]
    assert (len(rates), sum(rates)) == (slot_count, pytest.approx(run_bytes_per_s, rel=0.001))
    assert rates.count(10 * statistics.median(rates)) == max(1, slot_count // 50)


def test_no_power_row_of_large_holds_two_of_a_control_role():
    spec, _ = validate_document(build_profile("large"))
    assert Counter(server.row for server in spec.servers if server.row) == {f"row{n}": 96 for n in range(1, 11)}
    for kind, count in ((NodeKind.ETCD, 5), (NodeKind.CONTROLLER, 3), (NodeKind.API, 3)):
        assert len({node.server.row for node in spec.list_nodes(kind)}) == count


def test_overrides_select_list_items_by_name_or_index():
    overrides = {"dump.duration_s": 7, "sites.underground.racks.r2.servers.0.slot_capacity": 5}
    spec, _ = validate_document(build_profile("small", overrides))
    assert (spec.dump.duration_s, spec.servers_by_name["r2-s1"].slot_capacity) == (7, 5)
    with pytest.raises(BadInputError, match="no item 'r9'"):
        build_profile("small", {"sites.underground.racks.r9.row": "a"})


def test_only_unusable_hosts_are_replaced():
    config = build_profile("small")
    assert assign_addresses(config, PRIVATE_SUBNET) == config
    for server, host in zip(iterate_servers(config), ["daq-01", "127.0.0.1", "10.1.2.1"], strict=False):
        server["host"] = host
    hosts = [server["host"] for server in iterate_servers(assign_addresses(config, PRIVATE_SUBNET))]
    assert hosts[:5] == ["10.254.0.1", "10.254.0.2", "10.1.2.1", "10.254.0.3", "10.1.2.2"]


def test_loopback_addresses_are_distinct_and_stable():
    subnet = choose_loopback_subnet()
    config = assign_addresses(build_profile("small"), subnet)
    spec, _ = validate_document(config)
    hosts = {server.host for server in spec.servers} | {slot.frontend.host for slot in spec.slots}
    assert len(hosts) == 16
    assert all(IPv4Address(host) in subnet for host in hosts)
    assert assign_addresses(config, subnet) == config


def test_file_keeps_its_scalar_types_and_spellings_when_it_is_rewritten_for_apply(tmp_path):
    document = build_profile("small")
    path = tmp_path / "cluster.yaml"
    path.write_text(format_document(document))
    assert yaml.safe_load(format_document(read_document(path))) == document

    words = ("no", "010", "1.10", "0.00001", "1e9", "7", "-0.5", "true")
    path.write_text(format_document(document).replace("[python3, -m, runctl.sdk.follower]", f"[{', '.join(words)}]"))
    assert validate_document(read_document(path))[0].processes[0].command == words


def test_production_has_the_layout_of_the_example():
    spec, _ = validate_document(build_profile("production"))
    path = Path(__file__).parents[3] / "examples/lab.yaml"
    example = load_config(path.read_text(), path.name)
    assert {kind: len(spec.list_nodes(kind)) for kind in NodeKind} == {
        kind: len(example.list_nodes(kind)) for kind in NodeKind
    }
    assert spec.cabled_servers == example.cabled_servers
    assert spec.cells == example.cells
    assert len(spec.cells) == 12


def test_real_rate_has_six_fast_slots_and_a_disk_beside_every_writer():
    spec, settings = validate_document(build_profile("real-rate"))
    assert Counter(slot.raw_bytes_per_s for slot in spec.slots) == {1.7e9: 6, 1e6: 48}
    assert len({slot.frontend for slot in spec.slots if slot.raw_bytes_per_s == 1.7e9}) == 6
    assert all(len(node.server.disks) == 6 for node in spec.list_nodes(NodeKind.READOUT))
    assert settings.checksum_disks and not spec.list_nodes(NodeKind.ARCHIVER)
