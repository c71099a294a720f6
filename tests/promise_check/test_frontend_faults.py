from tests.promise_check.report import assert_promises
from tests.promise_check.scenario import Scenario, record_scenario


def test_replies_stay_true_through_a_wrong_frontend_clock_and_a_dead_link(tmp_path):
    steps = Scenario.advance_frontend_clock, Scenario.cut_frontend_link
    report = assert_promises(record_scenario(tmp_path, "small", seed=1, dump_duration_s=3, steps=steps), tmp_path)
    assert all(report["coverage"][key] for key in ("slot_outage_count", "dump_count"))
