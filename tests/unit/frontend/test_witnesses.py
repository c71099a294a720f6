import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.frontend.witnesses import FrontendWitnesses
from runctl.model.spec import ServerSpec
from runctl.transport.errors import RefusedError, UnreachableError
from runctl.transport.peers import PeerPool
from tests.simulation.virtual_cluster import build_spec


@pytest.mark.parametrize(
    ("rack_rows", "connected_rack_count", "is_outage"),
    [
        ([None] * 4, 2, False),
        ([None] * 4, 3, True),
        ([None] * 3, 1, False),
        ([None] * 3, 2, True),
        ([None] * 2, 2, True),
        ([None], 1, True),
        ("aaabb", 3, False),
        ("aaabb", 4, True),
    ],
)
def test_racks_that_may_be_cut_off_together_confirm_no_outage(rack_rows, connected_rack_count, is_outage, monkeypatch):
    """The first `connected_rack_count` racks reach each other, and neither the front-end nor the other racks."""
    servers = tuple(
        ServerSpec(
            name=f"r{rack}-s{index}", host=f"r{rack}-s{index}", site="site", rack=f"r{rack}", row=row, slot_capacity=1
        )
        for rack, row in enumerate(rack_rows)
        for index in range(3)
    )
    spec, connected_servers = replace(build_spec(2, 10.0), servers=servers), servers[: 3 * connected_rack_count]

    async def call_witness(_pool, address, *_):
        is_connected = any(server.host == address.host for server in connected_servers)
        raise RefusedError("the front-end did not answer") if is_connected else UnreachableError("timeout")

    monkeypatch.setattr(PeerPool, "call", call_witness)
    for server in connected_servers:
        witnesses = FrontendWitnesses(SimpleNamespace(spec=spec, node=SimpleNamespace(server=server), network=None))
        assert asyncio.run(witnesses.confirm_outage(spec.slots[0])) == is_outage
