"""A front-end that answers wrongly loses no data that its rings hold, and the alarm names the real cause."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LOSSES
from runctl.etcd.shift_tables import ALARMS
from runctl.model.gaps import GapReason
from runctl.model.health import Health, compute_health
from runctl.model.identifiers import Address, NodeKind, Stream
from runctl.model.ticks import to_seconds, to_ticks
from runctl.protocol.queries import GetHealth, GetLogLayouts, GetSlots
from runctl.runs import dumps
from runctl.runs.tables import CONTROL
from tests.simulation import scenario
from tests.simulation.faults import restart_nodes
from tests.simulation.health_checks import (
    list_health_changes,
    restart_active_controllers,
    run_health_script,
    sample_health,
)
from tests.simulation.scenario import settle_runs, wait_until_capturing
from tests.simulation.test_lookback import read_last_dump
from tests.simulation.test_loss_reasons import run_lossy_script
from tests.simulation.virtual_cluster import FRONTEND, build_spec

DAY_S = 86400
SECOND_FRONTEND = Address("second-frontend", 7300)


@pytest.fixture
def second_frontend(monkeypatch):
    """It serves slot 2."""

    def build_two_frontend_spec(*arguments):
        spec = build_spec(*arguments)
        return replace(spec, slots=(*spec.slots[:2], replace(spec.slots[2], frontend=SECOND_FRONTEND)))

    monkeypatch.setattr(scenario, "build_spec", build_two_frontend_spec)


def read_alarm_causes(cluster):
    return "; ".join(alarm.condition.cause for alarm in cluster.read_table(ALARMS).values())


def read_owners(cluster):
    return [cluster.read_slot_record(slot).owner for slot in cluster.spec.slots_by_id]


async def fetch_health(operator):
    return compute_health((await operator.controller.call(GetHealth())).conditions)


async def fetch_slot_states(operator):
    return [slot.state for slot in (await operator.controller.call(GetSlots())).slots]


async def fetch_losses(operator, slot=1):
    layouts = (await operator.controller.call(GetLogLayouts())).layouts
    return next(layout.losses for layout in layouts if (layout.slot, layout.stream) == (slot, Stream.REDUCED))


@pytest.mark.parametrize("options", [{"offset_s": DAY_S}, {"offset_s": -DAY_S}, {"offset_s": 8}, {"rate": 3}], ids=str)
@pytest.mark.parametrize("frontend_count", [1, 2])
def test_clock_that_is_wrong_for_a_second_loses_nothing_and_raises_an_alarm(request, frontend_count, options):
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        owners = read_owners(cluster)
        cluster.inject_frontend_fault("frontend-clock", duration_s=1, **options)
        await operator.send_alert()
        await asyncio.sleep(4)
        assert not await fetch_losses(operator)
        assert f"the clock of front-end {FRONTEND}" in read_alarm_causes(cluster)
        await asyncio.sleep(10)
        assert (await fetch_health(operator), read_owners(cluster)) == (Health.HEALTHY, owners)

    if frontend_count == 2:
        request.getfixturevalue("second_frontend")
    scenario.run_script(play_script)


def test_processes_that_restart_while_the_only_frontend_is_a_day_ahead_keep_the_cluster_clock():
    async def play_script(cluster, operator):
        await asyncio.sleep(2)
        cluster.inject_frontend_fault("frontend-clock", offset_s=DAY_S, duration_s=4)
        for names in zip(cluster.list_controllers(None), cluster.list_names(NodeKind.READOUT), strict=True):
            restart_nodes(cluster, cluster.list_server_daemons(names))
            await asyncio.sleep(1)
        assert (await operator.controller.call(GetHealth())).present_tick <= cluster.get_present_tick()
        await asyncio.sleep(2)

    scenario.run_script(play_script)


@pytest.mark.parametrize("offset_s", [DAY_S, 30, -30])
def test_cold_start_while_the_only_frontend_is_wrong_loses_nothing(monkeypatch, offset_s):
    async def play_script(cluster, operator, _):
        await operator.start_run()
        await asyncio.sleep(1)
        cluster.inject_frontend_fault("frontend-clock", offset_s=offset_s, duration_s=3)
        for change_node in (cluster.kill_node, cluster.start_node):
            for name in cluster.nodes:
                change_node(name)
        await asyncio.sleep(12)
        await settle_runs(cluster, operator)
        assert not await fetch_losses(operator)

    run_lossy_script(play_script, monkeypatch)


def test_dump_that_a_wrong_first_clock_put_a_day_ahead_blocks_nothing_after_the_correction():
    async def play_script(cluster, operator):
        await operator.start_run()
        cluster.inject_frontend_fault("frontend-clock", offset_s=DAY_S, duration_s=5)
        for change_node in (cluster.kill_node, cluster.start_node):
            for name in cluster.nodes:
                change_node(name)
        await asyncio.sleep(3)
        wrong_tick = (await operator.controller.call(GetHealth())).present_tick
        assert wrong_tick > cluster.get_present_tick() + to_ticks(DAY_S - 1)
        await operator.record_alert(dumps.build_alert(cluster.spec, "id", "source", None, wrong_tick, False))
        await asyncio.sleep(30)
        assert await fetch_health(operator) is Health.HEALTHY, read_alarm_causes(cluster)
        await operator.send_alert()
        await asyncio.sleep(cluster.spec.dump.duration_s + 1)
        await operator.stop_run()
        await asyncio.sleep(1)
        control = cluster.read_table(CONTROL)[CONTROL.prefix]
        assert (control.runs, list(control.dumps), control.is_dump_in_progress) == ({}, [1], False)
        assert not cluster.read_table(LOSSES)

    run_health_script(play_script)


@pytest.mark.parametrize("offset_s", [30, -30])
def test_dump_covers_its_alert_while_one_of_two_clocks_is_wrong(monkeypatch, second_frontend, offset_s):
    async def play_script(cluster, operator, _):
        cluster.inject_frontend_fault("frontend-clock", SECOND_FRONTEND, offset_s=offset_s)
        await asyncio.sleep(40)
        present_tick = (await operator.controller.call(GetHealth())).present_tick
        await operator.record_alert(dumps.build_alert(cluster.spec, "id", "source", None, present_tick, False))
        lookback_s = to_seconds(cluster.get_present_tick() - read_last_dump(cluster).start_tick)
        assert lookback_s == pytest.approx(cluster.spec.dump.pretrigger_s, abs=0.1)
        assert f"the clock of front-end {SECOND_FRONTEND} was measured 30.0 s" in read_alarm_causes(cluster)
        assert await fetch_slot_states(operator) == ["capturing", "capturing", "frontend_unreachable"]
        await settle_runs(cluster, operator)

    run_lossy_script(play_script, monkeypatch)


@pytest.mark.parametrize("options", [{"offset_s": 2}, {"offset_s": -0.7}, {"rate": 1.05}], ids=str)
def test_fragments_that_continue_a_stream_are_saved_while_their_clock_disagrees(second_frontend, options):
    async def play_script(cluster, operator):
        cluster.inject_frontend_fault("frontend-clock", SECOND_FRONTEND, **options)
        await asyncio.sleep(35)
        assert await fetch_health(operator) is Health.AT_RISK

    scenario.run_script(play_script)


def test_stopped_clock_has_the_effects_of_a_frontend_that_is_down(monkeypatch):
    async def play_script(cluster, operator, _):
        await operator.start_run()
        await asyncio.sleep(1)
        owners, period = read_owners(cluster), cluster.inject_frontend_fault("frontend-clock", rate=0)
        await asyncio.sleep(3)
        assert await fetch_slot_states(operator) == ["frontend_unreachable"] * 3
        assert await fetch_health(operator) is Health.DEGRADED
        await asyncio.sleep(37)
        (gap,) = await fetch_losses(operator)
        assert (gap.reason, to_seconds(gap.end_tick - gap.start_tick)) == ("frontend_down", pytest.approx(29, abs=1))
        assert read_owners(cluster) == owners
        cluster.end_frontend_fault(period)
        await wait_until_capturing(cluster, operator)
        await settle_runs(cluster, operator)

    run_lossy_script(play_script, monkeypatch)


def test_lasting_offset_of_all_frontends_is_adopted_with_an_alarm(monkeypatch):
    async def play_script(cluster, operator, oracle):
        await operator.start_run()
        await asyncio.sleep(1)
        get_previous_tick = cluster.get_present_tick
        cluster.get_present_tick = lambda: get_previous_tick() + to_ticks(37)
        oracle.frontend_outages.append((get_previous_tick(), get_previous_tick() + to_ticks(37 + 30)))
        await asyncio.sleep(3)
        # Outages are measured in ticks, so the step would count toward the 3 s that detection may take.
        oracle.recorder.claims.clear()
        await asyncio.sleep(32)
        assert "the cluster clock stepped by +37.0 s" in read_alarm_causes(cluster)
        assert await fetch_slot_states(operator) == ["capturing"] * 3
        assert [gap.reason for gap in await fetch_losses(operator)] == [GapReason.FRONTEND_DOWN]
        await settle_runs(cluster, operator)

    run_lossy_script(play_script, monkeypatch)


def test_ticks_that_repeat_after_a_step_back_are_degraded_under_any_controller():
    async def play_script(cluster, operator):
        await operator.start_run()
        await asyncio.sleep(1)
        period = cluster.inject_frontend_fault("frontend-clock", offset_s=-3600)
        await asyncio.sleep(50)
        for _ in range(3):
            assert (await operator.controller.call(GetHealth())).present_tick < period.start_tick
            assert "they have saved later ticks than the present" in read_alarm_causes(cluster)
            assert await fetch_health(operator) is Health.DEGRADED
            restart_active_controllers(cluster)
            await asyncio.sleep(5)
        cluster.end_frontend_fault(period)
        await asyncio.sleep(20)
        assert await fetch_health(operator) is Health.HEALTHY

    run_health_script(play_script)


def test_reply_of_another_type_affects_only_the_slots_of_its_frontend(second_frontend):
    async def play_script(cluster, operator):
        await asyncio.sleep(1)
        owners = read_owners(cluster)
        cluster.inject_frontend_fault("frontend-corrupt", SECOND_FRONTEND, corruption="reply-type", duration_s=3.5)
        await asyncio.sleep(3)
        assert await fetch_slot_states(operator) == ["capturing", "capturing", "frontend_unreachable"]
        assert f"front-end {SECOND_FRONTEND} answered a clock request" in read_alarm_causes(cluster)
        assert read_owners(cluster) == owners

    scenario.run_script(play_script)


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(
    ("kind", "options", "expected_state", "expected_cause"),
    [
        ("frontend-corrupt", {"corruption": "payload-checksum"}, "capturing", "wrong payload checksums"),
        ("frontend-corrupt", {"corruption": "chunk-checksum"}, "frontend_unreachable", "chunks with wrong checksums"),
        ("frontend-link-down", {}, "frontend_unreachable", "only gaps"),
    ],
)
def test_faulty_stream_is_named_in_and_between_runs(
    monkeypatch, is_running, kind, options, expected_state, expected_cause
):
    async def play_script(cluster, operator, _):
        await operator.start_run()
        await asyncio.sleep(1)
        if not is_running:
            await settle_runs(cluster, operator)
        owners = read_owners(cluster)
        cluster.inject_frontend_fault(kind, slots=[1], duration_s=6, **options)
        await asyncio.sleep(2)
        assert await fetch_slot_states(operator) == ["capturing", expected_state, "capturing"]
        await asyncio.sleep(3)
        assert expected_cause in read_alarm_causes(cluster)
        # Only a wrong chunk checksum can be the fault of the owner's hardware.
        assert read_owners(cluster) == owners or options == {"corruption": "chunk-checksum"}
        await wait_until_capturing(cluster, operator)
        await settle_runs(cluster, operator)
        assert bool(await fetch_losses(operator)) == (is_running and kind == "frontend-link-down")

    run_lossy_script(play_script, monkeypatch)


@pytest.mark.parametrize("offset_s", [-30, -DAY_S])
def test_cold_start_with_a_clock_that_is_behind_does_not_hide_a_stalled_run(offset_s):
    async def play_script(cluster, operator):
        cluster.inject_frontend_fault("frontend-clock", offset_s=offset_s)
        await operator.start_run()
        for change_node in (cluster.kill_node, cluster.start_node):
            for name in cluster.nodes:
                change_node(name)
        assert list_health_changes(await sample_health(cluster, operator, 10), after_s=3) == [Health.DEGRADED]

    run_health_script(play_script)


def test_first_clock_that_is_slightly_ahead_records_no_loss_early():
    async def play_script(cluster, _):
        period = cluster.inject_frontend_fault("frontend-clock", offset_s=0.9)
        for change_node in (cluster.kill_node, cluster.start_node):
            for name in cluster.nodes:
                change_node(name)
        await asyncio.sleep(2.5)
        cluster.end_frontend_fault(period)
        cluster.inject_frontend_fault("frontend-corrupt", corruption="reply-type", duration_s=6)
        await asyncio.sleep(6)

    scenario.run_script(play_script, is_tolerated=False)
