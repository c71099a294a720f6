"""What the writers of a slot tell each other, and when each takes over. The standby delay is 0.15 s."""

import pytest
from msgspec.structs import replace

from runctl.model.frontend_faults import FrontendFault
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_ticks
from runctl.protocol.history import DecisionKind
from runctl.readout.core.actions import SendHeartbeat, SendToPeer
from runctl.readout.core.events import PeerExited
from tests.support.leases import SLOT, STREAM, build_extent, build_lease
from tests.support.writer_core import OWNER_LEASE, STANDBY_LEASE, ScriptedWriter, build_slot

LEASES = OWNER_LEASE, STANDBY_LEASE, build_lease(3, WriterRole.AUXILIARY)


def create_writers(slots=(SLOT,)):
    return [ScriptedWriter(lease, [build_slot(slot, LEASES, is_served=True) for slot in slots]) for lease in LEASES]


def run_flushes(writers, start_s, flush_count, **options):
    """Let the `writers` flush and exchange messages. Return the types that the first has sent, by receiver."""
    received = {writer.node: [] for writer in writers}
    for index in range(10 * flush_count):
        now = start_s + (index + 1) / 100
        for writer in writers:
            writer.run_timer(now)
            while writer.requests:
                writer.finish_read()
                writer.finish_appends()
            for node, names in writer.deliver_messages(*writers, **options).items():
                received[node] += names if writer is writers[0] else []
    return received


def list_takeovers(writer):
    return writer.list_decisions(DecisionKind.TOOK_OVER)


def test_steady_owner_sends_only_heartbeats_and_those_once_a_second_to_the_dormant_writer():
    _, standby, dormant = writers = create_writers()
    run_flushes(writers, 100, 30)
    received = run_flushes(writers, 103, 30)
    assert received[dormant.node] == 3 * ["PeerHeartbeat"]
    assert "PeerReport" not in received[standby.node]
    assert received[standby.node].count("PeerHeartbeat") >= 24
    assert list_takeovers(standby) == list_takeovers(dormant) == []


def test_heartbeat_has_one_entry_for_a_group_and_the_standby_continues_from_it():
    owner, standby, _ = writers = create_writers(slots=(1, 2, 3))
    run_flushes(writers, 100, 16)
    owner.run_timer(101.72)
    [action] = owner.peer_messages
    assert isinstance(action, SendHeartbeat)
    [extent] = action.heartbeat.extents
    assert (extent.epochs, extent.end_tick) == ({1: 1, 2: 1, 3: 1}, to_ticks(101.5))
    owner.deliver_messages(standby)
    assert standby.run_timer(101.86) == []
    assert standby.run_timer(101.88) == [(slot, 101.5, 102.5) for slot in (1, 2, 3)]
    assert standby.captures[2].writers[STREAM].extents == [build_extent(to_ticks(100), to_ticks(101.5))]


def test_standby_behind_a_firewall_that_drops_datagrams_goes_on_getting_reports():
    _, standby, _ = writers = create_writers()
    received = run_flushes(writers, 100, 30, drops_datagrams=True)
    assert received[standby.node].count("PeerReport") >= 27
    assert list_takeovers(standby) == []


def test_standby_that_has_stopped_receiving_datagrams_gets_reports_again():
    _, standby, _ = writers = create_writers()
    run_flushes(writers, 100, 10)
    run_flushes(writers, 101, 10, drops_datagrams=True)
    takeovers = standby.core.decisions.list_decisions()
    counts = [decision.count for decision in takeovers]
    assert list_takeovers(standby)
    run_flushes(writers, 102, 30, drops_datagrams=True)
    assert [decision.count for decision in standby.core.decisions.list_decisions()] == counts


def deliver_only_heartbeats(owner, standby):
    for now in (101.57, 101.69):
        owner.run_timer()
        owner.peer_messages = [action for action in owner.peer_messages if not isinstance(action, SendToPeer)]
        owner.deliver_messages(standby)
        owner.save_ticks(now)
        owner.run_timer()


def test_heartbeat_proves_no_liveness_without_a_report_that_has_changed_a_lease():
    owner, standby, _ = writers = create_writers()
    run_flushes(writers, 100, 14)
    owner.assign_slots([build_slot(SLOT, [replace(OWNER_LEASE, epoch=4), *LEASES[1:]], is_served=True)])
    owner.run_timer(101.45)
    owner.finish_read()
    deliver_only_heartbeats(owner, standby)
    standby.run_timer(101.6)
    assert list_takeovers(standby) == [(SLOT, owner.node)]


def test_heartbeat_stands_in_for_a_lost_report_that_has_changed_no_lease_or_state():
    owner, standby, _ = writers = create_writers()
    run_flushes(writers, 100, 14)
    owner.assign_slots()
    owner.run_timer(101.45)
    owner.finish_read()
    deliver_only_heartbeats(owner, standby)
    standby.run_timer(101.6)
    assert list_takeovers(standby) == []


def test_standby_that_has_missed_a_heartbeat_gets_the_next_ones_twice():
    _, standby, _ = writers = create_writers()
    run_flushes(writers, 100, 10)
    run_flushes(writers, 101, 3, drops_datagrams=True)
    run_flushes(writers, 101.3, 10)
    writers[0].run_timer(102.45)
    addresses = [address for action in writers[0].peer_messages for address in action.addresses]
    assert [address.host for address in addresses].count(standby.node) == 2


def test_standby_that_gets_a_slot_after_its_report_asks_for_another():
    owner, standby, _ = writers = create_writers(slots=(1, 2))
    standby.core.slots.drop_stale_lease(2, STANDBY_LEASE.epoch, 100)
    standby.core.slots.index_captures()
    run_flushes(writers, 100, 15)
    standby.assign_slots()
    run_flushes(writers, 101.5, 3)
    assert owner.node in standby.captures[2].others.known_nodes


def test_fault_is_reported_at_once_to_the_dormant_writer_too():
    owner, standby, dormant = writers = create_writers()
    run_flushes(writers, 100, 15)
    owner.set_frontend_status(faults={SLOT: FrontendFault.UNREACHABLE})
    assert owner.deliver_messages(standby, dormant) == {standby.node: ["PeerReport"], dormant.node: ["PeerReport"]}


def test_dormant_writer_leaves_the_slot_of_an_owner_that_has_exited_to_the_standby():
    owner, standby, dormant = writers = create_writers()
    run_flushes(writers, 100, 15)
    for writer in (standby, dormant):
        writer.dispatch_event(PeerExited(owner.node))
    assert dormant.run_timer() == []
    run_flushes([standby, dormant], 101.5, 30)
    assert (list_takeovers(standby), list_takeovers(dormant)) == ([(SLOT, owner.node)], [])
    assert dormant.captures[SLOT].read_time < 0


@pytest.mark.parametrize("role", [WriterRole.OUTGOING, WriterRole.STANDBY])
def test_dormant_writer_that_gets_another_role_does_not_help_with_what_it_has_yet_to_hear_of(role):
    _, _, dormant = writers = create_writers()
    run_flushes(writers, 100, 19)
    dormant.assign_slots([build_slot(SLOT, [*LEASES[:2], replace(LEASES[2], role=role)], is_served=True)])
    assert dormant.run_timer(101.95) == []


def test_dormant_writer_that_has_helped_once_does_not_take_its_old_view_for_a_backlog():
    _, _, dormant = writers = create_writers()
    run_flushes(writers, 100, 15)
    dormant.captures[SLOT].record_read(101.5)
    run_flushes(writers, 101.5, 30)
    assert dormant.list_decisions(DecisionKind.HELPED) == []


def test_dormant_writer_that_has_missed_a_heartbeat_wakes_the_owner_and_saves_nothing():
    owner, standby, dormant = writers = create_writers()
    run_flushes(writers, 100, 25)
    run_flushes([owner, standby], 102.5, 6)
    run_flushes(writers, 103.1, 20)
    assert dormant.list_decisions(DecisionKind.PEER_LOST) == [(owner.node, "silent")]
    assert list_takeovers(dormant) == []


def find_takeover_time(writer, start_s):
    times = (start_s + index / 100 for index in range(200))
    return next(now for now in times if writer.run_timer(now) is not None and list_takeovers(writer))


def test_dormant_writer_takes_over_when_both_others_are_silent():
    _, _, dormant = writers = create_writers()
    run_flushes(writers, 100, 10)
    report_time = writers[0].core.reporter._connections[dormant.node].send_time
    assert find_takeover_time(dormant, 101) == pytest.approx(report_time + 1.3, abs=0.021)


@pytest.mark.parametrize("is_owner_alive", [False, True])
def test_dormant_writer_whose_slot_is_no_longer_served_wakes_the_owner(is_owner_alive):
    owner, _, dormant = writers = create_writers()
    run_flushes(writers, 100, 13)
    dormant.assign_slots([build_slot(SLOT, LEASES)])
    assert dormant.deliver_messages(owner) == {owner.node: ["WakePeer"]}
    if is_owner_alive:
        run_flushes(writers, 101.3, 40)
        assert list_takeovers(dormant) == []
    else:
        assert find_takeover_time(dormant, 101.3) == pytest.approx(101.3 + 0.15, abs=0.011)
