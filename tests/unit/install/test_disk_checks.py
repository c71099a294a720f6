from runctl.install.bundles import load_bundle
from runctl.install.doctor import Verdict, check_disks
from tests.support.bundles import build_loopback_config, write_worker_bundle


def test_doctor_reports_disks_that_are_missing_or_not_mounted(tmp_path):
    config = build_loopback_config()
    config["sites"][0]["racks"][1]["servers"][0]["disks"] = [{"path": "missing"}, {"path": "unmounted"}]
    (tmp_path / "unmounted").mkdir()
    results = {
        result.check: result for result in check_disks(load_bundle(write_worker_bundle(tmp_path, config), tmp_path))
    }
    assert results["disk missing"].result is Verdict.FAILED
    assert "mount the disk" in results["disk missing"].detail
    assert results["disk unmounted"].result is not Verdict.OK
