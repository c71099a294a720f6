"""A subset of overlapping alerts requests the same as all of them."""

import math

from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.model.schedule import Exclusion, Schedule, list_timely_ranges
from runctl.model.ticks import merge_ranges, to_ticks
from runctl.runs.covering import select_covering, select_covering_alerts
from runctl.runs.dumps import build_alert
from runctl.runs.exclusions import add_alert_windows
from tests.support.run_control import SPEC


def build_timed_alert(time_s, trigger_age_s=0, delay_s=0, is_drill=False, is_provisional=False):
    tick = to_ticks(1000 + time_s)
    alert = build_alert(SPEC, str(time_s), "source", tick - to_ticks(trigger_age_s), tick, is_drill)
    return replace(alert, delay_ticks=to_ticks(delay_s), is_provisional=is_provisional)


def summarize_requests(alerts, exclusion):
    windows = [alert.build_window() for alert in alerts]
    return (
        merge_ranges((window.start_tick, window.stop_tick) for window in windows),
        list_timely_ranges(windows, to_ticks(SPEC.ring_depth_s), SPEC.grid_ticks),
        add_alert_windows(Schedule(exclusions=(exclusion,)), windows, SPEC.grid_ticks).exclusions,
    )


ALERTS = st.builds(
    build_timed_alert, st.integers(0, 300), st.integers(0, 30), st.integers(0, 9), st.booleans(), st.booleans()
)


@given(st.lists(ALERTS, max_size=30), st.integers(0, 400))
def test_subset_has_the_same_ticks_timeliness_and_deferred_exclusions(alerts, exclusion_time_s):
    exclusion = Exclusion(slots=frozenset([0]), start_tick=to_ticks(1000 + exclusion_time_s), operator="operator")
    incremental = []
    for alert in alerts:
        incremental = select_covering_alerts([*incremental, alert])
    for subset in (select_covering_alerts(alerts), incremental):
        for is_selected in (
            lambda alert: alert.is_drill,
            lambda alert: not alert.is_drill,
            lambda alert: not (alert.is_drill or alert.is_provisional),
        ):
            expected = summarize_requests(filter(is_selected, alerts), exclusion)
            assert summarize_requests(filter(is_selected, subset), exclusion) == expected


def test_series_needs_a_few_alerts_per_dump_duration():
    alerts = [build_timed_alert(index / 10, trigger_age_s=index % 3) for index in range(2500)]
    assert len(select_covering(alerts)) <= 4 * math.ceil(250 / SPEC.dump.duration_s)
