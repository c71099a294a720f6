"""Ticks that leave the ring while an alert waits for a frozen API server were requested in time."""

import pytest

from runctl.model.schedule import list_timely_ranges
from runctl.model.ticks import to_ticks
from runctl.protocol.windows import DeliverWindows, DeliveryReceipt
from runctl.runs.dumps import build_alert, renew_acceptance
from tests.simulation.virtual_cluster import build_spec


def is_timely(spec, alert):
    ranges = list_timely_ranges([alert.build_window()], to_ticks(spec.ring_depth_s), spec.grid_ticks)
    return ranges == [(alert.start_tick, alert.stop_tick)]


@pytest.mark.parametrize(("delay_s", "trigger_age_s"), [(9, 0), (0, 9)])
def test_only_a_delay_before_the_sending_makes_an_alert_late(api, delay_s, trigger_age_s):
    alerts = []

    def accept_windows(_, request):
        alerts.extend(filter(None, [request.alert]))
        return DeliveryReceipt(request.alert, api.held_slots)

    api.router.add(DeliverWindows, accept_windows)
    parameters = {"issued_tick": api._get_present_tick() - to_ticks(delay_s)}
    body = {"id": "burst", "trigger_age_s": trigger_age_s}
    assert (
        api.create_http_client(api.expert_token).post("/api/v1/alerts", params=parameters, json=body).status_code == 200
    )
    assert is_timely(api.spec, alerts[-1]) == (trigger_age_s == 0)


def test_renewed_acceptance_is_as_timely_as_the_first():
    spec = build_spec(2, 10.0)
    alert = build_alert(spec, "burst", "source", None, to_ticks(1000), is_drill=False)
    assert is_timely(spec, renew_acceptance(spec, alert, to_ticks(1009)))
