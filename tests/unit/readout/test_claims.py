"""Which of the ranges that a process could read it claims. Times are seconds."""

import pytest

from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.readout.core.claims import (
    HELP_DELAY_S,
    BacklogHistory,
    ReadCandidate,
    grant_candidates,
    limit_slots,
    select_help,
)
from tests.support.leases import STREAM


def build_candidate(slot, start_s, **fields):
    return ReadCandidate((slot,), STREAM, to_ticks(start_s), to_ticks(start_s + 1), 1000, to_ticks(1))._replace(
        **fields
    )


@pytest.mark.parametrize(("own_start_s", "expected_slots"), [(101.25, []), (101.3, [1]), (105, [1, 2])])
def test_process_helps_only_with_a_backlog_that_is_clearly_older_than_its_own(own_start_s, expected_slots):
    selected = select_help([build_candidate(2, 103), build_candidate(1, 101)], to_ticks(own_start_s), [], 2)
    assert [candidate.slots[0] for candidate in selected] == expected_slots


@pytest.mark.parametrize(("helped_slots", "expected_slots"), [([], [1]), ([2], [2]), ([3], [])])
def test_process_with_one_spare_slot_does_not_take_turns(helped_slots, expected_slots):
    selected = select_help([build_candidate(2, 103), build_candidate(1, 101)], to_ticks(105), helped_slots, 1)
    assert [candidate.slots[0] for candidate in selected] == expected_slots


def test_window_goes_to_the_oldest_ticks_but_stops_no_forced_or_negligible_read():
    candidates = [build_candidate(slot, 103 - slot) for slot in range(3)]
    candidates += [build_candidate(3, 104, byte_count=1), build_candidate(4, 105, is_forced=True)]

    def grant_bytes(claimed_bytes):
        return {
            grant.slots[0]: grant.byte_count
            for grant in grant_candidates(candidates, 2000, 2000, claimed_bytes, to_ticks(0.5))
        }

    assert grant_bytes(600) == {2: 1000, 1: 500, 3: 1, 4: 1000}
    assert grant_bytes(1900) == {3: 1, 4: 1000}


def test_older_triggered_ticks_get_only_what_a_dump_leaves_of_the_window():
    candidates = [build_candidate(0, 100, stream=Stream.TRIGGERED), build_candidate(1, 105, stream=Stream.RAW)]
    grants = grant_candidates(candidates, 1500, 1500, 0, to_ticks(0.1))
    assert [(grant.stream, grant.end_tick) for grant in grants] == [
        (Stream.RAW, to_ticks(106)),
        (Stream.TRIGGERED, to_ticks(100.6)),
    ]


def test_backlog_tick_is_remembered_for_the_help_delay():
    history = BacklogHistory()
    history.record_backlog(100, now=0.0)
    history.record_backlog(200, now=0.1)
    times = [HELP_DELAY_S + offset_s for offset_s in (-0.05, 0.05, 0.15)]
    assert [history.find_oldest_tick(now) for now in times] == [100, 200, MAX_TICK]


def test_group_that_exceeds_the_capacity_keeps_its_first_slots():
    [candidate] = limit_slots([build_candidate(1, 101, slots=(1, 2, 3, 4))], [9], 3)
    assert (candidate.slots, candidate.byte_count) == ((1, 2), 500)
