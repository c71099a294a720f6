import json

from tests.support.cli import run_cli_json

TRIGGER_TYPES = [
    {"name": "limited", "before_s": 0.001, "after_s": 0.002, "max_rate_hz": 2},
    {"name": "prescaled", "before_s": 0.01, "after_s": 0.05, "prescale": 2},
]


def test_each_accepted_trigger_has_one_record_and_each_refused_one_is_dead_time(tmp_path):
    options = (
        "--faults",
        12,
        "--seed",
        2,
        "--directory",
        tmp_path,
        "--set",
        f"trigger_types={json.dumps(TRIGGER_TYPES)}",
    )
    [trial] = run_cli_json(None, "bench", "chaos", *options, timeout_s=400)["trials"]
    assert (trial["violations"], trial["audit_ok"], trial["lost_ticks"]) == ([], True, "0")
    assert trial["trigger_outcomes"].keys() >= {"accepted", "prescaled"}
    assert trial["trigger_record_states"]["complete"] > 0
