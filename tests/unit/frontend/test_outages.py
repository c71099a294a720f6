"""Which ticks an outage explains. Times are seconds, and the tick that leaves the ring has the same number."""

import pytest

from runctl.frontend.outages import OutageTracker, RingObservation
from runctl.model.gaps import GapReason
from runctl.model.ticks import MAX_TICK, to_ticks


def observe_ring(time):
    return RingObservation(time, to_ticks(time), to_ticks(0.25))


@pytest.mark.parametrize(
    ("time", "has_recovered", "running_time", "expected_end_tick"),
    [
        pytest.param(102, False, 0, MAX_TICK, id="silent"),
        pytest.param(102, True, 0, to_ticks(102.5), id="recovered"),
        pytest.param(102, True, 102, to_ticks(101), id="paused"),
        pytest.param(103, False, 0, to_ticks(101), id="unconfirmed"),
    ],
)
def test_outage_ends_where_the_writer_has_last_seen_it(time, has_recovered, running_time, expected_end_tick):
    tracker = OutageTracker(GapReason.FRONTEND_DOWN)
    tracker.record_evidence(observe_ring(100), usable_time=98)
    tracker.update_end(observe_ring(100.5), False, 0)
    tracker.update_end(observe_ring(time), has_recovered, running_time)
    assert [(gap.start_tick, gap.end_tick) for gap in tracker.list_gaps()] == [(to_ticks(98), expected_end_tick)]
