"""The uptime of a period whose start equals its end."""

import contextlib

import pytest

from runctl.api.errors import BadInputError
from runctl.model.live_time import LiveState
from tests.support.live_time import store_live_time


@pytest.mark.xfail(
    reason="the fraction of an empty period is 0",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the empty period misses the goal"),
)
def test_empty_period_is_refused_or_misses_no_goal(api):
    tick = store_live_time(api, [(LiveState.LIVE, 200)], age_s=300)
    with contextlib.suppress(BadInputError):
        assert api.client.report_uptime(tick, tick).detector.meets_goal is not False, "the empty period misses the goal"
