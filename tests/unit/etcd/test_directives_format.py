"""The directives are readable with and without `returned_nodes`."""

import json
from pathlib import Path

import pytest

from runctl.etcd.keys import DIRECTIVES


@pytest.mark.parametrize("sample_name", ["other_keys_v1.json", "returned_nodes.json"])
def test_only_a_node_that_has_not_returned_is_absent(sample_name):
    values = json.loads((Path(__file__).parent / "samples" / sample_name).read_bytes())
    assert DIRECTIVES.decode(json.dumps(values[DIRECTIVES.prefix]).encode()).absent_nodes == ("storage-r4-s1",)
