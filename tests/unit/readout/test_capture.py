"""What an owner and its standby read. Times are seconds, and the ring holds 10."""

import pytest
from msgspec.structs import replace

from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address
from runctl.model.leases import WriterRole
from runctl.model.schedule import Schedule, Window
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, to_seconds, to_ticks
from runctl.protocol.leases import AssignedSlot, CaptureState
from runctl.protocol.storage import Priority
from runctl.readout.capture import SlotCapture
from runctl.readout.claims import HELP_DELAY_S, BacklogHistory, Demand, Pace, grant_demands, select_help
from tests.support.leases import SLOT, STREAM, build_lease, build_replicas

LEASES = [build_lease(1), build_lease(2, WriterRole.STANDBY)]


def build_window(start_s, accepted_s, is_dump=False):
    return Window(stream=STREAM, start_tick=to_ticks(start_s), accepted_tick=to_ticks(accepted_s), is_dump=is_dump)


def create_captures(*windows):
    spec = SlotSpec(slot=SLOT, module="module", frontend=Address("frontend", 1), streams=(STREAM,))
    slot = AssignedSlot(spec, LEASES, {STREAM: 0}, {STREAM: []})
    captures = [SlotCapture(slot, lease) for lease in LEASES]
    for capture in captures:
        capture.set_assignment(slot, capture.lease)
        capture.set_schedule(Schedule(windows=windows or (build_window(100, 100),)), to_ticks(10), to_ticks(0.5))
    return captures


def plan_reads(capture, now):
    demands = capture.list_demands(to_ticks(now), to_ticks(now - 10), Pace(help_delay_s=0.6, claim_timeout_s=1), now)
    return [(to_seconds(demand.start_tick), to_seconds(demand.end_tick)) for demand in demands]


def build_demand(slot, start_s, **fields):
    return Demand(slot, STREAM, to_ticks(start_s), to_ticks(start_s + 1), 1000, to_ticks(1))._replace(**fields)


def read_ring(capture, start_s, end_s):
    capture.add_chunks(
        STREAM, [build_data_chunk([Fragment(to_ticks(start_s), to_ticks(end_s), 0, b"")])], claim_time=0.0
    )


def save_queue(capture):
    for batch in list(capture.writers[STREAM].queue):
        for replica in build_replicas("ab"):
            batch.writer.record_sync(batch, replica)


def send_report(sender, receiver, claim_age_s=0.0):
    receiver.set_peer_report(sender.lease.writer.node, sender.build_progress(now=claim_age_s))


def test_standby_continues_after_a_silent_owner_which_then_skips_those_ticks():
    owner, standby = create_captures()
    read_ring(owner, 100, 101)
    save_queue(owner)
    send_report(owner, standby)
    assert (plan_reads(standby, 101.5), standby.is_saving) == ([], False)
    standby.set_peer_report(owner.lease.writer.node, None)
    assert plan_reads(standby, 101.5) == [(101, 102)]
    read_ring(standby, 101, 105)
    save_queue(standby)
    send_report(standby, owner)
    assert plan_reads(owner, 105.5) == [(105, 106)]


@pytest.mark.parametrize("state", [CaptureState.STORAGE_UNREACHABLE, CaptureState.FRONTEND_UNREACHABLE])
def test_standby_repeats_the_queue_of_an_owner_that_reports_a_fault(state):
    owner, standby = create_captures()
    read_ring(owner, 100, 101)
    owner.state = state
    send_report(owner, standby)
    assert plan_reads(standby, 101) == [(100, 101)]


def test_standby_shares_the_backlog_of_a_late_owner_after_the_help_delay():
    owner, standby = create_captures()
    read_ring(owner, 100, 101)
    send_report(owner, standby)
    assert (plan_reads(standby, 102), plan_reads(standby, 102.2)) == ([], [(101, 102)])
    read_ring(standby, 101, 102)
    send_report(standby, owner)
    assert plan_reads(owner, 109) == [(102, 103)]


@pytest.mark.parametrize(("claim_age_s", "expected_reads"), [(0.9, [(101, 102)]), (1.1, [(100, 101)])])
def test_standby_takes_claimed_ticks_only_if_the_claim_is_overdue(claim_age_s, expected_reads):
    owner, standby = create_captures()
    read_ring(owner, 100, 101)
    send_report(owner, standby, claim_age_s)
    assert plan_reads(standby, 103) == expected_reads


@pytest.mark.parametrize(("report_time_s", "expected_reads"), [(102.6, [(101, 102)]), (102.4, [(100, 101)])])
def test_claim_goes_on_ageing_after_its_report_was_built(report_time_s, expected_reads):
    owner, standby = create_captures()
    read_ring(owner, 100, 101)
    standby.set_peer_report(owner.lease.writer.node, owner.build_progress(0.5, report_tick=to_ticks(report_time_s)))
    assert plan_reads(standby, 103) == expected_reads


@pytest.mark.parametrize(("own_start_s", "expected_slots"), [(101.25, []), (101.3, [1]), (105, [1, 2])])
def test_process_helps_only_with_a_backlog_that_is_clearly_older_than_its_own(own_start_s, expected_slots):
    selected = select_help([build_demand(2, 103), build_demand(1, 101)], to_ticks(own_start_s), [], 2)
    assert [demand.slot for demand in selected] == expected_slots


@pytest.mark.parametrize(("helped_slots", "expected_slots"), [([], [1]), ([2], [2]), ([3], [])])
def test_process_with_one_spare_slot_does_not_take_turns(helped_slots, expected_slots):
    selected = select_help([build_demand(2, 103), build_demand(1, 101)], to_ticks(105), helped_slots, 1)
    assert [demand.slot for demand in selected] == expected_slots


def test_window_goes_to_the_oldest_ticks_but_stops_no_forced_or_negligible_read():
    demands = [build_demand(slot, 103 - slot) for slot in range(3)]
    demands += [build_demand(3, 104, byte_count=1), build_demand(4, 105, is_forced=True)]

    def grant_bytes(claimed_bytes):
        return {grant.slot: grant.byte_count for grant in grant_demands(demands, 2000, claimed_bytes, to_ticks(0.5))}

    assert grant_bytes(600) == {2: 1000, 1: 500, 3: 1, 4: 1000}
    assert grant_bytes(1900) == {3: 1, 4: 1000}


def test_standby_saves_a_window_that_the_owner_does_not_read():
    owner, standby = create_captures(build_window(95, 100, is_dump=True))
    send_report(owner, standby)
    assert (plan_reads(standby, 100.5), plan_reads(standby, 101.5)) == ([], [(95, 96)])


def test_dump_on_the_reserve_displaces_the_run_for_both_writers():
    owner, standby = create_captures(build_window(100, 100), build_window(120, 125, is_dump=True))
    read_ring(owner, 100, 120)
    assert plan_reads(owner, 125) == []
    for capture in (owner, standby):
        capture.state, capture.min_priority = CaptureState.STORAGE_FULL, Priority.DUMP
    assert plan_reads(owner, 125) == [(120, 121)]
    owner.record_overruns(to_ticks(115))
    assert owner.writers[STREAM].losses == [Gap(to_ticks(100), to_ticks(115), GapReason.STORAGE_FULL)]
    read_ring(owner, 120, 121)
    send_report(owner, standby)
    # The run requested these ticks 4 s ago, so the standby helps, but only with unclaimed ticks of the dump.
    assert plan_reads(standby, 125) == [(121, 122)]


@pytest.mark.parametrize(
    ("min_priority", "expected_reason"),
    [(Priority.DUMP, GapReason.RING_OVERRUN), (Priority.ESSENTIAL, GapReason.STORAGE_FULL)],
)
def test_dump_loss_is_storage_full_only_if_storage_refuses_dumps(min_priority, expected_reason):
    owner, _ = create_captures(build_window(95, 100, is_dump=True))
    owner.state, owner.min_priority = CaptureState.STORAGE_FULL, min_priority
    owner.record_overruns(to_ticks(96))
    assert owner.writers[STREAM].losses == [Gap(to_ticks(95), to_ticks(96), expected_reason)]


def test_queued_ticks_are_not_lost_when_they_leave_the_ring():
    owner, _ = create_captures()
    read_ring(owner, 100, 101)
    owner.record_overruns(to_ticks(102))
    assert owner.writers[STREAM].losses == [Gap(to_ticks(101), to_ticks(102), GapReason.RING_OVERRUN)]
    assert owner.update_statistics(1.0, to_ticks(112)) == (11.5, -2)


@pytest.mark.parametrize(("duration_s", "expected_reasons"), [(0.5, []), (1.5, [GapReason.NO_CAPACITY])])
def test_standby_attributes_losses_to_its_capacity_only_after_lacking_it_for_1_s(duration_s, expected_reasons):
    _, standby = create_captures()
    standby.lacks_capacity, standby.state = True, CaptureState.NO_CAPACITY
    for oldest_s in (102, 102 + duration_s):
        standby.record_overruns(to_ticks(oldest_s))
    assert [gap.reason for gap in standby.writers[STREAM].losses] == expected_reasons


def test_ticks_that_another_writer_holds_are_not_lost_until_it_goes_silent():
    owner, standby = create_captures()
    read_ring(standby, 101, 102)
    standby.start_read(build_demand(SLOT, 102), to_ticks(110), now=0.0)
    send_report(standby, owner, claim_age_s=5)
    owner.record_overruns(to_ticks(103))
    assert owner.writers[STREAM].losses == [Gap(to_ticks(100), to_ticks(101), GapReason.RING_OVERRUN)]
    owner.set_peer_report(standby.lease.writer.node, None)
    owner.record_overruns(to_ticks(103))
    assert owner.writers[STREAM].losses == [Gap(to_ticks(100), to_ticks(103), GapReason.RING_OVERRUN)]


def test_ticks_are_not_lost_while_their_read_is_in_flight():
    owner, _ = create_captures()
    owner.start_read(build_demand(SLOT, 100), to_ticks(110), now=0.0)
    owner.record_overruns(to_ticks(102))
    assert owner.writers[STREAM].losses == [Gap(to_ticks(101), to_ticks(102), GapReason.RING_OVERRUN)]


@pytest.mark.parametrize(
    ("outage_s", "expected_losses"),
    [
        (None, [(100, 103, "ring_overrun")]),
        ((90, 110), [(100, 103, "frontend_down")]),
        ((101, 102), [(100, 101, "ring_overrun"), (101, 102, "frontend_down"), (102, 103, "ring_overrun")]),
    ],
)
def test_loss_is_frontend_down_only_if_an_outage_explains_it(outage_s, expected_losses):
    owner, _ = create_captures()
    owner.state, owner.frontend_fault = CaptureState.FRONTEND_UNREACHABLE, FrontendFault.UNREACHABLE
    owner.outage_range = outage_s and tuple(map(to_ticks, outage_s))
    owner.record_overruns(to_ticks(103))
    assert owner.writers[STREAM].losses == [
        Gap(to_ticks(start_s), to_ticks(end_s), GapReason(reason)) for start_s, end_s, reason in expected_losses
    ]


def test_full_standby_blames_no_loss_on_its_capacity_just_after_a_storage_outage():
    _, standby = create_captures()
    standby.lacks_capacity, standby.state = True, CaptureState.STORAGE_UNREACHABLE
    for oldest_s in (101, 110):
        standby.record_overruns(to_ticks(oldest_s))
    standby.state = CaptureState.NO_CAPACITY
    standby.record_overruns(to_ticks(110.5))
    assert standby.writers[STREAM].losses == [Gap(to_ticks(100), to_ticks(110), GapReason.RING_OVERRUN)]


def test_backlog_tick_is_remembered_for_the_help_delay():
    history = BacklogHistory()
    history.record_backlog(100, now=0.0)
    history.record_backlog(200, now=0.1)
    times = [HELP_DELAY_S + offset_s for offset_s in (-0.05, 0.05, 0.15)]
    assert [history.find_oldest_tick(now) for now in times] == [100, 200, MAX_TICK]


def test_saves_of_a_helper_count_as_help_and_those_of_a_failed_owner_do_not():
    owner, standby = create_captures()
    read_ring(owner, 100, 101)
    save_queue(owner)
    send_report(owner, standby)
    standby.set_peer_report(owner.lease.writer.node, None)
    assert plan_reads(standby, 102) == [(101, 102)]
    assert standby.help_time < 0
    read_ring(standby, 101, 102)
    save_queue(standby)
    send_report(standby, owner)
    plan_reads(owner, 103)
    assert owner.help_time == 103


def test_real_alert_raises_the_priority_of_ticks_that_are_queued_for_a_drill():
    drill = replace(build_window(100, 100, is_dump=True), is_drill=True)
    owner, _ = create_captures(drill)
    read_ring(owner, 100, 101)
    read_ring(owner, 101, 102)
    assert [batch.priority for batch in owner.writers[STREAM].queue] == [Priority.RUN, Priority.RUN]
    owner.set_schedule(Schedule(windows=(drill, build_window(101, 102, is_dump=True))), to_ticks(10), to_ticks(0.5))
    assert [batch.priority for batch in owner.writers[STREAM].queue] == [Priority.RUN, Priority.DUMP]
