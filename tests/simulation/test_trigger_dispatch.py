"""The API servers' real path of trigger decisions, on virtual time, against models of the front-ends and agents."""

import asyncio
import functools
import random
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.api.errors import ApiError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.triggers import TriggerDecision
from runctl.api_server.triggers.dispatcher import TriggerDispatcher
from runctl.config import load_config
from runctl.etcd.store import StoreUnavailableError
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.run_state_cache import RunStateCache
from runctl.model.spec import PlacementSpec
from runctl.model.ticks import clip_ranges, to_ticks
from runctl.protocol.clock import RelayDecisions
from runctl.protocol.frontend import SubmitDecisions
from runctl.protocol.membership import GetMarks, GetRunStateCache, HighWaterMarks, MarksReport, RunStateCacheReport
from runctl.runs import transitions
from runctl.runs.coverage import compute_coverage
from runctl.runs.exclusions import exclude_slots
from runctl.transport.connection import Router
from runctl.transport.peers import PeerPool
from tests.simulation.network import Fabric, SimulatedNetwork
from tests.simulation.virtual_loop import Process, run_on_virtual_time
from tests.support.run_control import ControlScenario
from tests.support.trigger_frontend import ModelFrontend, count_refusals

CONFIG_TEXT = """
name: test
sites:
  - name: s
    racks:
      - {name: r1, servers: [{name: s1, host: s1.invalid, slot_capacity: 8, roles: [etcd, controller, api, storage]}]}
      - {name: r2, servers: [{name: s2, host: s2.invalid, slot_capacity: 8, roles: [api, storage]}]}
      - {name: r3, servers: [{name: s3, host: s3.invalid, slot_capacity: 8, roles: [api, storage]}]}
modules:
  - name: m1
    frontends:
      - {address: "f0.invalid:1", slots: 0-1}
      - {address: "f1.invalid:1", slots: 2-3}
      - {address: "f2.invalid:1", slots: 4-5}
      - {address: "f3.invalid:1", slots: 6-7}
trigger_types:
  - {name: cosmic, before_s: 0.001, after_s: 0.002}
  - {name: slow, before_s: 0.001, after_s: 0.002, max_rate_hz: 10}
"""
SPEC = load_config(CONFIG_TEXT)
START_TIME_S = 1.8e9
MAX_REPLY_S = 0.2


class TriggerCluster:
    def __init__(self, seed=0, spec=SPEC):
        self.spec, self.loop, self.random = spec, asyncio.get_running_loop(), random.Random(seed)
        self.fabric = Fabric(self.random)
        self.scenario = ControlScenario()
        self.scenario.spec = spec
        self.scenario.start_run(self.get_time_s() - 1, "main")
        self.is_store_available = True
        self.tasks = []
        self.frontends, self.processes = [], []
        for address in dict.fromkeys(slot.frontend for slot in spec.slots):
            self.frontends.append(frontend := ModelFrontend(self.get_present_tick))
            self.processes.append(self._listen(address, {SubmitDecisions: frontend.submit_decisions}))
        for agent in spec.list_nodes(NodeKind.AGENT):
            self._listen(agent.address, {GetMarks: self._report_marks, GetRunStateCache: self._report_cache})
        for readout in spec.list_nodes(NodeKind.READOUT):
            peers = PeerPool(self._create_network(readout.address.host))
            relay = functools.partial(lambda peers, _, relay: peers.call(relay.address, relay.request, 0.5), peers)
            self._listen(readout.address, {RelayDecisions: relay})
        self.servers = [self.start_server(index) for index in range(3)]

    def get_time_s(self):
        return START_TIME_S + self.loop.time()

    def get_present_tick(self):
        return to_ticks(self.get_time_s())

    def start_server(self, index):
        node = self.spec.list_nodes(NodeKind.API)[index]
        network = self._create_network(node.address.host)
        context = SimpleNamespace(
            spec=self.spec,
            node_context=SimpleNamespace(node=node, frontend_network=network),
            peers=PeerPool(network),
            clock=SimpleNamespace(get_present_tick=self.get_present_tick, uncut_frontends=set()),
            mirror=SimpleNamespace(get_view=lambda _: SimpleNamespace(get=lambda: None)),
            read_record=self._read_control,
            get_service=lambda _: SimpleNamespace(get_verified_count=lambda: 0),
        )
        dispatcher = TriggerDispatcher(context)
        self.tasks.append(asyncio.create_task(dispatcher.run()))
        return dispatcher

    def set_cut(self, host, other_host, is_cut=True):
        self.fabric.cut_counts[host, other_host] = self.fabric.cut_counts[other_host, host] = int(is_cut)

    async def send_trigger(self, server_index=0, **fields):
        decision = TriggerDecision(**{"type": "cosmic", "tick": self.get_present_tick()} | fields)
        return (await self.servers[server_index].dispatch_triggers([decision], False)).results[0]

    async def send_at_rate(self, rate_hz, duration_s, choose_server=lambda: 0, **fields):
        """Send open-loop at random times. Return each result with its latency."""

        async def measure_reply():
            start_time = self.loop.time()
            return await self.send_trigger(choose_server(), **fields), self.loop.time() - start_time

        tasks, end_time = [], self.loop.time() + duration_s
        while self.loop.time() < end_time:
            tasks.append(asyncio.create_task(measure_reply()))
            await asyncio.sleep(self.random.expovariate(rate_hz))
        return await asyncio.gather(*tasks)

    def count_copies(self, trigger_id):
        return sum(trigger_id in frontend.recorded for frontend in self.frontends)

    def _create_network(self, host):
        return SimulatedNetwork(self.fabric, Process(host, host))

    def _listen(self, address, handlers):
        router, process = Router(), Process(str(address), address.host)
        for request_type, handler in handlers.items():
            router.add(request_type, handler)
        self.fabric.listeners[address] = process, router
        return process

    async def _read_control(self, _table, timeout_s):
        await asyncio.sleep(0.002 if self.is_store_available else timeout_s)
        if not self.is_store_available:
            raise StoreUnavailableError("etcd is paused")
        return self.scenario.control, 1

    def _report_marks(self, *_):
        return MarksReport(HighWaterMarks(schedule_version=self.scenario.control.schedule_version))

    def _report_cache(self, *_):
        return RunStateCacheReport(RunStateCache(self.scenario.control))


def run_scenario(scenario, **options):
    async def run_with_cluster():
        cluster = TriggerCluster(**options)
        await asyncio.sleep(1)
        try:
            await scenario(cluster)
        finally:
            failures = [task.exception() for task in cluster.tasks if task.done()]
            for task in (tasks := asyncio.all_tasks() - {asyncio.current_task()}):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            assert not failures

    run_on_virtual_time(run_with_cluster())


def on_cluster(scenario):
    return lambda: run_scenario(scenario)


def count_dispositions(replies):
    return Counter(result.disposition for result, _ in replies)


@on_cluster
async def test_two_recorders_and_the_slots_frontends_hold_an_accepted_decision(cluster):
    result = await cluster.send_trigger(id="a", slots="7")
    assert (result.disposition, result.run_number, result.slots, result.unconfirmed_slots) == ("accepted", 1, "7", [])
    assert [list(frontend.recorded) for frontend in cluster.frontends] == [["a"], ["a"], [], []]
    assert [list(frontend.held) for frontend in cluster.frontends] == [["a"], ["a"], [], ["a"]]


@on_cluster
async def test_racing_repeats_with_other_ticks_give_one_decision(cluster):
    tick = cluster.get_present_tick()
    sends = (cluster.send_trigger(index % 3, id="a", tick=tick - index) for index in range(9))
    results = await asyncio.gather(*sends)
    assert Counter(result.disposition for result in results) == {"accepted": 1, "duplicate": 8}
    assert len({frontend.held["a"] for frontend in cluster.frontends}) == 1
    assert {result.start_tick for result in results} == {cluster.frontends[0].held["a"].start_tick}


@pytest.mark.parametrize("muted_index", [0, 1])
def test_a_muted_replica_does_not_mask_the_same_id_of_another(muted_index):
    async def send_from_two_replicas(cluster):
        decisions = [TriggerDecision(type="cosmic", id="a", tick=cluster.get_present_tick())]
        sends = (cluster.servers[0].dispatch_triggers(decisions, index == muted_index) for index in range(2))
        replies = await asyncio.gather(*sends)
        assert replies[1 - muted_index].results[0].disposition == "accepted"
        assert cluster.count_copies("a") == 2

    run_scenario(send_from_two_replicas)


@on_cluster
async def test_refused_decisions_with_one_id_get_their_own_reasons(cluster):
    decisions = [TriggerDecision(type="unknown", id="a"), TriggerDecision(type="cosmic", id="a", slots="99")]
    reply = await cluster.servers[0].dispatch_triggers(decisions, False)
    assert [result.disposition for result in reply.results] == ["unknown_type", "invalid_slots"]


@on_cluster
async def test_a_repeat_is_a_duplicate_while_the_rate_is_exceeded(cluster):
    results = [await cluster.send_trigger(type="slow", id=str(index)) for index in range(30)]
    assert results[-1].disposition == "rate_limited"
    assert (await cluster.send_trigger(type="slow", id="0")).disposition == "duplicate"
    assert (await cluster.send_trigger(type="cosmic")).disposition == "accepted"


@on_cluster
async def test_the_default_limit_passes_25_hz_with_bursts_of_100(cluster):
    for rate_hz, duration_s in [(25, 5), (100, 5), (25, 5), (100, 5)]:
        assert count_dispositions(await cluster.send_at_rate(rate_hz, duration_s)).keys() == {"accepted"}


@on_cluster
async def test_a_flood_through_all_servers_shares_one_limit_and_is_counted(cluster):
    replies = await cluster.send_at_rate(100, 20, lambda: cluster.random.randrange(3), type="slow")
    counts = count_dispositions(replies)
    assert counts.keys() == {"accepted", "rate_limited"}
    assert 200 <= counts["accepted"] <= 230
    assert len(cluster.frontends[3].held) == counts["accepted"]
    for frontend in cluster.frontends[:2]:
        assert count_refusals([frontend]) == {"rate_limited": counts["rate_limited"]}


@pytest.mark.parametrize("frontend_index", [0, 1, 3])
def test_a_paused_frontend_delays_no_reply_and_gets_its_decisions_later(frontend_index):
    async def pause_frontend(cluster):
        cluster.processes[frontend_index].is_paused = True
        replies = await cluster.send_at_rate(50, 4)
        assert max(latency_s for _, latency_s in replies) < MAX_REPLY_S
        for result, _ in replies:
            assert result.disposition == "accepted"
            assert result.unconfirmed_slots == [2 * frontend_index, 2 * frontend_index + 1]
            assert cluster.count_copies(result.id) == 2
        cluster.processes[frontend_index].resume()
        await asyncio.sleep(2)
        assert cluster.frontends[frontend_index].held.keys() == {result.id for result, _ in replies}
        assert (await cluster.send_trigger()).unconfirmed_slots == []

    run_scenario(pause_frontend)


@pytest.mark.parametrize("frontend_index", [0, 3])
def test_a_frontend_behind_a_cut_link_gets_its_decisions_through_a_readout_process(frontend_index):
    async def cut_link(cluster):
        cluster.set_cut("s1.invalid", f"f{frontend_index}.invalid")
        replies = await cluster.send_at_rate(25, 15)
        assert max(latency_s for _, latency_s in replies) < MAX_REPLY_S
        await asyncio.sleep(3)
        assert cluster.frontends[frontend_index].held.keys() == {result.id for result, _ in replies}

    run_scenario(cut_link)


@on_cluster
async def test_a_lone_recorder_accepts_and_the_others_get_copies_when_they_return(cluster):
    for server in SPEC.servers:
        for host in ("f0.invalid", "f1.invalid"):
            cluster.set_cut(server.host, host)
    assert (await cluster.send_trigger(id="a", slots="6")).disposition == "accepted"
    cluster.set_cut("s1.invalid", "f0.invalid", False)
    await asyncio.sleep(3)
    assert cluster.count_copies("a") == 2


@on_cluster
async def test_a_server_without_any_recorder_sends_the_client_on(cluster):
    for index in range(3):
        cluster.set_cut("s1.invalid", f"f{index}.invalid")
    with pytest.raises(UnavailableError, match="no front-end that records decisions answers"):
        await cluster.send_trigger(id="a")
    assert not cluster.frontends[3].held
    assert (await cluster.send_trigger(1, id="a")).disposition == "accepted"


@on_cluster
async def test_a_full_recorder_is_dead_time_and_leaves_no_trace(cluster):
    cluster.frontends[0].is_full = True
    result = await cluster.send_trigger()
    assert (result.disposition, "f0.invalid:1" in result.message) == ("busy", True)
    assert not any(frontend.held for frontend in cluster.frontends)
    assert count_refusals(cluster.frontends) == {"busy": 1}


@on_cluster
async def test_a_refusal_after_an_unanswered_submission_is_an_unknown_outcome(cluster):
    process, _ = cluster.fabric.listeners[SPEC.slots[0].frontend]

    async def answer_only_lookups(connection, request):
        reply = cluster.frontends[0].submit_decisions(connection, request)
        await asyncio.sleep(10 * len(request.submissions))
        return reply

    cluster.fabric.listeners[SPEC.slots[0].frontend] = process, (router := Router())
    router.add(SubmitDecisions, answer_only_lookups)
    cluster.servers[0] = cluster.start_server(0)
    cluster.frontends[1].is_full = True
    await asyncio.sleep(1)
    with pytest.raises(OutcomeUnknownError):
        await cluster.send_trigger(id="a")
    assert not count_refusals(cluster.frontends)
    assert cluster.count_copies("a") == 1


@on_cluster
async def test_without_etcd_a_restarted_server_learns_of_the_run_and_of_its_stop_from_the_agents(cluster):
    cluster.is_store_available = False
    cluster.servers[0] = cluster.start_server(0)
    await asyncio.sleep(1)
    replies = await cluster.send_at_rate(25, 15)
    assert count_dispositions(replies).keys() == {"accepted"}
    assert max(latency_s for _, latency_s in replies) < MAX_REPLY_S
    cluster.scenario.apply_transition(cluster.get_time_s(), transitions.stop_run, "main", None)
    await asyncio.sleep(2.5)
    assert (await cluster.send_trigger()).disposition == "no_run"


@on_cluster
async def test_a_server_that_cannot_learn_of_a_stop_accepts_nothing(cluster):
    cluster.is_store_available = False
    for host in ("s2.invalid", "s3.invalid"):
        cluster.set_cut("s1.invalid", host)
    await asyncio.sleep(2.6)
    with pytest.raises(UnavailableError, match="neither etcd nor most agents"):
        await cluster.send_trigger()


@on_cluster
async def test_a_run_that_another_server_has_just_started_takes_triggers(cluster):
    cluster.scenario.finish_run(cluster.get_time_s(), "main")
    await asyncio.sleep(1.1)
    cluster.scenario.apply_transition(
        cluster.get_time_s(), transitions.start_run, "main", cluster.scenario.get_run(1).settings, []
    )
    result = await cluster.send_trigger(tick=cluster.scenario.get_run(2).start_tick)
    assert (result.disposition, result.run_number) == ("accepted", 2)


def test_a_server_that_is_not_cabled_sends_through_a_readout_process():
    async def send_through_relay(cluster):
        for index in range(4):
            cluster.set_cut("s1.invalid", f"f{index}.invalid")
        result = await cluster.send_trigger()
        assert (result.disposition, result.unconfirmed_slots, cluster.count_copies(result.id)) == ("accepted", [], 2)

    slots = tuple(replace(slot, placement=PlacementSpec(rack="r2")) for slot in SPEC.slots)
    run_scenario(send_through_relay, spec=replace(SPEC, slots=slots))


@pytest.mark.parametrize("seed", range(12))
def test_each_result_matches_the_frontends_under_random_faults(seed):
    """Clients repeat a decision at other servers until they get a result. One front-end or link fails at a time."""

    async def inject_faults(cluster):
        while True:
            index, server = cluster.random.randrange(4), f"s{cluster.random.randint(1, 3)}.invalid"
            kind = cluster.random.choice(["pause", "cut", "full"])
            cluster.processes[index].is_paused = kind == "pause"
            cluster.set_cut(server, f"f{index}.invalid", kind == "cut")
            cluster.frontends[index].is_full = kind == "full"
            try:
                await asyncio.sleep(cluster.random.choice([0.05, 0.13, 0.5, 2]))
            finally:
                cluster.processes[index].resume()
                cluster.set_cut(server, f"f{index}.invalid", False)
                cluster.frontends[index].is_full = False
            await asyncio.sleep(cluster.random.random())

    async def send_until_answered(cluster, trigger_id):
        fields = {
            "id": trigger_id,
            "tick": cluster.get_present_tick(),
            "type": cluster.random.choice(["cosmic", "slow"]),
        }
        while True:
            try:
                return await cluster.send_trigger(cluster.random.randrange(3), **fields)
            except ApiError:
                await asyncio.sleep(0.1)

    async def check_promise(cluster):
        faults, sends = asyncio.create_task(inject_faults(cluster)), []
        for index in range(600):
            sends.append(asyncio.create_task(send_until_answered(cluster, str(index))))
            await asyncio.sleep(cluster.random.expovariate(40))
        results = await asyncio.gather(*sends)
        faults.cancel()
        await asyncio.sleep(5)
        accepted_ids = {result.id for result in results if result.disposition.has_record}
        assert 200 < len(accepted_ids) < len(results)
        assert all(frontend.held.keys() == accepted_ids for frontend in cluster.frontends)
        assert min(map(cluster.count_copies, accepted_ids)) >= 2
        refused = Counter(result.disposition for result in results if not result.disposition.has_record)
        assert count_refusals(cluster.frontends) == refused

    run_scenario(check_promise, seed=seed)


NO_RECORDER_XFAIL = pytest.mark.xfail(
    reason="refusals are stored only by the recorders, which are a module's first three front-ends",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the refusal is not recorded"),
)


@pytest.mark.parametrize("uncut_count", [2, *(pytest.param(count, marks=NO_RECORDER_XFAIL) for count in (3, 4))])
def test_cannot_cut_is_recorded_as_dead_time(uncut_count):
    async def refuse_trigger(cluster):
        uncut_frontends = {slot.frontend for slot in SPEC.slots[: 2 * uncut_count]}
        cluster.servers[0]._context.clock.uncut_frontends = uncut_frontends
        assert (await cluster.send_trigger()).disposition == "cannot_cut"
        await asyncio.sleep(1)
        assert count_refusals(cluster.frontends) == {"cannot_cut": 1}, "the refusal is not recorded"

    run_scenario(refuse_trigger)


@pytest.mark.xfail(
    reason="one module has both copies, and an exclusion has no tail; see journal/bugs/exclusion-drops-triggers.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^no copy of the accepted decision is captured"),
)
def test_accepted_decision_is_captured_although_its_module_is_excluded_before_its_tick():
    async def exclude_first_module(cluster):
        tick = cluster.get_present_tick() + to_ticks(0.5)
        assert (await cluster.send_trigger(id="a", slots="0", tick=tick)).disposition == "accepted"
        cluster.scenario.apply_transition(cluster.get_time_s(), exclude_slots, frozenset(range(4)), True, "repair")
        await asyncio.sleep(2)
        # A front-end appends the decision at its tick. Front-end N has the slots 2N and 2N + 1.
        slots = [slot for slot in spec.slots_by_id if "a" in cluster.frontends[slot // 2].recorded]
        coverages = [compute_coverage(cluster.scenario.get_run(1), slot).get(Stream.DECISIONS) for slot in slots]
        is_captured = any(clip_ranges(item.requested, tick, tick + 1) for item in coverages if item)
        assert is_captured, "no copy of the accepted decision is captured"

    second_module = '  - name: m2\n    frontends:\n      - {address: "f2'
    spec = load_config(CONFIG_TEXT.replace('      - {address: "f2', second_module))
    run_scenario(exclude_first_module, spec=spec)
