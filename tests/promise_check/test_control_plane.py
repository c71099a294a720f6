from tests.promise_check.report import assert_promises
from tests.promise_check.scenario import Scenario, record_scenario


def test_nothing_is_lost_with_starved_controllers_or_after_a_start_just_before_an_outage(tmp_path):
    steps = (
        Scenario.starve_active_controller,
        Scenario.starve_all_controllers,
        Scenario.start_run_before_control_outage,
        Scenario.resume_run_before_control_outage,
    )
    report = assert_promises(record_scenario(tmp_path, "small", seed=1, dump_duration_s=3, steps=steps), tmp_path)
    assert report["coverage"]["loss_reasons"] == []
