from tests.support.cli import run_cli_json


def test_short_chaos_run_breaks_no_promise(tmp_path):
    arguments = ("bench", "chaos", "--faults", 25, "--seed", 1, "--directory", tmp_path)
    [trial] = run_cli_json(None, *arguments, timeout_s=400)["trials"]
    assert (trial["violations"], trial["audit_ok"], trial["lost_ticks"]) == ([], True, "0")
    assert (trial["fault_count"], trial["healthy_moves"]) == (25, 0)
    assert trial["overlapping_fault_count"] > 0
    assert trial["audited_bytes"] > 0
    assert trial["client_operation_count"] > 0
    assert trial["health_claim_count"] > 0 and trial["acknowledged_alert_count"] > 0
    assert 0 < trial["peak_unsaved_age_s"] < 10
    assert trial["resources"].keys() >= {"agent", "api", "archiver", "controller", "etcd", "readout", "storage"}
    assert list(tmp_path.iterdir()) == []
