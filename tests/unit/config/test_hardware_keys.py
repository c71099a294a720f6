"""Disks, the data network and cabling in the configuration file."""

from pathlib import Path

import pytest

from runctl.config import ConfigError, load_config
from runctl.model.identifiers import Address, NodeKind
from runctl.sim.documents import format_document
from runctl.sim.profiles import build_profile
from tests.support.cli import run_cli_json

SERVER = "sites.underground.racks.r1.servers.r1-s1"
PLACEMENT = "modules.m1.frontends.0.placement"


def load_profile(overrides):
    return load_config(format_document(build_profile("small", overrides)))


def list_storage_addresses(paths):
    spec = load_profile({f"{SERVER}.disks": [{"path": path} for path in paths]})
    return {node.name: node.address for node in spec.list_nodes(NodeKind.STORAGE) if node.server.name == "r1-s1"}


def test_name_and_port_of_a_storage_node_do_not_depend_on_the_other_disks():
    paths = [".", *(f"/mnt/nvme{index}n1" for index in range(24))]
    addresses = list_storage_addresses(paths)
    assert len(set(addresses.values())) == len(paths)
    assert list_storage_addresses([]) == {"storage-r1-s1": Address("10.1.1.1", 7405)}
    for subset in ([], paths[5:], paths[::-2], ["/mnt//nvme3n1/"]):
        assert list_storage_addresses(subset).items() <= addresses.items()


def test_only_storage_nodes_and_archivers_listen_on_the_data_host():
    spec = load_profile({f"{SERVER}.data_host": "10.9.9.9", f"{SERVER}.roles": ["storage", "archiver", "controller"]})
    kinds = {node.kind for node in spec.nodes_by_name.values() if node.address.host == "10.9.9.9"}
    assert kinds == {NodeKind.STORAGE, NodeKind.ARCHIVER}


@pytest.mark.parametrize(
    ("overrides", "expected_cause"),
    [
        ({f"{SERVER}.disks": [{"path": "/a"}, {"path": "/a/"}]}, "listed twice"),
        ({f"{SERVER}.disks": [{"path": "/a/b"}, {"path": "/a-b"}]}, "both be named 'r1-s1@a-b'"),
        ({f"{SERVER}.disks": [{"path": "/a/../b"}]}, "invalid path"),
        ({f"{SERVER}.disks": [{"path": "/a", "port": 7400}]}, "port 7400 is used twice"),
        ({f"{SERVER}.disks": [{"path": "/a", "capacity": 1}]}, "did you mean 'capacity_bytes'"),
        ({f"{SERVER}.disks": [{"path": "/a"}], f"{SERVER}.roles": []}, "add the role storage"),
        ({f"{SERVER}.data_host": "10.1.1.2"}, "already used"),
        ({PLACEMENT: {"rack": "r9"}}, "unknown rack 'r9'"),
        ({PLACEMENT: {"racks": "r1"}}, "did you mean 'rack'"),
        ({PLACEMENT: {"site": "surface"}}, "no server with a slot_capacity matches"),
    ],
)
def test_invalid_hardware_is_refused(overrides, expected_cause):
    with pytest.raises(ConfigError, match=expected_cause):
        load_profile(overrides)


def test_check_warns_of_cabling_and_disks_that_do_not_survive_a_rack_loss(tmp_path):
    overrides = {PLACEMENT: {"rack": "r1"}, "modules.m1.frontends.0.raw_bytes_per_s": 1.7e9}
    (tmp_path / "cluster.yaml").write_text(format_document(build_profile("small", overrides)))
    cabling, disks = run_cli_json(None, "config", "check", "-f", tmp_path / "cluster.yaml")["warnings"]
    assert cabling == "losing rack r1 would leave no capacity for 11 slots"
    assert "the file has 8 storage disks" in disks


def test_example_of_the_real_lab_has_the_hardware_that_it_needs():
    result = run_cli_json(None, "config", "check", "-f", Path(__file__).parents[3] / "examples/lab.yaml")
    assert result["warnings"] == []
    assert result["required"]["dump_bytes_per_s"] == pytest.approx(1e12, rel=0.03)
    # Two copies, on nine of ten racks, at 70% of 3 GB/s.
    assert result["required"]["disk_count"] == 1081
