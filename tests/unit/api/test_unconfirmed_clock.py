"""An API server that starts while the only front-end's clock is wrong."""

import pytest

from runctl.api.errors import UnavailableError
from runctl.model.ticks import to_seconds, to_ticks
from tests.support.waiting import wait_until

DAY_S = 86400


@pytest.mark.parametrize("error_s", [DAY_S, -DAY_S])
def test_commands_wait_for_the_corrected_clock_and_alerts_get_a_second_window(api, error_s):
    true_tick = api.client.get_status().present_tick
    api.frontend_error_ticks = to_ticks(error_s)
    client = api.create_client(endpoints=[api.start_server("second")], failover_timeout_s=0.5)
    with pytest.raises(UnavailableError, match="not confirmed yet"):
        client.exclude_slots([0], "noisy")
    assert "not confirmed" in client.send_alert("relative").warnings[0]
    client.send_alert("absolute", trigger_time=api.spec.convert_tick_to_time(true_tick - to_ticks(1)))

    api.frontend_error_ticks = 0
    wait_until(lambda: sorted(dump.alert_count for dump in client.list_dumps()) == [2, 2], timeout_s=10)
    lookback_s = to_seconds(true_tick - client.get_dump(2).start_tick)
    assert lookback_s == pytest.approx(api.spec.dump.pretrigger_s + 1, abs=0.1)
