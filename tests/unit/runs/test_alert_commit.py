from itertools import permutations

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LIVE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import StoreUnavailableError, build_prefix_range
from runctl.model.ticks import to_ticks
from runctl.runs.alert_commit import commit_alerts, commit_first_alert
from runctl.runs.dumps import build_alert, sort_acceptances
from runctl.runs.tables import CONTROL
from tests.support.memory_store import MemoryStore
from tests.support.run_control import SPEC
from tests.support.storage_node import run_in_loop


async def commit_alert(mirror, commit, spec, alert):
    return (await commit_alerts(mirror, commit, spec, [alert]))[alert]


@run_in_loop
async def test_alert_is_not_recorded_in_a_store_whose_rollback_the_mirror_has_not_noticed():
    mirror = Mirror(MemoryStore(), build_prefix_range(LIVE_PREFIX))
    snapshot = mirror.store.take_snapshot()
    first, second = (build_alert(SPEC, str(time_s), "source", None, to_ticks(time_s), False) for time_s in (100, 900))
    await commit_alert(mirror, mirror.commit, SPEC, first)
    mirror.store.restore_snapshot(snapshot)
    with pytest.raises(StoreUnavailableError, match="older than the cluster"):
        await commit_alert(mirror, mirror.commit, SPEC, second)
    assert not mirror.store.entries


@run_in_loop
async def test_alert_that_a_later_one_overtakes_keeps_its_look_back():
    mirror = Mirror(MemoryStore(), build_prefix_range(LIVE_PREFIX))
    for time_s in (51, 50):
        alert = build_alert(SPEC, str(time_s), "source", None, to_ticks(time_s), False)
        await commit_alert(mirror, mirror.commit, SPEC, replace(alert, is_provisional=True))
    assert mirror.get_view(CONTROL).get().dumps[1].start_tick == to_ticks(45)


@run_in_loop
async def test_second_window_of_an_id_is_recorded_once_and_only_if_it_was_acknowledged():
    mirror = Mirror(MemoryStore(), build_prefix_range(LIVE_PREFIX))
    first, second, third = (build_alert(SPEC, "x", "source", None, to_ticks(time_s), False) for time_s in (50, 53, 56))
    for alert in (first, second, second, replace(third, is_provisional=True)):
        assert (await commit_alert(mirror, mirror.commit, SPEC, alert)).dump_number == 1
    dump = mirror.get_view(CONTROL).get().dumps[1]
    assert (dump.start_tick, dump.stop_tick, dump.alert_count) == (first.start_tick, second.stop_tick, 2)


@pytest.mark.parametrize("recorded_count", [0, 1, 70])
@run_in_loop
async def test_batches_give_the_same_records_as_one_transaction_per_alert(recorded_count):
    """Each ID has two real windows and a drill, and the first `recorded_count` alerts are recorded already."""
    alerts = [
        build_alert(SPEC, str(index), f"source-{index}", None, to_ticks(100 + 60 * index + delay_s), is_drill)
        for index in range(40)
        for delay_s, is_drill in [(0, False), (1, True), (3, False)]
    ]
    serial, batched = (Mirror(MemoryStore(), build_prefix_range(LIVE_PREFIX)) for _ in range(2))
    expected = {alert: await commit_alert(serial, serial.commit, SPEC, alert) for alert in alerts}
    await commit_alerts(batched, batched.commit, SPEC, alerts[:recorded_count])
    revision = batched.store.revision
    assert await commit_alerts(batched, batched.commit, SPEC, alerts) == expected
    assert batched.store.revision - revision <= 3
    assert batched.get_view(CONTROL).get().dumps == serial.get_view(CONTROL).get().dumps


@pytest.mark.parametrize("copy_count", [1, 40])
@pytest.mark.parametrize("order", list(permutations(range(4))))
@run_in_loop
async def test_overlapping_alerts_form_one_dump_in_any_order(order, copy_count):
    """After an outage, API servers can try any of them before the run controller records its batch."""
    first = build_alert(SPEC, "0", "source", None, to_ticks(100), False)
    interval_ticks = (first.stop_tick - first.start_tick) * 2 // 3
    mirror = Mirror(MemoryStore(), build_prefix_range(LIVE_PREFIX))
    alerts = [
        build_alert(SPEC, f"{index}-{copy}", "source", None, first.accepted_tick + index * interval_ticks, False)
        for copy in range(copy_count)
        for index in order
    ]
    records = [await commit_first_alert(mirror, mirror.commit, SPEC, alert) for alert in alerts]
    assert records[0].dump_number == 1 and not any(records[1:])
    await commit_alerts(mirror, mirror.commit, SPEC, sort_acceptances(alerts))
    [dump] = mirror.get_view(CONTROL).get().dumps.values()
    assert (dump.start_tick, dump.stop_tick) == (first.start_tick, max(alert.stop_tick for alert in alerts))
    assert dump.alert_count == len(alerts)
