"""A rebuilt log trims only new, unexplained losses that no data precedes."""

import pytest

from runctl.log.commit import LogFacts, SlotDecision
from runctl.log.forgotten_trims import trim_unexplained_losses
from runctl.model.gaps import Gap, GapReason
from runctl.model.leases import LogState, SlotRecord
from tests.support.leases import SLOT, STREAM, build_extent

EXPLAINED = Gap(10, 20, GapReason.FRONTEND_DOWN)


@pytest.mark.parametrize(
    ("old_final_tick", "final_tick", "data_tick", "requested_tick", "expected_tick", "expected_ranges"),
    [
        (0, 50, 40, 40, 40, []),
        (0, 50, 0, 40, None, [(20, 40)]),
        (0, 30, 40, 40, 30, [(30, 40)]),
        (0, 50, 40, 30, 30, [(30, 40)]),
        (30, 50, 40, 40, 40, [(20, 30)]),
    ],
)
def test_trim_replaces_only_final_losses_before_the_first_data(
    old_final_tick, final_tick, data_tick, requested_tick, expected_tick, expected_ranges
):
    record = SlotRecord(SLOT, logs={STREAM: LogState(final_tick)})
    decision = SlotDecision(record, losses={STREAM: [EXPLAINED, Gap(20, 40, GapReason.RING_OVERRUN)]})
    facts = LogFacts(committed_extents=[build_extent(data_tick, data_tick + 10)])
    trim_unexplained_losses(decision, STREAM, facts, old_final_tick, [(0, requested_tick)], [GapReason.RING_OVERRUN])
    assert decision.trimmed_ticks.get(STREAM) == expected_tick
    assert decision.losses[STREAM] == [EXPLAINED, *(Gap(*ticks, GapReason.RING_OVERRUN) for ticks in expected_ranges)]
