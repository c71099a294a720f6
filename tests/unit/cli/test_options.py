import subprocess
import sys
from datetime import UTC, datetime, timedelta

import pytest

from runctl.api.errors import BadInputError
from runctl.cli.options import parse_duration, parse_time


@pytest.mark.parametrize(("text", "expected_s"), [("90", 90), ("1.5s", 1.5), ("1h30m", 5400), ("250ms", 0.25)])
def test_parse_duration(text, expected_s):
    assert parse_duration(text) == expected_s


@pytest.mark.parametrize("text", ["", "-5", "nan", "inf", "5x", "1h30", "h"])
def test_invalid_duration_is_bad_input(text):
    with pytest.raises(BadInputError, match="invalid duration"):
        parse_duration(text)


@pytest.mark.parametrize("text", ["2030-01-31T08:00:00Z", "2030-01-31 08:00", "2030-01-31T09:00+01:00", "1896076800"])
def test_parse_absolute_time(text):
    assert parse_time(text) == datetime(2030, 1, 31, 8, tzinfo=UTC)


def test_parse_age():
    assert abs(datetime.now(UTC) - timedelta(hours=2) - parse_time("2h")) < timedelta(minutes=1)


def test_status_command_imports_no_server_or_numerical_library():
    code = "import sys, runctl.cli.main, runctl.cli.status, runctl.client.client; print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert not modules & {"fastapi", "uvicorn", "aiohttp", "numpy", "h5py", "cryptography", "pyroute2"}
