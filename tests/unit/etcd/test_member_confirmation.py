"""A wiped etcd member whose bundle lists only removed servers beside its own."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from runctl.etcd_supervisor import daemon
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.node.spec_codec import pack_spec
from runctl.protocol.processes import PackedSpec
from runctl.transport.errors import UnreachableError
from tests.support.storage_node import run_in_loop


def build_spec(storage_server, generation):
    roles = {"control": (NodeKind.ETCD, NodeKind.CONTROLLER), storage_server: (NodeKind.STORAGE,)}
    servers = [ServerSpec(name=name, site="s", rack="r", host=name, roles=roles[name]) for name in roles]
    return ClusterSpec(name="test", servers=tuple(servers), generation=generation)


@run_in_loop
async def test_server_that_only_the_controller_knows_confirms_the_members(monkeypatch):
    applied = build_spec("added", 2)
    reachable = {node.address for node in applied.list_controllers()}

    async def call_peer(address, request, _):
        if address not in reachable:
            raise UnreachableError(f"{address} is down")
        return PackedSpec(pack_spec(applied) if request.known_generation < applied.generation else b"")

    monkeypatch.setattr(daemon, "PeerPool", lambda _: Mock(call=call_peer))
    monkeypatch.setattr(daemon, "EtcdProcess", Mock())
    monkeypatch.setattr(daemon, "MAINTENANCE_INTERVAL_S", 0)
    context = SimpleNamespace(spec=build_spec("removed", 0), node=applied.nodes_by_name["etcd-control"], network=None)
    supervisor = daemon.EtcdSupervisor(context, Mock(monitor=Mock(route=None)), daemon.EtcdSettings())
    task = asyncio.create_task(supervisor.follow_agents())
    for _ in range(100):
        await asyncio.sleep(0)
    task.cancel()
    assert not await supervisor._confirm_members()
    reachable.add(applied.nodes_by_name["agent-added"].address)
    assert await supervisor._confirm_members()
