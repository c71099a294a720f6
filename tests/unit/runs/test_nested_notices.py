"""The listener and the API handle only ValueError, so no notice may raise anything else."""

import contextlib
import sys

from runctl.runs.notices import decode_notice, parse_notice


def is_accepted(depth):
    with contextlib.suppress(ValueError):
        return bool(parse_notice(decode_notice(b'{"alert_type": ' + b"[" * (depth - 1) + b"]" * (depth - 1) + b"}")))
    return False


def test_deeply_nested_notice_is_unreadable_at_every_depth():
    assert list(filter(is_accepted, range(2, sys.getrecursionlimit() + 10))) == list(range(2, 101))


def test_trigger_time_at_the_limits_of_the_calendar_raises_nothing():
    for text in ("0001-01-01T00:00:00+23:59", "9999-12-31T23:59:60-23:59"):
        assert parse_notice({"id": "a", "trigger_time": [text, "2027-01-01T00:00:00Z"]}).id == "a"
