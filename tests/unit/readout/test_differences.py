"""A recipient that merges partial reports knows what it would know from complete ones."""

from hypothesis import given
from hypothesis import strategies as st

from runctl.model.extents import Extent, merge_extents
from runctl.model.gaps import Gap, GapReason, merge_gaps
from runctl.protocol.leases import CaptureState, SlotProgress, StreamProgress
from runctl.readout.core.differences import MAX_REPEATED_COUNT, list_new_entries, subtract_progress
from tests.support.leases import SLOT, STREAM, build_replicas

RANGES = st.builds(lambda start, length: (start, start + length), st.integers(0, 60), st.integers(1, 4))
EXTENTS = st.builds(lambda ticks, epoch: Extent(*ticks, epoch, tuple(build_replicas("ab"))), RANGES, st.integers(1, 2))
LOSSES = st.builds(lambda ticks: Gap(*ticks, GapReason.RING_OVERRUN), RANGES)


def build_progress(extents, losses):
    return SlotProgress(SLOT, 1, CaptureState.CAPTURING, 0, 0, [StreamProgress(STREAM, extents, losses, [], None, 0)])


@given(st.lists(st.integers(0, 9), unique=True).map(sorted), st.lists(st.integers(0, 9), unique=True).map(sorted))
def test_new_entries_are_exactly_those_that_are_not_known(entries, known_entries):
    assert list_new_entries(entries, known_entries) == [entry for entry in entries if entry not in known_entries]


@given(st.lists(st.tuples(st.lists(EXTENTS, max_size=4), st.lists(LOSSES, max_size=2))))
def test_partial_reports_add_up_to_the_complete_one(additions):
    extents, losses, received_extents, received_losses, previous = [], [], [], [], None
    for added_extents, added_losses in additions:
        extents, losses = merge_extents(extents + added_extents), merge_gaps(losses + added_losses)
        progress = build_progress(extents, losses)
        sent, previous = subtract_progress(progress, previous), progress
        [log] = sent.streams
        received_extents = merge_extents(received_extents + log.extents)
        received_losses = merge_gaps(received_losses + log.losses)
        assert (received_extents, received_losses) == (extents, losses)
        assert sent.is_partial or sent == progress
        assert len(log.extents + log.losses) <= max(MAX_REPEATED_COUNT, len(added_extents + added_losses))
