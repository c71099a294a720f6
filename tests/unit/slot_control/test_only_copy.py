import pytest

from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.protocol.leases import CaptureState, SlotProgress, StreamProgress
from runctl.slot_control.placement.writers import holds_expiring_ticks


@pytest.mark.parametrize(("age_s", "expected"), [(None, False), (2, False), (14, True)])
def test_queued_ticks_that_have_left_the_ring_count_although_the_writer_reports_full_headroom(age_s, expected):
    queued = [(to_ticks(100 - age_s), to_ticks(101 - age_s))] if age_s else []
    log = StreamProgress(Stream.REDUCED, [], [], queued, None, 0)
    progress = SlotProgress(0, 1, CaptureState.CAPTURING, 0.0, 10.0, [log], report_tick=to_ticks(100))
    assert holds_expiring_ticks(progress, ring_depth_s=10) == expected
