"""The alarms and events that the controller derives from losses."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import Transaction
from tests.simulation.health_checks import read_alarms, restart_active_controllers, run_health_script, sample_health
from tests.simulation.scenario import settle_runs


def acknowledge_alarm(cluster, key):
    alarm = replace(read_alarms(cluster)[key], acknowledged_by="operator")
    cluster.store.apply_transaction(Transaction({}, {ALARMS.build_key(key): ALARMS.encode(alarm)}))


@pytest.mark.parametrize(("kind", "event_kind"), [("run", "run_stopped"), ("dump", "dump_ended")])
def test_loss_has_an_event_and_an_alarm_that_stays_until_acknowledged(kind, event_kind):
    async def play_script(cluster, operator):
        await (operator.start_run() if kind == "run" else operator.send_alert())
        await asyncio.sleep(1.2)
        cluster.inject_frontend_fault("frontend-link-down", slots=[1], duration_s=0.5)
        await asyncio.sleep(0.6)
        await settle_runs(cluster, operator)
        restart_active_controllers(cluster)
        assert (await sample_health(cluster, operator, 16))[-1].health == "healthy"

        [event] = [event for event in cluster.read_table(EVENTS).values() if event.kind == event_kind]
        assert "lost 0.55 slot-seconds on slots 1 (frontend_down)" in event.message
        key = f"data_lost/{kind}/1"
        assert read_alarms(cluster)[key].cleared_time is None
        acknowledge_alarm(cluster, key)
        await asyncio.sleep(4)
        assert key not in read_alarms(cluster)

    run_health_script(play_script)


def test_acknowledged_loss_of_an_open_run_is_new_when_another_slot_loses_data():
    async def play_script(cluster, operator):
        await operator.start_run()
        for slot in (1, 2):
            await asyncio.sleep(1)
            cluster.inject_frontend_fault("frontend-link-down", slots=[slot], duration_s=0.3)
            await asyncio.sleep(3)
            assert read_alarms(cluster)["data_lost/run/1"].acknowledged_by is None
            acknowledge_alarm(cluster, "data_lost/run/1")

    run_health_script(play_script)
