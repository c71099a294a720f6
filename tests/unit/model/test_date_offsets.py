"""A date that has a UTC offset but no time of day."""

import contextlib
from datetime import UTC, datetime

import pytest

from runctl.model.times import parse_timestamp


@pytest.mark.xfail(
    reason="datetime.fromisoformat accepts any character between the date and the time",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the offset is parsed as a time of day"),
)
def test_offset_of_a_date_is_applied_or_refused():
    with contextlib.suppress(ValueError):
        time = parse_timestamp("2030-01-31+01:00")
        assert time == datetime(2030, 1, 30, 23, tzinfo=UTC), "the offset is parsed as a time of day"
