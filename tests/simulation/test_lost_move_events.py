"""Every move of a slot is in the event log."""

import asyncio
import contextlib

import pytest

from runctl.etcd.keys import EVENTS, PENDING_EVENTS, SLOTS
from runctl.model.leases import WriterRole
from runctl.protocol.queries import MoveSlots, SlotOrigin
from runctl.reconciliation.term_store import TermStore
from runctl.transport.errors import RefusedError, TransportError
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import run_script, wait_until
from tests.simulation.virtual_cluster import use_two_replicas


def read_origin(cluster):
    record = cluster.read_slot_record(0)
    return SlotOrigin(0, cluster.nodes[record.owner.node].server.name, record.epoch)


def check_move_event(inject_fault):
    """Move slot 0, and call `inject_fault` as etcd applies that."""

    async def play_script(cluster, operator):
        origin, apply_transaction = read_origin(cluster), cluster.store.apply_transaction

        def apply_and_inject(transaction):
            result = apply_transaction(transaction)
            if SLOTS.build_key(0) in transaction.puts and read_origin(cluster).server != origin.server:
                cluster.store.apply_transaction = apply_transaction
                inject_fault(cluster)
            return result

        cluster.store.apply_transaction = apply_and_inject
        with contextlib.suppress(TransportError):
            await operator.controller.call(MoveSlots([0], None, "operator", origins=[origin]))
        await asyncio.sleep(5)
        events = cluster.read_table(EVENTS).values()
        assert [event.slots for event in events if (event.kind, event.actor) == ("slots_moved", "operator")] == [(0,)]
        assert "failover" not in [event.kind for event in events]

    run_script(play_script)


def test_move_has_one_event():
    check_move_event(lambda cluster: None)


def test_move_whose_commit_reply_is_lost_has_an_event():
    check_move_event(lambda cluster: setattr(cluster.store, "lost_reply_count", 1))


def test_move_whose_controller_is_killed_has_an_event():
    check_move_event(lambda cluster: cluster.kill_node(cluster.read_term(0).node))


def test_retry_of_an_unfinished_move_does_not_undo_a_newer_one():
    async def play_script(cluster, operator):
        origin = read_origin(cluster)
        (move,) = (await operator.controller.call(MoveSlots([0], None, "operator"))).moves
        (target,) = {"r0", "r1", "r2"} - {move.source_server, move.target_server}
        with pytest.raises(RefusedError, match="use a new request ID"):
            await operator.controller.call(MoveSlots([0], target, "operator", origins=[origin]))
        assert read_origin(cluster).server == move.target_server

    run_script(play_script)


async def kill_owner(cluster, _operator):
    cluster.kill_node(cluster.read_slot_record(0).owner.node)


async def kill_storage_node(cluster, _operator):
    cluster.kill_node(cluster.read_slot_record(0).find_lease(WriterRole.OWNER).nodeset[0].node)


@pytest.mark.parametrize("kills_controller", [False, True])
@pytest.mark.parametrize(("kind", "cause_event"), [("failover", kill_owner), ("copies_repaired", kill_storage_node)])
def test_summary_event_survives_a_kill_just_before_it_is_written(kind, cause_event, kills_controller, monkeypatch):
    async def play_script(cluster, operator):
        record_event, recorded_kinds = TermStore.record_event, []

        def record_or_kill(store, event_kind, *arguments, **options):
            recorded_kinds.append(event_kind)
            if kills_controller and event_kind == kind:
                cluster.loop.call_soon(cluster.kill_node, store.controller_name)
            else:
                record_event(store, event_kind, *arguments, **options)

        await operator.start_run()
        await asyncio.sleep(5)
        monkeypatch.setattr(TermStore, "record_event", record_or_kill)
        await cause_event(cluster, operator)
        await wait_until(lambda: kind in recorded_kinds, 120)
        monkeypatch.setattr(TermStore, "record_event", record_event)
        await asyncio.sleep(10)
        events = [event for event in cluster.read_table(EVENTS).values() if event.kind == kind]
        assert any(0 in event.slots for event in events)
        assert any("controller" in event.message for event in events) == kills_controller
        assert not cluster.read_table(PENDING_EVENTS)

    run_health_script(play_script, edit_spec=use_two_replicas)
