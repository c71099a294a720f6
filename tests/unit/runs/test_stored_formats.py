"""Records that the first release stored. Later releases must still read them."""

import json
from pathlib import Path

import pytest

from runctl.agent.alerts import load_alerts
from runctl.model.formats import UnsupportedFormatError
from runctl.runs.tables import ALERTS, CONTROL, build_alert_key
from tests.support.run_control import describe_coverage

SAMPLES_DIRECTORY = Path(__file__).parent / "samples"


def test_stored_records_are_read(scenario):
    records = json.loads((SAMPLES_DIRECTORY / "records_v1.json").read_bytes())
    scenario.values = {key: json.dumps(value).encode() for key, value in records.items()}
    assert scenario.control.get_current_run("a") == scenario.get_run(1)
    assert describe_coverage(scenario.get_run(1), 0) == [(100, 110, "requested"), (110, None, "excluded")]
    assert describe_coverage(scenario.get_dump(1), 0) == [(115, 220, "requested")]
    assert ALERTS.decode(scenario.values[build_alert_key("alert-120", False)]).dump_number == 1


def test_window_is_a_drill_only_if_it_says_so():
    old_record = json.loads((SAMPLES_DIRECTORY / "records_v1.json").read_bytes())[CONTROL.build_key()]
    values = [json.dumps(old_record).encode(), (SAMPLES_DIRECTORY / "drill_window.json").read_bytes()]
    assert [CONTROL.decode(value).dumps[1].windows[0].is_drill for value in values] == [False, True]


def test_alert_file_is_read_and_a_newer_version_is_refused(tmp_path):
    assert [alert.id for alert in load_alerts(SAMPLES_DIRECTORY / "agent_alerts_v1.json")] == ["alert-120"]
    (tmp_path / "newer.json").write_text('{"format_version": 2, "alerts": "another layout"}')
    with pytest.raises(UnsupportedFormatError, match="format_version=2"):
        load_alerts(tmp_path / "newer.json")
