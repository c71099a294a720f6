"""A copy that stays on its writer's server needs no link and less CPU time."""

import pytest
from msgspec.structs import replace

from runctl.capacity.sizing import UTILIZATION, compute_sizing
from runctl.config.loader import load_config
from runctl.model.identifiers import NodeKind
from tests.support.api_server import CONFIG_TEXT


def test_servers_that_both_read_and_store_need_fewer_links_and_cores():
    spec = load_config(CONFIG_TEXT.replace("slots: 0-3", "slots: 0-3\n        raw_bytes_per_s: 1.7e9"))
    readers = [replace(server, name=f"{server.name}-reader", roles=frozenset()) for server in spec.servers]
    stores = [replace(server, slot_capacity=0, roles=frozenset({NodeKind.STORAGE})) for server in spec.servers]
    shared, separate = compute_sizing(spec), compute_sizing(replace(spec, servers=(*readers, *stores)))
    # A rack has half of the slot capacity, and a third of the disks.
    read_bytes_per_s, stored_bytes_per_s = (shared.dump_bytes_per_s / UTILIZATION * factor for factor in (2, 2 * 1.5))
    assert shared.network_bytes_per_s == pytest.approx(stored_bytes_per_s)
    assert separate.network_bytes_per_s == pytest.approx(stored_bytes_per_s + 2 * read_bytes_per_s)
    assert shared.core_count < 0.7 * separate.core_count
