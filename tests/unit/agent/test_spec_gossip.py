"""An agent without a controller takes the spec from its peers."""

import asyncio
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.agent.cache import FILE_NAME
from runctl.agent.spec_gossip import adopt_peer_spec
from runctl.node.spec_codec import pack_spec
from runctl.protocol.processes import PackedSpec
from runctl.transport.errors import UnreachableError
from tests.unit.agent.test_cache import APPLIED_SPEC, SERVER, open_cache


@pytest.mark.parametrize(("applied_time", "expected_generation"), [(100.0, 3), (200.0, 5), (300.0, 5)])
def test_higher_generation_is_adopted_unless_it_was_applied_earlier(tmp_path, applied_time, expected_generation):
    shutil.copy(Path(__file__).parent / "samples" / "applied_time.json.gz", tmp_path / FILE_NAME)
    cache = open_cache(tmp_path)
    assert (cache.record.applied_time, cache.get_rollouts().spec_applied_time) == (200.0, 200.0)

    async def call_peer(*_):
        return PackedSpec(pack_spec(replace(cache.spec, generation=5, applied_time=applied_time)))

    asyncio.run(adopt_peer_spec(SimpleNamespace(call=call_peer), cache, cache.spec.nodes_by_name["agent-s1"], "", 2))
    assert cache.record.generation == expected_generation


def test_removed_server_learns_of_its_removal_from_any_remaining_agent(tmp_path):
    """The agent stops all its processes once its cached spec lacks it. No controller is involved."""
    cache, peer = open_cache(tmp_path), replace(SERVER, name="s2", host="s2.invalid")
    silent_peers = [replace(SERVER, name=f"s{index}", host=f"s{index}.invalid") for index in range(3, 9)]
    cache.set_spec(pack_spec(replace(APPLIED_SPEC, servers=(SERVER, peer, *silent_peers))))
    node = cache.spec.nodes_by_name["agent-s1"]

    async def call_peer(address, *_):
        if address.host != peer.host:
            raise UnreachableError("the server has been removed too")
        return PackedSpec(pack_spec(replace(APPLIED_SPEC, generation=4, servers=(peer,))))

    for attempt_index in range(20):
        asyncio.run(adopt_peer_spec(SimpleNamespace(call=call_peer), cache, node, str(attempt_index), 2))
    assert node.name not in cache.spec.nodes_by_name
