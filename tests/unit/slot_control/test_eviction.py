"""When a slot gets an auxiliary writer, when a writer is replaced, and when its lease is retired."""

import pytest
from msgspec.structs import replace

from runctl.model.leases import SlotRecord, WriterRole
from runctl.model.timing import MAX_RETENTION_S
from runctl.slot_control.placement.eviction import (
    CRASH_WINDOW_S,
    Cause,
    SlotHistory,
    WriterStatus,
)
from runctl.slot_control.placement.grants import ACTIVE_ROLES
from tests.support.leases import SLOT, build_lease

TIMEOUT_S = 3
IDLE = WriterStatus(is_current=True, is_working=True)
SAVING = replace(IDLE, is_saving=True, saved_share=1.0)
BEHIND = replace(SAVING, is_behind=True)
# It sends heartbeats, but its reports are overdue.
UNREPORTED = WriterStatus(is_at_fault=True)
DOWN = replace(UNREPORTED, silence_s=0.6)
# Its front-end or its storage nodes fail for every server.
BLOCKED = WriterStatus(is_current=True)
# They fail only for this writer.
CUT_OFF = replace(BLOCKED, is_at_fault=True)


def build_saving_status(saved_share):
    return replace(SAVING, saved_share=saved_share)


def observe_statuses(history, statuses, now, roles=ACTIVE_ROLES):
    """Return a record with one lease for each of `statuses`."""
    leases = tuple(build_lease(index + 1, roles[index]) for index in range(len(statuses)))
    record = SlotRecord(SLOT, leases=leases)
    history.observe_writers(record, {lease.writer: statuses[lease.epoch - 1] for lease in leases}, now, TIMEOUT_S)
    return record


def find_eviction(timeline, role=WriterRole.OWNER, interval_s=1, history=None):
    """`timeline` has the statuses of the writers at each observation. Return the first eviction from `role`."""
    history = history or SlotHistory()
    for index, statuses in enumerate(timeline):
        record = observe_statuses(history, statuses, index * interval_s)
        if cause := history.find_causes().get(record.find_writer(role)):
            return index * interval_s, cause
    return None


@pytest.mark.parametrize(
    ("statuses", "expected"),
    [
        ((WriterStatus(has_exited=True), IDLE), (0, Cause.EXITED)),
        ((replace(SAVING, must_leave=True), IDLE), (0, Cause.OPERATOR)),
        ((replace(DOWN, silence_s=3.1), DOWN), (0, Cause.SILENT)),
        ((replace(DOWN, silence_s=2.9), DOWN), None),
        ((UNREPORTED, SAVING), (4, Cause.SUPERSEDED)),
        ((BLOCKED, SAVING), (4, Cause.SUPERSEDED)),
        ((CUT_OFF, build_saving_status(0)), (4, Cause.SUPERSEDED)),
        ((CUT_OFF, CUT_OFF, SAVING), (4, Cause.SUPERSEDED)),
        ((build_saving_status(0.05), build_saving_status(0.95)), (4, Cause.SUPERSEDED)),
        ((replace(build_saving_status(0.05), process_share=0.3), build_saving_status(0.95)), None),
        ((build_saving_status(0.05), replace(build_saving_status(0.95), has_backlog=True)), None),
        ((build_saving_status(0.25), build_saving_status(0.75)), None),
        ((build_saving_status(0), build_saving_status(0)), None),
        ((CUT_OFF, BEHIND), None),
        ((UNREPORTED, IDLE), None),
        ((UNREPORTED, UNREPORTED), None),
        ((BLOCKED, BLOCKED), None),
        ((SAVING, SAVING), None),
        ((SAVING, DOWN), None),
    ],
)
def test_eviction_rules(statuses, expected):
    assert find_eviction([statuses] * 60) == expected


def test_repeated_short_stalls_do_not_accumulate():
    assert find_eviction(([(UNREPORTED, SAVING)] * 3 + [(SAVING, IDLE)]) * 10) is None


def test_writer_that_is_late_only_at_observations_seconds_apart_is_not_evicted():
    assert find_eviction([(UNREPORTED, SAVING)] * 10, interval_s=2) is None


def test_standby_that_recovers_first_from_a_shared_fault_waits_for_the_whole_timeout():
    assert find_eviction([(BLOCKED, BLOCKED)] * 10 + [(BLOCKED, SAVING)] * 10) == (14, Cause.SUPERSEDED)


def test_standby_is_replaced_only_if_it_fails_while_the_owner_works():
    assert find_eviction([(SAVING, CUT_OFF)] * 10, WriterRole.STANDBY) == (4, Cause.SUPERSEDED)
    assert find_eviction([(BLOCKED, BLOCKED)] * 10, WriterRole.STANDBY) is None


@pytest.mark.parametrize(
    ("statuses", "expected"),
    [
        ((DOWN, DOWN), [True, True, True]),
        ((BEHIND, BEHIND), [True, True, True]),
        ((DOWN, replace(CUT_OFF, lacks_capacity=True)), [True, True, True]),
        ((CUT_OFF, DOWN), [False, False, True]),
        ((DOWN, IDLE), [False, False, False]),
        ((BEHIND, SAVING), [False, False, False]),
        ((BLOCKED, BLOCKED), [False, False, False]),
    ],
)
def test_auxiliary_writer_is_needed_only_if_it_could_help(statuses, expected):
    history = SlotHistory()
    for now, is_expected in enumerate(expected):
        observe_statuses(history, statuses, now)
        assert history.needs_auxiliary() == is_expected


@pytest.mark.parametrize(
    ("status", "expected"),
    [
        (IDLE, None),
        (replace(DOWN, silence_s=3.1), (0, Cause.SILENT)),
        (CUT_OFF, (4, Cause.SUPERSEDED)),
        (UNREPORTED, (4, Cause.SUPERSEDED)),
    ],
)
def test_dormant_auxiliary_writer_is_replaced_only_after_it_has_failed_for_the_timeout(status, expected):
    assert find_eviction([(SAVING, IDLE, status)] * 20, WriterRole.AUXILIARY) == expected


@pytest.mark.parametrize(
    ("status", "expected"),
    [
        (IDLE, [False, False, False]),
        (DOWN, [True, True, True]),
        (replace(CUT_OFF, lacks_capacity=True), [True, True, True]),
        (CUT_OFF, [False, False, True]),
    ],
)
def test_auxiliary_writer_that_is_needed_and_cannot_save_is_failing_before_the_timeout(status, expected):
    history = SlotHistory()
    for now, is_expected in enumerate(expected):
        observe_statuses(history, (DOWN, DOWN, status), now)
        assert history.is_auxiliary_failing() == is_expected


def test_auxiliary_writers_that_do_not_help_are_replaced_less_and_less_often():
    delays = []
    for attempt_count in range(3):
        history = SlotHistory()
        history.auxiliary_nodes += ["earlier"] * attempt_count
        delays.append(find_eviction([(CUT_OFF,) * 3] * 60, WriterRole.AUXILIARY, history=history)[0])
    assert delays == [4, 7, 13]


def test_slot_is_isolated_from_its_third_crash_until_the_window_ends():
    history = SlotHistory()
    for now in range(3):
        assert not history.is_isolated(now)
        history.record_crash(now)
    assert history.is_isolated(2) and not history.is_isolated(2 + CRASH_WINDOW_S)


@pytest.mark.parametrize(
    ("statuses", "now", "is_expected"),
    [
        ((WriterStatus(has_exited=True), DOWN), 0, True),
        ((SAVING, IDLE), 0, False),
        ((SAVING, SAVING), 0, True),
        ((IDLE, SAVING, UNREPORTED), 0, False),
        ((DOWN, DOWN), 0, False),
        ((DOWN, BLOCKED), 0, True),
        ((DOWN, SAVING), 0, True),
        ((IDLE, replace(BEHIND, unsaved_age_s=8)), MAX_RETENTION_S - 1, False),
        ((IDLE, replace(BEHIND, unsaved_age_s=8)), MAX_RETENTION_S, True),
        ((DOWN, replace(BLOCKED, unsaved_age_s=8)), MAX_RETENTION_S - 1, False),
        ((DOWN, replace(BLOCKED, unsaved_age_s=8)), MAX_RETENTION_S, True),
        ((replace(DOWN, silence_s=TIMEOUT_S + 1), replace(BLOCKED, unsaved_age_s=8)), 0, True),
        ((replace(BLOCKED, has_only_copy=True), SAVING), MAX_RETENTION_S - 1, False),
        ((replace(BLOCKED, has_only_copy=True), SAVING), MAX_RETENTION_S, True),
    ],
)
def test_replaced_writer_is_retired_when_no_data_depends_on_it(statuses, now, is_expected):
    history, roles = SlotHistory(), (WriterRole.OUTGOING, *ACTIVE_ROLES)
    observe_statuses(history, statuses, 0, roles)
    record = observe_statuses(history, statuses, now, roles)
    assert history.can_retire(record.leases[0]) == is_expected


@pytest.mark.parametrize(("age_change_s", "expected_time"), [(0.5, 4), (0, 4), (-0.5, None)])
def test_auxiliary_writer_is_too_slow_only_if_the_backlog_does_not_shrink(age_change_s, expected_time):
    history, times = SlotHistory(), []
    for now in range(10):
        observe_statuses(history, [replace(BEHIND, unsaved_age_s=8 + now * age_change_s)] * 3, now)
        times += [now] if history.is_auxiliary_too_slow() else []
    assert min(times, default=None) == expected_time


def test_time_in_which_the_controller_misses_most_reports_does_not_count_against_an_owner():
    history, record = SlotHistory(), observe_statuses(SlotHistory(), (UNREPORTED, SAVING), 0)
    statuses = {lease.writer: status for lease, status in zip(record.leases, (UNREPORTED, SAVING), strict=True)}
    eviction_times = []
    for now in range(15):
        history.observe_writers(record, statuses, now, TIMEOUT_S, is_view_complete=now >= 10)
        if history.find_causes():
            eviction_times.append(now)
    assert eviction_times == [14]


def test_time_in_which_the_standby_catches_up_counts_against_an_owner_that_is_cut_off():
    assert find_eviction([(CUT_OFF, BEHIND)] * 3 + [(CUT_OFF, SAVING)] * 5) == (4, Cause.SUPERSEDED)
    assert find_eviction([(CUT_OFF, CUT_OFF)] * 3 + [(CUT_OFF, SAVING)] * 5) == (7, Cause.SUPERSEDED)
