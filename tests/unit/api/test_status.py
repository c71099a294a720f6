"""`status` in normal operation and in outages."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from runctl.api_server import status_cache
from runctl.etcd.store import Transaction, build_prefix_range
from runctl.model.control import ControlRecord, PartitionRecord, PartitionState
from runctl.model.health import Condition, Health
from runctl.model.schedule import Exclusion
from runctl.runs.tables import CONTROL
from tests.support.memory_store import MemoryStore
from tests.support.waiting import wait_until


def store_control(api, control):
    api.run_coroutine(api.store.commit(Transaction({}, {CONTROL.build_key(): CONTROL.encode(control)})))


def build_running_control(run_number):
    return ControlRecord(partitions={"main": PartitionRecord(state=PartitionState.RUNNING, run_number=run_number)})


def test_status_has_the_documented_fields(api, run_command):
    exclusion = Exclusion(slots=frozenset({3, 2}), start_tick=1, operator="admin", reason="noise")
    store_control(api, ControlRecord(exclusions=(exclusion,)))
    status = run_command("status", "--json").parse_json()
    assert (status["health"], status["reasons"], status["excluded"]) == ("healthy", [], [2, 3])
    assert status["active_controller"] == "s1"
    assert status["present_tick"].isdecimal()
    assert status["partitions"] == [
        {"name": "main", "state": "initial", "health": "healthy", "run_number": None, "modules": ["m1", "m2"]}
    ]
    assert "2-3 (admin: noise)" in run_command("status").stdout


def test_health_is_per_partition(api):
    partitions = [{"name": "a", "modules": ["m1"]}, {"name": "b", "modules": ["m2"]}]
    api.apply_edit(lambda config: config.update(partitions=partitions))
    api.conditions = [Condition(key="k", health=Health.DEGRADED, cause="slot 4 is down", remedy="fix", modules=("m2",))]
    wait_until(lambda: api.client.get_status().health is Health.DEGRADED)
    status = api.client.get_status()
    assert [partition.health for partition in status.partitions] == [Health.HEALTHY, Health.DEGRADED]
    assert status.reasons == ["slot 4 is down; remedy: fix"]


@pytest.mark.parametrize(
    ("key", "expected_causes"),
    [("slots_no_capacity", ["rack", "slots", "spare"]), ("slots_frontend_unreachable", ["slots", "rack", "spare"])],
)
def test_root_cause_precedes_only_the_reasons_that_it_can_explain(api, key, expected_causes):
    api.conditions = [
        Condition(key="storage_slow", health=Health.HEALTHY, cause="notice", remedy=""),
        Condition(key="no_spare_capacity", health=Health.AT_RISK, cause="spare", remedy=""),
        Condition(key=key, health=Health.DEGRADED, cause="slots", remedy=""),
        Condition(key="rack_down/r1", health=Health.HEALTHY, cause="rack", remedy=""),
    ]
    reasons = wait_until(lambda: api.client.get_status().reasons)
    assert [reason.split(";")[0] for reason in reasons] == expected_causes


def test_run_state_is_current_although_the_watch_lags_and_clients_poll(api):
    watch_range = api.store.watch_range
    api.store.watch_range = lambda _prefix, revision: watch_range(build_prefix_range("/no-such-prefix"), revision)
    api.store.get_delay_s = lambda: 0.002
    client = api.create_client(endpoints=[api.start_server("second")])
    with ThreadPoolExecutor(4) as executor:
        polls = [executor.submit(client.get_status) for _ in range(200)]
        for run_number in range(1, 30):
            store_control(api, build_running_control(run_number))
            assert client.get_status().partitions[0].run_number == run_number
    assert all(poll.result().health is Health.HEALTHY for poll in polls)
    assert api.health_request_count < len(polls)


def test_status_reads_etcd_once_for_the_token_and_the_run_state(api):
    get_keys, key_lists = api.store.get_keys, []

    async def record_read(keys, *arguments):
        key_lists.append(keys)
        return await get_keys(keys, *arguments)

    def is_read_shared():
        key_lists.clear()
        api.client.get_status()
        return [CONTROL.build_key()] not in key_lists

    api.store.get_keys = record_read
    wait_until(is_read_shared)


def test_health_is_fetched_again_after_an_exclusion_or_a_mute_but_not_after_a_transition(api, monkeypatch):
    monkeypatch.setattr(status_cache, "derive_timing", lambda _: SimpleNamespace(progress_interval_s=3600))
    api.client.get_status()
    initial_count = api.health_request_count
    exclusions = (Exclusion(slots=frozenset({2}), start_tick=1, operator="admin", reason="noise"),)
    controls = [
        build_running_control(1),
        ControlRecord(exclusions=exclusions),
        ControlRecord(exclusions=exclusions, muted_sources={"trigger": "noise"}),
    ]
    for expected_count, control in enumerate(controls, initial_count):
        store_control(api, control)
        api.client.get_status()
        assert api.health_request_count == expected_count


def test_health_is_fetched_again_after_an_apply(api, monkeypatch):
    monkeypatch.setattr(status_cache, "derive_timing", lambda _: SimpleNamespace(progress_interval_s=3600))
    generation = api.client.get_status().generation
    api.conditions = [Condition(key="storage_copy_missing", health=Health.AT_RISK, cause="no copy", remedy="none")]
    api.apply_edit(lambda config: config.update(ring_depth_s=20))
    wait_until(lambda: api.client.get_status().generation > generation)
    assert api.client.get_status().health is Health.AT_RISK


def test_status_and_alarms_name_each_outage_and_recover(api):
    store_control(api, build_running_control(7))
    api.stop_controller()
    wait_until(lambda: api.client.get_status().active_controller is None)
    assert "cannot reach an active controller" in api.client.get_status().reasons[0]

    api.store.is_available = False
    status = api.client.get_status()
    assert (status.health, status.store_leader, status.partitions[0].run_number) == (Health.DEGRADED, None, 7)
    assert "quorum" in status.reasons[0]
    assert [alarm.key for alarm in api.client.list_alarms()] == ["store_unavailable"]

    restarted = api.create_client(endpoints=[api.start_server("second")])
    assert restarted.get_status().partitions[0].state == "unknown"

    api.store.is_available = True
    api.start_controller()
    wait_until(lambda: restarted.get_status().health is Health.HEALTHY)
    assert restarted.get_status().partitions[0].run_number == 7
    assert restarted.list_alarms() == []


def test_client_prefers_a_server_that_reaches_etcd(api):
    api.store = MemoryStore()
    api.store.is_available = False
    isolated_endpoint = api.start_server("isolated")
    assert not api.create_client(endpoints=[isolated_endpoint]).get_status().is_store_available
    assert api.create_client(endpoints=[isolated_endpoint, api.endpoint]).get_status().is_store_available
