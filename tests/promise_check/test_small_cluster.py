from tests.promise_check.report import assert_promises
from tests.promise_check.scenario import Scenario, record_scenario


def test_promises_hold_through_rack_losses_killed_leaders_and_a_blackout(tmp_path):
    steps = (
        Scenario.fail_controller_rack,
        Scenario.kill_leaders_before_backfill,
        Scenario.fail_rack_without_control_plane,
        Scenario.cut_all_power,
    )
    report = assert_promises(record_scenario(tmp_path, "small", seed=1, dump_duration_s=8, steps=steps), tmp_path)
    assert all(
        report["coverage"][key] for key in ("retried_call_count", "dump_count", "payload_bytes", "final_fragment_count")
    )
