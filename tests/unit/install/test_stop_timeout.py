"""systemd waits for the agent for as long as the agent waits for its processes."""

import re

import pytest

from runctl.install.bundles import UNIT_FILE
from tests.support.bundles import build_loopback_config, write_worker_bundle

SYSTEMD_DEFAULT_TIMEOUT_S = 90
TERMINATION_TIMEOUT_S = 300


@pytest.mark.xfail(
    reason="the unit sets no TimeoutStopSec",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^systemd kills the agent after 90 s"),
)
def test_stop_timeout_of_the_unit_exceeds_every_termination_timeout(tmp_path):
    process = {"name": "slow", "command": ["true"], "termination_timeout_s": TERMINATION_TIMEOUT_S}
    bundle_directory = write_worker_bundle(tmp_path, build_loopback_config() | {"processes": [process]})
    match = re.search(r"^TimeoutStopSec=(infinity|[0-9.]+)", (bundle_directory / UNIT_FILE).read_text(), re.MULTILINE)
    timeout_s = float(match[1]) if match else SYSTEMD_DEFAULT_TIMEOUT_S
    assert timeout_s > TERMINATION_TIMEOUT_S, f"systemd kills the agent after {timeout_s} s"
