"""The keys that a recovery of an empty store writes before the backup is restored."""

import pytest

from runctl.api.errors import ApiError
from runctl.etcd.shift_tables import CONFIG_FILES, CONFIGS, RECOVERED_CONFIG_CHANGE, ConfigRecord
from runctl.etcd.store import Transaction
from runctl.model.live_time import LiveState, build_segment
from runctl.model.ticks import to_ticks
from runctl.runs.live_time_records import DAY_TICKS, LIVE_TIME, get_day_start
from tests.unit.api.test_store_backup import put_values


def replace_generation_with_placeholder(api):
    """Leave generation 1 as a recovery writes it: without its file, time, operator and changes."""
    record = ConfigRecord(generation=1, time=1.0, operator="controller", changes=[RECOVERED_CONFIG_CHANGE])
    transaction = Transaction({}, {CONFIGS.build_key(1): CONFIGS.encode(record)}, [CONFIG_FILES.build_key(1)])
    api.run_coroutine(api.store.commit(transaction))


@pytest.mark.xfail(
    reason="live time has one key per day, and a restore skips a key that the store has",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the live time of the backup is dropped"),
)
def test_restore_merges_the_live_time_of_one_day(api, tmp_path):
    day_tick = get_day_start(api.client.get_status().present_tick) - DAY_TICKS

    def put_live_time(start_s, end_s):
        segment = build_segment(LiveState.LIVE, day_tick + to_ticks(start_s), day_tick + to_ticks(end_s))
        put_values(api, {LIVE_TIME.build_key(day_tick): LIVE_TIME.encode([segment])})

    put_live_time(0, 100)
    api.client.back_up_store(tmp_path / "backup")
    put_live_time(200, 210)
    api.client.restore_store(tmp_path / "backup")
    report = api.client.report_uptime(day_tick, day_tick + to_ticks(210))
    assert report.supernova_live_s == 110, "the live time of the backup is dropped"


@pytest.mark.xfail(
    reason="a restore skips a key that the store has",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the placeholder remains"),
)
def test_restore_replaces_the_placeholder_of_a_generation(api, tmp_path):
    key = CONFIGS.build_key(1)
    expected = CONFIGS.decode(api.store.get_entry(key).value)
    api.client.back_up_store(tmp_path / "backup")
    replace_generation_with_placeholder(api)
    api.client.restore_store(tmp_path / "backup")
    assert CONFIGS.decode(api.store.get_entry(key).value) == expected, "the placeholder remains"


@pytest.mark.xfail(
    reason="a generation without a file gets the error of one that does not exist",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the current generation is called unknown"),
)
def test_generation_whose_file_is_lost_is_not_called_unknown(api):
    replace_generation_with_placeholder(api)
    with pytest.raises(ApiError) as error:
        api.client.get_config()
    assert "unknown generation" not in str(error.value), "the current generation is called unknown"
