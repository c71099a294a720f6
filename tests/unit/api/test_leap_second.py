"""A change of `utc_offset_s`, as at a leap second."""

import pytest
from msgspec.structs import replace

from runctl.model.ticks import to_ticks
from tests.support.waiting import wait_until
from tests.unit.api.test_restored_history import build_run, put_runs


@pytest.mark.xfail(
    reason="every tick is converted with the present utc_offset_s",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the start time has moved"),
)
def test_finished_run_keeps_its_start_time(api):
    start_tick = api.client.get_status().present_tick - to_ticks(3600)
    put_runs(api, replace(build_run(1), start_tick=start_tick, stop_tick=start_tick + to_ticks(60)))
    expected_time = api.client.get_run(1).start_time
    api.apply_edit(lambda config: config.update(utc_offset_s=1))
    wait_until(lambda: api.client.get_clock().utc_offset_s == 1)
    assert api.client.get_run(1).start_time == expected_time, "the start time has moved"
