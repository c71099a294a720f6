import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LIVE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import StoreUnavailableError, build_prefix_range
from runctl.model.ticks import to_ticks
from runctl.runs.alert_commit import commit_alert
from runctl.runs.dumps import build_alert
from runctl.runs.tables import CONTROL
from tests.support.memory_store import MemoryStore
from tests.support.run_control import SPEC
from tests.support.storage_node import run_in_loop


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
