"""How often the monitor probes etcd's members, and how soon it notices their failures."""

import asyncio
from collections import Counter

from runctl.etcd.monitor import KEEPALIVE_PROBE_INTERVAL_S, EtcdMonitor
from runctl.etcd.rpc import EtcdMember, Header, MembersResponse, NoAnswerError, StatusResponse
from tests.simulation.virtual_loop import run_on_virtual_time

NAMES = ["s1", "s2", "s3"]


class ScriptedMembers:
    def __init__(self):
        self.leader, self.raft_term, self.silent_names = "s1", 1, set()
        self.probe_counts = Counter()

    async def call(self, url, method, _request, _response_type, timeout_s):
        if url in self.silent_names:
            await asyncio.sleep(timeout_s)
            raise NoAnswerError(f"{url} did not answer")
        await asyncio.sleep(0.002)
        if method == "Cluster/MemberList":
            return MembersResponse(members=[EtcdMember(name=name, client_urls=[name]) for name in NAMES])
        self.probe_counts[url] += 1
        return StatusResponse(header=Header(member_id=url), leader=self.leader, raft_term=self.raft_term)


def run_with_monitor(play_script):
    async def run_script():
        members = ScriptedMembers()
        monitor = EtcdMonitor(members, {name: name for name in NAMES}, KEEPALIVE_PROBE_INTERVAL_S)
        task = asyncio.create_task(monitor.run())
        await asyncio.sleep(1)
        await play_script(members, monitor)
        task.cancel()
        await asyncio.wait([task])

    run_on_virtual_time(run_script())


def test_idle_monitor_probes_the_leader_twice_a_second_and_the_others_rarely():
    async def play_script(members, monitor):
        members.probe_counts.clear()
        await asyncio.sleep(60)
        assert 100 <= members.probe_counts["s1"] <= 120
        assert 10 <= members.probe_counts["s2"] <= 12
        assert monitor.discontinuity_count == 0

    run_with_monitor(play_script)


def test_silent_leader_is_left_without_any_request_or_routine_probe_of_the_others():
    async def play_script(members, monitor):
        members.silent_names, members.leader, members.raft_term = {"s1"}, "s2", 2
        assert await monitor.changed.wait_until(lambda: monitor.route.server == "s2", 0.75)
        assert monitor.discontinuity_count == 0

    run_with_monitor(play_script)


def test_probe_of_all_members_reveals_a_silent_follower():
    async def play_script(members, monitor):
        members.silent_names = {"s3"}
        assert sorted(monitor.get_statuses()) == NAMES
        await monitor.probe_members()
        assert sorted(monitor.get_statuses()) == ["s1", "s2"]

    run_with_monitor(play_script)
