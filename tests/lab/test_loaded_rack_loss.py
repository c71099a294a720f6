import pytest

from tests.support.cli import run_cli_json


def test_rack_loss_in_a_lookback_at_60_percent_of_the_sustained_rate_loses_nothing(tmp_path):
    options = ["--load", 0.6, "--trials", 1, "--seed", 1, "--set", "dump.duration_s=3", "--directory", tmp_path]
    [trial] = run_cli_json(None, "bench", "loaded-rack-loss", *options, timeout_s=300)["trials"]
    assert trial["offered_bytes_per_s"] == pytest.approx(0.6 * trial["roofline_bytes_per_s"])
    assert trial["is_fault_in_lookback"] and trial["orphaned_slots"] > 0
    assert (trial["lost_ticks"], trial["audit_ok"], trial["healthy_moves"]) == ("0", True, 0)
    assert trial["lookback_min_ring_headroom_s"] > 2
