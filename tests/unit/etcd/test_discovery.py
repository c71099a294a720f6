"""A daemon that started with replaced members finds etcd through its agent."""

import asyncio
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

from runctl.etcd import client, discovery
from runctl.etcd.rpc import Header, MembersResponse, NoAnswerError, StatusResponse
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.node.peer_specs import PeerSpecs
from tests.simulation.virtual_loop import run_on_virtual_time


def build_spec(generation, name):
    server = ServerSpec(name=name, site="site", rack=name, host=name, roles=(NodeKind.ETCD,))
    return ClusterSpec(name="test", generation=generation, servers=(server,))


def test_store_follows_the_members_of_the_agent_only_while_it_has_no_route(monkeypatch):
    old_spec, new_spec, counts = build_spec(1, "old"), build_spec(2, "new"), Counter()

    async def call_member(url, method, *_):
        await asyncio.sleep(0.002)
        if "new" not in url:
            raise NoAnswerError(f"{url} did not answer")
        if method == "Cluster/MemberList":
            return MembersResponse(members=[SimpleNamespace(name="new", client_urls=[url])])
        return StatusResponse(header=Header(member_id=url), leader=url, raft_term=1)

    async def fetch_agent_spec(_peers, _servers, known_generation):
        counts["polls"] += 1
        has_newer_spec = asyncio.get_running_loop().time() > 60 and known_generation < new_spec.generation
        return PeerSpecs([], new_spec if has_newer_spec else None)

    monkeypatch.setattr(client, "RpcClient", lambda _: SimpleNamespace(call=call_member, close=lambda: None))
    monkeypatch.setattr(discovery, "fetch_peer_specs", fetch_agent_spec)
    node = old_spec.list_nodes(NodeKind.AGENT)[0]
    context = SimpleNamespace(node=node, spec=old_spec, credentials_directory=Path(), network=None)

    async def run_script():
        async with client.open_store(context) as store:
            await asyncio.sleep(59)
            assert store.get_leader_server() is None
            await asyncio.sleep(10)
            assert store.get_leader_server() == "new"
            counts.clear()
            await asyncio.sleep(60)
            assert store.get_leader_server() == "new" and not counts

    run_on_virtual_time(run_script())
