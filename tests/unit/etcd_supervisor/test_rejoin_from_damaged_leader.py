"""A member that rejoins does not replace an intact value with the leader's damaged copy."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from runctl.etcd.addresses import get_client_url, get_peer_url
from runctl.etcd.client import EtcdStore
from runctl.etcd.monitor import SPARE_PROBE_INTERVAL_S, EtcdMonitor
from runctl.etcd.rpc import EtcdMember, Header, MembersResponse, Response, StatusResponse
from runctl.etcd_supervisor import daemon
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.model.value_checksums import add_checksum
from tests.simulation.virtual_loop import run_on_virtual_time
from tests.unit.etcd.test_value_checksums import KEY, NAMES, VALUE, FakeMembers

SERVERS = tuple(ServerSpec(name=name, site="s", rack=name, host=name, roles=(NodeKind.ETCD,)) for name in NAMES)
SPEC = ClusterSpec(name="test", servers=SERVERS)
NAMES_BY_URL = {get_client_url(server): server.name for server in SERVERS}


class RejoiningMembers(FakeMembers):
    """The member sN has the ID N. Only the first leader, s1, has a damaged value."""

    def __init__(self):
        super().__init__()
        self.key_values[KEY.encode()] = 1, add_checksum(KEY.encode(), VALUE)
        self.leader_id, self.damaged_names = "1", {"s1"}
        self.rejoined_names = []

    async def call(self, url, method, request, response_type, timeout_s):
        name = NAMES_BY_URL[url]
        if method.startswith("KV/"):
            return await super().call(name, method, request, response_type, timeout_s)
        await asyncio.sleep(0.002)
        if method == "Maintenance/Status":
            return StatusResponse(header=Header("1", name[1:]), leader=self.leader_id, raft_term=1)
        if method == "Maintenance/MoveLeader":
            self.leader_id = str(request["targetID"])
            return Response()
        return MembersResponse(
            members=[
                EtcdMember(server.name[1:], server.name, [get_peer_url(server)], [get_client_url(server)])
                for server in SERVERS
            ]
        )

    def install_leader_snapshot(self, name):
        self.rejoined_names.append(name)
        if f"s{self.leader_id}" in self.damaged_names:
            self.damaged_names.add(name)
        else:
            self.damaged_names.discard(name)


async def restart_followers():
    members = RejoiningMembers()
    monitor = EtcdMonitor(members, {name: url for url, name in NAMES_BY_URL.items()}, SPARE_PROBE_INTERVAL_S)
    task, store = asyncio.create_task(monitor.run()), EtcdStore(members, monitor)
    await asyncio.sleep(1)
    for name in NAMES[1:]:
        context = SimpleNamespace(spec=SPEC, node=SPEC.nodes_by_name[f"etcd-{name}"], network=None)
        supervisor = daemon.EtcdSupervisor(context, store, daemon.EtcdSettings())
        supervisor._run_etcd = AsyncMock(side_effect=lambda *_, name=name: members.install_leader_snapshot(name))
        await supervisor._join_as_learner()
    task.cancel()
    with suppress(asyncio.CancelledError):
        await task
    return members


@pytest.mark.xfail(
    reason="a rejoin copies the leader's database unchecked; see journal/bugs/damaged-value-spreads-from-leader.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^no member has the intact value"),
)
def test_intact_value_survives_a_restart_of_each_follower(monkeypatch):
    monkeypatch.setattr(daemon, "EtcdProcess", Mock())
    monkeypatch.setattr(daemon, "PeerPool", Mock())
    monkeypatch.setattr(daemon, "fetch_member_reports", AsyncMock(return_value=[]))
    monkeypatch.setattr(daemon, "are_old_connections_dropped", lambda *_: True)
    members = run_on_virtual_time(restart_followers())
    assert members.rejoined_names == NAMES[1:]
    assert members.damaged_names != set(NAMES), "no member has the intact value"
