"""A run's trigger statistics in status, its description and the metrics."""

import pytest

from runctl.api_server.trigger_index import TriggerCounts
from runctl.api_server.triggers import statistics
from runctl.model.ticks import to_ticks
from runctl.runs import transitions
from tests.support.run_control import ControlScenario
from tests.support.waiting import wait_until
from tests.unit.api.test_triggers import frontend  # noqa: F401

COUNTS = TriggerCounts(70, 4, 1, {"rate_limited": 20, "expired": 5, "prescaled": 900}, 24.5, is_final=False)


def test_dead_time_is_the_refused_share_of_the_unpaused_time_without_the_prescale():
    scenario = ControlScenario()
    scenario.start_run(100)
    scenario.apply_transition(150, transitions.pause_run, "a", None)
    result = statistics.compute_statistics(scenario.get_run(1), COUNTS, to_ticks(170))
    assert (result.dead_fraction, result.prescaled_count) == (0.25, 900)
    assert result.mean_rate_hz == pytest.approx(1.5, rel=0.01)
    assert {reason: entry.dead_s for reason, entry in result.dead_time.items()} == pytest.approx(
        {"rate_limited": 10, "expired": 2.5}, rel=0.01
    )


def test_a_run_without_triggers_or_time_has_no_dead_time():
    scenario = ControlScenario()
    scenario.start_run(100)
    result = statistics.compute_statistics(scenario.get_run(1), TriggerCounts(0, 0, 0, {}, 0, False), to_ticks(99))
    assert (result.mean_rate_hz, result.dead_fraction, result.dead_time) == (0, 0, {})


@pytest.mark.usefixtures("frontend")
def test_status_the_run_and_the_metrics_show_the_counts(api, run_command, monkeypatch):
    async def count_records(*_):
        return COUNTS

    monkeypatch.setattr(statistics, "count_trigger_records", count_records)
    api.client.send_triggers([{"type": "cosmic"}, {"type": "other"}])
    wait_until(lambda: api.client.get_status().partitions[0].triggers)
    for command in (["status"], ["describe", "run", 1]):
        text = run_command(*command).stdout
        assert "24.50 Hz now" in text
        assert "70 complete, 4 incomplete, 1 pending" in text
        assert "rate_limited 20.00% (20 refused" in text
    lines = api.create_http_client(api.expert_token).get("/metrics").text.splitlines()
    assert {
        'runctl_trigger_rate_hertz{partition="main"} 24.5',
        'runctl_trigger_records{partition="main",state="incomplete"} 4.0',
        'runctl_trigger_refusals{partition="main",reason="expired"} 5.0',
        'runctl_trigger_dead_seconds{partition="main",reason="busy"} 0.0',
        'runctl_trigger_decisions_total{disposition="unknown_type",type=""} 1.0',
    } <= set(lines)
