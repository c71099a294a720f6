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
from tests.unit.agent.test_cache import open_cache


@pytest.mark.parametrize(("applied_time", "expected_generation"), [(100.0, 3), (200.0, 5), (300.0, 5)])
def test_higher_generation_is_adopted_unless_it_was_applied_earlier(tmp_path, applied_time, expected_generation):
    shutil.copy(Path(__file__).parent / "samples" / "applied_time.json.gz", tmp_path / FILE_NAME)
    cache = open_cache(tmp_path)
    assert (cache.record.applied_time, cache.get_rollouts().spec_applied_time) == (200.0, 200.0)

    async def call_peer(*_):
        return PackedSpec(pack_spec(replace(cache.spec, generation=5, applied_time=applied_time)))

    asyncio.run(adopt_peer_spec(SimpleNamespace(call=call_peer), cache, cache.spec.nodes_by_name["agent-s1"], "", 2))
    assert cache.record.generation == expected_generation
