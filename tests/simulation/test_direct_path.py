"""Alerts and committed transitions reach the writers without a controller, and only valid writers confirm them."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from runctl.api.errors import OutcomeUnknownError
from runctl.etcd.keys import EVENTS
from runctl.log.writer import LogWriter
from runctl.model.control import DeferredAction, RunSettings
from runctl.model.identifiers import NodeKind
from runctl.model.leases import WriterRole
from runctl.model.ticks import to_ticks
from runctl.protocol.windows import DeliverWindows
from runctl.runs import exclusions, transitions
from runctl.runs.proposals import HeldProposals
from tests.simulation import control_faults, faults
from tests.simulation.alert_path import get_api_servers
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import run_script
from tests.simulation.store import STORE_HOST
from tests.simulation.virtual_cluster import CONTROLLER_KINDS, PARTITION

# Longer than the ring.
OUTAGE_S = 15.0
CONTROL_HOSTS = ["c0", "c1", "c2"]
READOUT_HOSTS = ["r0", "r1", "r2"]
cut_links = contextmanager(faults.cut_links)


def pause_controllers(cluster):
    return control_faults.limit_all_controllers(cluster, cpu_share=control_faults.CALLBACK_COST_S / OUTAGE_S)


@pytest.fixture(params=["proposed", "only_committed"])
def window_delivery(request, monkeypatch):
    """A writer can miss the proposal, so the committed schedule must suffice."""
    if request.param == "only_committed":
        monkeypatch.setattr(HeldProposals, "add_proposals", lambda *_: [])


def exclude_slot(change):
    exclusions.exclude_slots(change, frozenset([1]), True, "test")


def include_slot(change):
    exclusions.include_slots(change, frozenset([1]), "test")


@pytest.mark.parametrize(
    ("close_window", "open_window"),
    [
        (control_faults.stop_run, control_faults.start_run),
        (control_faults.pause_run, control_faults.resume_run),
        (exclude_slot, include_slot),
    ],
)
@pytest.mark.usefixtures("window_delivery")
def test_window_that_no_controller_sees_is_captured(close_window, open_window):
    async def play_script(cluster, _operator):
        api_server = get_api_servers(cluster)[0]
        await api_server.commit_change(close_window)
        await asyncio.sleep(2)
        store_outage = faults.cut_links(cluster, [STORE_HOST], faults.list_hosts(cluster))
        for _ in pause_controllers(cluster):
            await asyncio.sleep(0.1)
            assert await api_server.commit_change(open_window, on_commit=lambda: next(store_outage))
            await asyncio.sleep(OUTAGE_S)
            next(store_outage, None)

    run_script(play_script, max_age_s=0.5)


@pytest.mark.usefixtures("window_delivery")
def test_queued_run_is_captured_although_its_controller_fails_as_it_commits():
    def queue_raw_run(change):
        transitions.start_run(change, PARTITION, RunSettings(duration_s=2.0), [])
        transitions.enqueue_run(change, PARTITION, RunSettings(is_raw=True, duration_s=100.0))

    async def play_script(cluster, operator):
        await operator.stop_run()
        await asyncio.sleep(2)
        assert await get_api_servers(cluster)[0].commit_change(queue_raw_run)
        # This is shorter than any network delay, so the controller never receives etcd's reply.
        while cluster.read_control().last_run_number < 3:
            await asyncio.sleep(0.00009)
        for _ in faults.kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
            await asyncio.sleep(OUTAGE_S)

    run_script(play_script, max_age_s=0.5)


def test_start_that_no_writer_confirms_has_an_unknown_outcome():
    async def play_script(cluster, operator):
        await operator.commit_change(lambda change: transitions.configure_partition(change, PARTITION))
        await asyncio.sleep(0.5)
        with cut_links(cluster, CONTROL_HOSTS, READOUT_HOSTS), pytest.raises(OutcomeUnknownError, match="slots 0-2"):
            await get_api_servers(cluster)[0].commit_change(control_faults.start_run)
        assert cluster.read_control().last_run_number == 1

    run_health_script(play_script)


@pytest.mark.parametrize("cell", CONTROLLER_KINDS)
def test_marks_from_the_direct_path_reveal_a_rollback_but_not_a_late_mirror(cell):
    async def play_script(cluster, operator):
        await operator.commit_change(lambda change: transitions.configure_partition(change, PARTITION))
        await asyncio.sleep(0.5)
        terms = cluster.read_terms()
        active_host = faults.get_host(cluster, cluster.read_term(cell).node)
        api_server = get_api_servers(cluster)[CONTROL_HOSTS.index(active_host) - 1]
        with cut_links(cluster, [active_host], [STORE_HOST]):
            assert await api_server.commit_change(control_faults.start_run)
            await asyncio.sleep(0.3)
        await asyncio.sleep(2)
        assert cluster.read_terms() == terms
        await operator.stop_run()
        await asyncio.sleep(3)
        assert "store_older" not in [event.kind for event in cluster.read_table(EVENTS).values()]

        snapshot = cluster.store.take_snapshot()
        for _ in faults.kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
            assert await api_server.commit_change(control_faults.start_run)
            cluster.store.restore_snapshot(snapshot)
        await asyncio.sleep(8)
        assert cluster.read_control().get_current_run(PARTITION).number == 2

    run_health_script(play_script)


def test_evicted_idle_writer_confirms_no_alert():
    async def play_script(cluster, operator):
        dispatcher = get_api_servers(cluster)[0].dispatcher
        writer = cluster.read_slot_record(1).owner
        host = faults.get_host(cluster, writer.node)
        for name in cluster.list_server_daemons(["controller-c0"]):
            cluster.kill_node(name)
        with cut_links(cluster, [host], ["c1", "c2", *(other for other in READOUT_HOSTS if other != host)]):
            await asyncio.sleep(OUTAGE_S)
            leases = [lease for slot in range(3) for lease in cluster.read_slot_record(slot).list_valid_leases()]
            assert writer not in [lease.writer for lease in leases]
            # Only the first reply can be wrong, because storage then refuses the look-back and the writer stands down.
            agent = cluster.spec.nodes_by_name[f"agent-{host}"]
            receipt = await operator.peers.call(agent.address, DeliverWindows(operator.build_alert(0)), 1.0)
            assert receipt.slots == []
            other_hosts = [other for other in faults.list_hosts(cluster) if other != host]
            with cut_links(cluster, ["c0"], other_hosts), pytest.raises(OutcomeUnknownError):
                await dispatcher.dispatch_alert(operator.build_alert(0))

    run_health_script(play_script)


def test_alert_that_one_agent_holds_defers_a_stop():
    async def play_script(cluster, operator):
        first_server, second_server, _ = get_api_servers(cluster)
        await operator.start_run()
        await asyncio.sleep(1)
        for _ in faults.kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
            with cut_links(cluster, ["c0"], [STORE_HOST, "r1", "r2"]):
                alert = operator.build_alert(0)
                await first_server.dispatcher.dispatch_alert(replace(alert, stop_tick=alert.stop_tick + to_ticks(30)))
                # The agent with the alert answers last.
                cluster.fabric.extra_delays_s["r0", "c1"] = 0.1
                await second_server.dispatcher.record_held_alerts()
                await second_server.commit_change(control_faults.stop_run)
                assert cluster.read_control().runs[1].deferred_action is DeferredAction.STOP

    run_health_script(play_script)


def test_exclusion_that_commits_before_an_earlier_alert_is_recorded_loses_nothing():
    """Recording the alert defers the exclusion, but only after the excluded slot's ticks have left the ring."""

    async def play_script(cluster, operator):
        first_server, second_server, _ = get_api_servers(cluster)
        # The scenario's own commands and dumps end first.
        await asyncio.sleep(12)
        for _ in faults.kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
            with cut_links(cluster, ["c0"], [STORE_HOST]):
                alert = operator.build_alert(0)
                await first_server.dispatcher.dispatch_alert(replace(alert, stop_tick=alert.stop_tick + to_ticks(3)))
                await asyncio.sleep(0.5)
                await second_server.commit_change(exclude_slot)
                assert [exclusion.applies_to_dumps for exclusion in cluster.read_control().exclusions][-1]
                await asyncio.sleep(OUTAGE_S)

    run_script(play_script, max_age_s=0.5)


def test_standby_that_is_cut_off_from_the_controllers_does_not_save_a_short_pause():
    async def play_script(cluster, operator):
        assert get_api_servers(cluster)
        await asyncio.sleep(2)
        standby = cluster.read_slot_record(1).find_writer(WriterRole.STANDBY)
        controller_hosts = [faults.get_host(cluster, name) for name in cluster.list_active_controllers()]
        with (
            cut_links(cluster, [faults.get_host(cluster, standby.node)], controller_hosts),
            patch.object(LogWriter, "record_save", autospec=True, side_effect=LogWriter.record_save) as record_save,
        ):
            await operator.commit_change(control_faults.pause_run)
            await asyncio.sleep(0.4)
            paused_tick = cluster.get_present_tick()
            await asyncio.sleep(0.3)
            await operator.commit_change(control_faults.resume_run)
            await asyncio.sleep(3)
        saved_ranges = [call.args[1].tick_range for call in record_save.call_args_list]
        assert any(start_tick > paused_tick for start_tick, _ in saved_ranges)
        assert not any(start_tick <= paused_tick < end_tick for start_tick, end_tick in saved_ranges)

    run_script(play_script)
