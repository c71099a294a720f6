"""The lowest ring headroom of a failover."""

from runctl.health.cell.failovers import Failover
from runctl.protocol.leases import CaptureState, SlotProgress


def test_failover_lasts_until_the_headroom_of_the_new_owner_stops_falling():
    failover = Failover(start_time=0.0, min_ring_headroom_s=10.0)
    failover.record_move(7, 2, ["s1", "s2"])
    reports = [
        # The replaced owner, then the new owner before it can measure anything.
        (1, CaptureState.CAPTURING, 3.0),
        (2, CaptureState.RECOVERING, 10.0),
        (2, CaptureState.RECOVERING, 10.0),
        (2, CaptureState.CAPTURING, 9.4),
        (2, CaptureState.CAPTURING, 9.1),
        (2, CaptureState.CAPTURING, 9.8),
    ]
    for epoch, state, headroom_s in reports:
        assert failover.unfinished_epochs == {7: 2}
        failover.record_report(SlotProgress(7, epoch, state, 10 - headroom_s, headroom_s, []))
    assert (failover.unfinished_epochs, failover.min_ring_headroom_s) == ({}, 9.1)
