import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.frontend.witnesses import FrontendWitnesses, Verdict
from runctl.model.spec import ServerSpec
from runctl.transport.errors import RefusedError, UnreachableError
from runctl.transport.peers import PeerPool
from tests.simulation.virtual_cluster import build_spec


def assess_silence(monkeypatch, rack_count, is_answering, round_count=1):
    """Return the verdicts of the servers that answer. They reach neither the front-end nor the other servers."""
    servers = tuple(
        ServerSpec(name=f"r{rack}-s{index}", host=f"r{rack}-s{index}", site="site", rack=f"r{rack}", slot_capacity=1)
        for rack in range(rack_count)
        for index in range(3)
    )
    spec = replace(build_spec(2, 10.0), servers=servers)
    answering = [server for index, server in enumerate(servers) if is_answering(*divmod(index, 3))]

    async def call_witness(_pool, address, *_):
        is_connected = any(server.host == address.host for server in answering)
        raise RefusedError("the front-end did not answer") if is_connected else UnreachableError("timeout")

    async def poll_witnesses(server):
        witnesses = FrontendWitnesses(SimpleNamespace(spec=spec, node=SimpleNamespace(server=server), network=None))
        return [await witnesses.assess_silence(spec.slots[0]) for _ in range(round_count)][-1]

    monkeypatch.setattr(PeerPool, "call", call_witness)
    return {asyncio.run(poll_witnesses(server)) for server in answering}


@pytest.mark.parametrize("round_count", [1, 4])
@pytest.mark.parametrize(
    ("rack_count", "connected_rack_count", "expected_verdict"),
    [
        (1, 1, Verdict.CONFIRMED),
        (2, 2, Verdict.CONFIRMED),
        (3, 1, Verdict.REFUTED),
        (3, 2, Verdict.UNCONFIRMED),
        (4, 2, Verdict.UNCONFIRMED),
        (4, 3, Verdict.UNCONFIRMED),
        (4, 4, Verdict.CONFIRMED),
        (12, 11, Verdict.UNCONFIRMED),
        (12, 12, Verdict.CONFIRMED),
    ],
)
def test_racks_that_may_be_cut_off_together_confirm_no_outage(
    rack_count, connected_rack_count, expected_verdict, round_count, monkeypatch
):
    verdicts = assess_silence(monkeypatch, rack_count, lambda rack, _: rack < connected_rack_count, round_count)
    assert verdicts == {expected_verdict}


@pytest.mark.parametrize("rack_count", [4, 12])
def test_one_working_server_answers_for_its_rack(rack_count, monkeypatch):
    assert assess_silence(monkeypatch, rack_count, lambda _, index: index == 0, round_count=3) == {Verdict.CONFIRMED}
