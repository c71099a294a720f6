from tests.support.cli import run_cli_json


def test_short_chaos_run_on_two_cells_breaks_no_promise(tmp_path):
    arguments = ("bench", "chaos", "--profile", "two-cells", "--faults", 25, "--seed", 1, "--directory", tmp_path)
    [trial] = run_cli_json(None, *arguments, timeout_s=500)["trials"]
    assert (trial["violations"], trial["audit_ok"], trial["lost_ticks"]) == ([], True, "0")
    assert (trial["fault_count"], trial["healthy_moves"]) == (25, 0)
