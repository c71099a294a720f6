import os

from runctl.model.timing import derive_timing
from tests.support.cli import run_cli_json


def test_demo_on_two_cores_loses_nothing_and_rejects_stale_writes(tmp_path, attach_cluster):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    try:
        report = run_cli_json(None, "demo", "--keep", "--directory", tmp_path, expected_code=None)
    finally:
        os.sched_setaffinity(0, cores)
    cluster = attach_cluster(report["directory"])
    assert (report["lost_ticks"], report["audit_ok"], report["dump_state"]) == ("0", True, "complete")
    assert report["ok"]
    assert cluster.client.get_status().stale_write_count >= report["rejected_stale_writes"] > 0
    assert derive_timing(cluster.spec).standby_delay_s < report["peak_unsaved_age_s"] < 10
    assert report["console_url"] in cluster.client.settings.list_console_urls()
