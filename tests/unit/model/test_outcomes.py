"""The rules that judge a slot, on scripted observations."""

from types import SimpleNamespace

import pytest

from runctl.model.gaps import Gap, GapReason
from runctl.model.outcomes import OutcomeTracker, SlotObservation, SlotOutcome
from runctl.model.ticks import to_ticks

TIMING = SimpleNamespace(progress_interval_s=0.25, flush_interval_s=0.1)


class ScriptedSlot:
    """A slot with a 10 s ring that has kept up for 20 s."""

    def __init__(self):
        self.tracker, self.now, self.age_s, self.headroom_s = OutcomeTracker(), 0.0, 0.1, 9.9
        self.send_reports(20, speed=1)

    def send_reports(self, duration_s, speed, **fields):
        """Save `speed` seconds of data per second, and return the last outcome."""
        for _ in range(round(duration_s / 0.25)):
            self.now += 0.25
            self.headroom_s = min(9.9, self.headroom_s + 0.25 * (speed - 1))
            self.age_s = min(self.age_s + 0.25, 10 - self.headroom_s)
            observation = SlotObservation(
                slot=0, unsaved_age_s=self.age_s, ring_headroom_s=self.headroom_s, has_progressed=speed > 0, **fields
            )
            self.tracker.record_observation(observation, self.now, TIMING)
            outcome = self.assess_slot()
        return outcome

    def assess_slot(self, delay_s=0):
        self.now += delay_s
        return self.tracker.assess_slots({0}, self.now, to_ticks(self.now), TIMING).get(0)


def test_slot_without_an_observation_is_unreported():
    assert OutcomeTracker().assess_slots({0}, 0.0, None, TIMING) == {0: SlotOutcome.UNREPORTED}


def test_stall_shows_after_2_s_and_clears_after_3_good_seconds():
    slot = ScriptedSlot()
    assert slot.send_reports(1.75, speed=0) is None
    assert slot.send_reports(0.25, speed=0) is SlotOutcome.STALLED
    assert slot.send_reports(2.75, speed=10) is SlotOutcome.STALLED
    assert slot.send_reports(0.5, speed=1) is None


@pytest.mark.parametrize(("report_age_s", "expected_delay_s"), [(0, 2), (1, 1)])
def test_silence_counts_from_the_time_of_the_last_report(report_age_s, expected_delay_s):
    slot = ScriptedSlot()
    slot.headroom_s -= report_age_s
    slot.send_reports(5, speed=1, report_age_s=report_age_s)
    assert slot.assess_slot(expected_delay_s - 0.25) is None
    assert slot.assess_slot(0.25) is SlotOutcome.UNREPORTED


def test_look_back_that_catches_up_slowly_has_no_outcome():
    slot = ScriptedSlot()
    slot.headroom_s = 1
    assert {slot.send_reports(0.25, speed=1.2) for _ in range(200)} == {None}


@pytest.mark.parametrize(("speed", "detection_s"), [(0.5, 3), (0.95, 20)])
def test_falling_headroom_becomes_an_overrun_2_s_before_it_ends(speed, detection_s):
    slot = ScriptedSlot()
    outcome = slot.send_reports(detection_s, speed)
    while outcome is SlotOutcome.FALLING_BEHIND:
        outcome = slot.send_reports(0.25, speed)
    assert outcome is SlotOutcome.OVERRUNNING
    assert slot.headroom_s / (1 - speed) == pytest.approx(2, abs=0.3)


def test_stall_does_not_clear_while_headroom_keeps_falling():
    slot = ScriptedSlot()
    slot.send_reports(2.5, speed=0)
    assert slot.send_reports(6, speed=0.5) is SlotOutcome.STALLED


@pytest.mark.parametrize(
    ("lost_s", "reason", "expected_outcome"),
    [
        (0.1, GapReason.FRONTEND_DOWN, SlotOutcome.SMALL_LOSS),
        (0.101, GapReason.FRONTEND_DOWN, SlotOutcome.LOSING),
        (5, GapReason.ALERT_LATE, None),
    ],
)
def test_loss_counts_once_and_for_10_s(lost_s, reason, expected_outcome):
    slot = ScriptedSlot()
    for _ in range(2):
        slot.tracker.record_loss(0, Gap(to_ticks(slot.now - lost_s), to_ticks(slot.now), reason))
    assert slot.send_reports(9, speed=1) is expected_outcome
    assert slot.send_reports(4.25, speed=1) is None
