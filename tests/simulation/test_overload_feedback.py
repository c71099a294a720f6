"""Being late must not make a writer or a controller more expensive, or a cluster stays overloaded after a shortage."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SLOTS
from runctl.model.extents import list_extent_ranges
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_ticks
from runctl.model.timing import MIN_PROGRESS_INTERVAL_S
from runctl.protocol.leases import PeerReport, ReportProgress
from runctl.readout import proxy_client, proxy_service
from runctl.readout.core import peer_reports
from runctl.readout.core.differences import MAX_REPEATED_COUNT
from runctl.slot_control.logs.reconciler import MAX_COMMIT_INTERVAL_S
from runctl.slot_control.state.progress import ProgressTable
from runctl.storage.service import StorageService
from runctl.transport.errors import RefusedError
from tests.simulation import faults
from tests.simulation.health_checks import restart_active_controllers
from tests.simulation.network import SimulatedConnection
from tests.simulation.scenario import run_script
from tests.simulation.test_leases import use_many_slots

SLOT = 1
PAUSE_COUNT = 10


def get_writer(cluster, role):
    return cluster.read_slot_record(SLOT).find_writer(role).node


def list_extents(cluster, node):
    capture = cluster.daemons[node].slots.captures[SLOT]
    capture.others.merge_reports()
    return capture.writers[Stream.REDUCED].extents


async def fragment_log(cluster):
    """The standby saves a range in each pause of the owner. Return those extents, which no longer grow."""
    owner = get_writer(cluster, WriterRole.OWNER)
    for _ in range(PAUSE_COUNT):
        for _ in faults.pause_nodes(cluster, [owner]):
            await asyncio.sleep(0.5)
        await asyncio.sleep(1.5)
    standby_epoch = cluster.read_slot_record(SLOT).find_lease(WriterRole.STANDBY).epoch
    standby_extents = {extent for extent in list_extents(cluster, owner) if extent.epoch == standby_epoch}
    assert len(standby_extents) >= PAUSE_COUNT > MAX_REPEATED_COUNT
    return standby_extents


def test_reports_of_a_fragmented_log_have_only_its_new_extents(monkeypatch):
    # Without room in a heartbeat, each flush is followed by a report.
    monkeypatch.setattr(peer_reports, "MAX_HEARTBEAT_EXTENT_COUNT", 0)

    async def play_script(cluster, _operator):
        await fragment_log(cluster)
        peak_counts, transmit = Counter(), SimulatedConnection._transmit

        def count_extents(connection, kind, call_id, message):
            for progress in message.slots if isinstance(message, PeerReport | ReportProgress) else ():
                if progress.slot == SLOT:
                    extent_count = sum(len(log.extents) for log in progress.streams)
                    peak_counts[type(message)] = max(peak_counts[type(message)], extent_count)
            transmit(connection, kind, call_id, message)

        with patch.object(SimulatedConnection, "_transmit", count_extents):
            await asyncio.sleep(2)
        assert peak_counts == {PeerReport: 1, ReportProgress: 1}
        known_ranges = list_extent_ranges(list_extents(cluster, get_writer(cluster, WriterRole.STANDBY)))
        [(_, saved_tick)] = known_ranges
        assert saved_tick > cluster.get_present_tick() - to_ticks(0.5)

    run_script(play_script)


def test_standby_that_has_dropped_a_slot_gets_its_earlier_extents_again():
    async def play_script(cluster, _operator):
        await fragment_log(cluster)
        standby = cluster.daemons[node := get_writer(cluster, WriterRole.STANDBY)]
        standby.shell.core._drop_stale_lease(SLOT, standby.slots.captures[SLOT].lease.epoch, cluster.loop.time())
        cluster.loop.call_soon(standby._reconcile_slots, context=cluster.processes[node].context)
        await asyncio.sleep(0.5)
        owner_extents = list_extents(cluster, get_writer(cluster, WriterRole.OWNER))
        # The ring no longer has the first ticks, so only a report can have shown them.
        [(first_tick, _)] = list_extent_ranges(list_extents(cluster, node))
        assert first_tick == owner_extents[0].start_tick < cluster.get_oldest_tick()

    run_script(play_script)


@pytest.mark.parametrize("keeps_connection", [False, True])
def test_new_term_gets_the_extents_that_were_reported_to_its_predecessor(keeps_connection):
    async def play_script(cluster, _operator):
        standby_extents = await fragment_log(cluster)
        with patch.object(ProgressTable, "add_extents", autospec=True, side_effect=ProgressTable.add_extents) as spy:
            if keeps_connection:
                # Like a new term of the same process, this one has applied no report before the latest.
                reports = get_progress_table(cluster).writer_reports
                for node, report in reports.items():
                    reports[node] = report._replace(first_sequence=report.message.sequence + 1)
            else:
                restart_active_controllers(cluster, [0])
            await asyncio.sleep(2)
        assert standby_extents <= {extent for call in spy.call_args_list for extent in call.args[-1]}

    run_script(play_script)


def get_progress_table(cluster):
    return cluster.get_active_term(0)._progress


def test_refusal_by_a_proxy_costs_work_for_its_own_slot_only():
    duration_s = 3

    async def play_script(cluster, _operator):
        await asyncio.sleep(2)
        storage_nodes = cluster.list_names(NodeKind.STORAGE)
        for _ in zip(faults.pause_control_plane(cluster), faults.pause_nodes(cluster, storage_nodes), strict=True):
            await asyncio.sleep(3)
            with (
                patch.object(proxy_service, "can_proxy", return_value=False) as can_proxy,
                patch.object(
                    proxy_client, "find_proxy_claim", side_effect=proxy_client.find_proxy_claim
                ) as find_candidate,
            ):
                await asyncio.sleep(duration_s)
        late_count = len({call.args[0] for call in find_candidate.call_args_list})
        periodic_count = late_count * (duration_s / MIN_PROGRESS_INTERVAL_S + 1)
        assert can_proxy.call_count > 100
        # A refusal looks for its slot's range again, and each request is followed by a look for the next range.
        assert find_candidate.call_count <= periodic_count + 3 * can_proxy.call_count

    run_script(play_script, is_tolerated=False, edit_spec=lambda spec: replace(use_many_slots(spec), ring_depth_s=10))


def test_standbys_that_are_late_in_turn_keep_their_leases():
    def list_standby_leases(cluster):
        return [record.find_lease(WriterRole.STANDBY) for record in cluster.read_table(SLOTS).values()]

    async def play_script(cluster, _operator):
        await asyncio.sleep(5)
        initial_leases = list_standby_leases(cluster)
        # Each is still silent when the return of the previous one has the standbys spread anew.
        for name in cluster.list_names(NodeKind.READOUT):
            for _ in faults.pause_nodes(cluster, [name]):
                await asyncio.sleep(2)
        await asyncio.sleep(3)
        assert list_standby_leases(cluster) == initial_leases

    run_script(play_script, edit_spec=use_many_slots)


def test_controller_forgets_reported_extents_once_they_are_committed_behind_a_blocked_fence():
    async def play_script(cluster, _operator):
        await asyncio.sleep(1)
        with patch.object(StorageService, "fence_slots", side_effect=RefusedError("the fence is blocked")):
            # The ticks that expire meanwhile leave a hole, which only a fence can close.
            for _ in faults.pause_nodes(cluster, cluster.list_names(NodeKind.READOUT)):
                await asyncio.sleep(cluster.spec.ring_depth_s + 1)
            await asyncio.sleep(5)
            final_tick = cluster.read_slot_record(SLOT).logs[Stream.REDUCED].final_tick
            await fragment_log(cluster)
            progress = get_progress_table(cluster)
            assert len(progress.extents[SLOT, Stream.REDUCED]) > PAUSE_COUNT
            await asyncio.sleep(MAX_COMMIT_INTERVAL_S + 2)
            assert cluster.read_slot_record(SLOT).logs[Stream.REDUCED].final_tick == final_tick
            assert len(progress.extents[SLOT, Stream.REDUCED]) <= 2

    run_script(play_script, is_tolerated=False)
