"""Every repair has an event, whenever its controller is killed."""

import asyncio

import pytest

from runctl.etcd.keys import EVENTS
from runctl.model.spec import FIRST_CELL
from runctl.slot_control.storage.transfers import TransferScheduler
from tests.simulation.health_checks import run_health_script
from tests.simulation.test_storage_repair import check_copies, list_nodes, read_extents, restart_with_disk
from tests.simulation.virtual_cluster import scale_spec, use_two_replicas


@pytest.mark.xfail(
    reason="only a commit stores a pending event; see journal/bugs/deposed-controller-loses-move-events.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the repair has no event"),
)
def test_repair_has_an_event_although_its_controller_is_killed_before_any_commit(monkeypatch):
    async def play_script(cluster, operator):
        copy_ranges, controller = TransferScheduler._copy_ranges, cluster.read_term(FIRST_CELL).node

        async def copy_and_kill(*arguments):
            remaining_ranges = await copy_ranges(*arguments)
            cluster.kill_node(controller)
            await asyncio.sleep(0)
            return remaining_ranges

        await operator.start_run(is_raw=True)
        await asyncio.sleep(1)
        await operator.stop_run()
        await asyncio.sleep(5)
        [extent] = read_extents(cluster)
        monkeypatch.setattr(TransferScheduler, "_copy_ranges", copy_and_kill)
        restart_with_disk(cluster, list_nodes(extent)[0], {})
        await asyncio.sleep(15)
        assert cluster.read_term(FIRST_CELL).node != controller
        check_copies(cluster, extent, 2)
        kinds = [event.kind for event in cluster.read_table(EVENTS).values()]
        assert "copies_repaired" in kinds, "the repair has no event"

    run_health_script(play_script, edit_spec=lambda spec: scale_spec(use_two_replicas(spec), 1, 2))
