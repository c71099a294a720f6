"""When a writer is replaced, and when its lease is retired."""

import pytest

from runctl.controller.slots.eviction import CRASH_WINDOW_S, MAX_RETIREMENT_DELAY_S, Cause, SlotHistory, WriterStatus
from runctl.model.leases import SlotRecord, WriterRole
from tests.support.leases import SLOT, build_lease

TIMEOUT_S = 3
SAVING = WriterStatus(is_current=True, is_working=True, is_saving=True)
IDLE = WriterStatus(is_current=True, is_working=True)
SILENT = WriterStatus(is_at_fault=True)
# Its front-end or its storage nodes fail for every server.
BLOCKED = WriterStatus(is_current=True)


def find_eviction(timeline, history=None):
    """`timeline` has the owner's and the standby's status for each second. Return the first eviction of the owner."""
    history = history or SlotHistory()
    for now, (owner, standby) in enumerate(timeline):
        statuses = {"owner": owner, "standby": standby}
        history.observe_writers(statuses, now)
        if cause := history.find_cause("owner", statuses, now, TIMEOUT_S):
            return now, cause
    return None


@pytest.mark.parametrize(
    ("owner", "standby", "expected"),
    [
        (WriterStatus(has_exited=True), IDLE, (0, Cause.EXITED)),
        (WriterStatus(is_current=True, is_working=True, must_leave=True), IDLE, (0, Cause.OPERATOR)),
        (SILENT, SAVING, (4, Cause.SUPERSEDED)),
        (BLOCKED, SAVING, (4, Cause.SUPERSEDED)),
        (WriterStatus(is_at_fault=True, earliest_failure_time=2), SAVING, (6, Cause.SUPERSEDED)),
        (SILENT, SILENT, (4, Cause.STALLED)),
        (BLOCKED, BLOCKED, None),
        (SAVING, SAVING, None),
        (SAVING, SILENT, None),
    ],
)
def test_eviction_rules(owner, standby, expected):
    assert find_eviction([(owner, standby)] * 60) == expected


def test_repeated_short_stalls_do_not_accumulate():
    assert find_eviction(([(SILENT, SAVING)] * 3 + [(SAVING, IDLE)]) * 10) is None


def test_standby_that_recovers_first_from_a_shared_fault_waits_for_the_whole_timeout():
    assert find_eviction([(BLOCKED, BLOCKED)] * 10 + [(BLOCKED, SAVING)] * 10) == (13, Cause.SUPERSEDED)


def test_moves_that_do_not_help_become_less_frequent():
    delays = []
    for move_count in range(4):
        history = SlotHistory()
        for _ in range(move_count):
            history.record_move(Cause.STALLED, 0)
        delays.append(find_eviction([(SILENT, SILENT)] * 60, history)[0])
    assert delays == [4, 4, 7, 13]


def test_slot_is_isolated_from_its_third_crash_until_the_window_ends():
    history = SlotHistory()
    for now in range(3):
        assert not history.is_isolated(now)
        history.record_move(Cause.EXITED, now)
    assert history.is_isolated(2) and not history.is_isolated(2 + CRASH_WINDOW_S)


@pytest.mark.parametrize(
    ("outgoing", "owner", "now", "is_expected"),
    [
        (WriterStatus(has_exited=True), SILENT, 0, True),
        (SAVING, IDLE, 0, False),
        (SAVING, SAVING, 0, True),
        (SILENT, SILENT, 0, False),
        (SILENT, BLOCKED, 0, True),
        (WriterStatus(is_current=True, has_only_copy=True), SAVING, MAX_RETIREMENT_DELAY_S - 1, False),
        (WriterStatus(is_current=True, has_only_copy=True), SAVING, MAX_RETIREMENT_DELAY_S, True),
    ],
)
def test_replaced_writer_is_retired_when_no_data_depends_on_it(outgoing, owner, now, is_expected):
    leases, history = (build_lease(1, WriterRole.OUTGOING), build_lease(2)), SlotHistory()
    statuses = {leases[0].writer: outgoing, leases[1].writer: owner}
    history.observe_writers(statuses, 0)
    assert history.can_retire(SlotRecord(SLOT, leases=leases), leases[0], statuses, now) == is_expected
