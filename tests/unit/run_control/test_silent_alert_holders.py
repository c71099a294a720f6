"""Which silent agents may hold an acknowledged alert that no other agent knows."""

from types import SimpleNamespace
from unittest.mock import patch

import pytest

from runctl.model.directives import Directives
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.reconciliation.servers.membership import Membership
from runctl.run_control import alerts
from runctl.transport.connection import Router
from tests.support.storage_node import run_in_loop

RACKS = {"a1": "a", "a2": "a", "b1": "b", "c1": "c"}


@pytest.mark.parametrize(
    ("silent_servers", "lost_nodes", "expected"),
    [
        ([], (), []),
        (["a1", "a2"], (), []),
        (["a1", "b1"], (), ["a1", "b1"]),
        (["a1", "b1"], ("storage-b1",), []),
    ],
)
@run_in_loop
async def test_silent_agents_count_only_in_as_many_racks_as_a_copyset_has(silent_servers, lost_nodes, expected):
    async def call_agent(_peers, address, _request):
        return None if address.host in silent_servers else SimpleNamespace(alerts=[])

    servers = tuple(
        ServerSpec(name=name, site="s", rack=rack, host=name, roles=(NodeKind.STORAGE,)) for name, rack in RACKS.items()
    )
    store = SimpleNamespace(directives=Directives(lost_nodes=lost_nodes))
    recorder = alerts.AlertRecorder(store, Membership(ClusterSpec(name="test", servers=servers)), None, Router(), None)
    with patch.object(alerts, "call_agent", call_agent):
        assert await recorder.find_silent_holders() == expected
