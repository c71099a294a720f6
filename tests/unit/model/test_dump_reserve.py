"""The dump reserve holds its dumps on any layout of racks, in whatever order the writers fill them."""

from collections import Counter

import pytest
from msgspec.structs import replace

from runctl.capacity.sizing import compute_sizing, iterate_sizing_warnings
from runctl.model.directives import Directives
from runctl.model.identifiers import NodeKind
from runctl.model.spec import DumpSpec, ServerSpec
from runctl.reconciliation.servers import storage_nodes
from tests.simulation.virtual_cluster import build_spec

DUMP_BYTES = 840


def build_storage_spec(node_counts, replica_count=2):
    spec = build_spec(replica_count, 10.0)
    servers = [server for server in spec.servers if NodeKind.STORAGE not in server.roles]
    for rack, count in enumerate(node_counts):
        for name in (f"s{rack}-{index}" for index in range(count)):
            servers.append(ServerSpec(name=name, host=name, site="site", rack=f"rack{rack}", roles=(NodeKind.STORAGE,)))
    slots = (replace(spec.slots[0], raw_bytes_per_s=DUMP_BYTES),)
    return replace(spec, servers=tuple(servers), slots=slots, dump=DumpSpec(pretrigger_s=0.0, duration_s=1.0))


def count_storable_bytes(node_counts, reserve_bytes, replica_count):
    """Fill the racks with the least space first, which leaves the most space unusable."""
    free_bytes, stored_bytes = Counter({rack: count * reserve_bytes for rack, count in enumerate(node_counts)}), 0
    while len(free_bytes) >= replica_count:
        free_bytes -= Counter(sorted(free_bytes, key=free_bytes.get)[:replica_count])
        stored_bytes += 1
    return stored_bytes


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("node_counts", [(8, 1, 1, 1), (3, 3, 3, 2), (2, 2, 2, 2), (20, 20, 1, 1), (4, 4, 4, 4, 4)])
def test_reserve_holds_two_dumps_and_one_without_the_largest_rack(node_counts, replica_count):
    reserve_bytes = build_storage_spec(node_counts, replica_count).dump_reserve_bytes
    assert count_storable_bytes(node_counts, reserve_bytes, replica_count) >= 2 * DUMP_BYTES
    assert count_storable_bytes(node_counts[1:], reserve_bytes, replica_count) >= DUMP_BYTES


def test_other_nodes_take_over_the_reserve_of_draining_and_lost_nodes():
    directives = Directives(draining_servers=("s0-0",), lost_nodes=("storage-s1-0",))
    reserve_bytes = storage_nodes.compute_required_reserve(build_storage_spec((2, 2, 2, 2)), directives)
    assert reserve_bytes == build_storage_spec((1, 1, 2, 2)).dump_reserve_bytes


def test_one_small_disk_is_named_although_the_total_suffices():
    spec = build_storage_spec((2, 2, 2))
    spec = replace(spec, servers=(*spec.servers[:-1], replace(spec.servers[-1], disk_capacity_bytes=DUMP_BYTES)))
    assert any("s2-1" in warning for warning in iterate_sizing_warnings(spec, compute_sizing(spec)))
