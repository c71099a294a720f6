"""A cell that is switched off or has no controller affects neither the runs nor the alarms of the other cells."""

import asyncio
from functools import partial

import pytest

from runctl.protocol.queries import GetHealth
from runctl.runs.exclusions import exclude_slots, include_slots
from tests.simulation.health_checks import list_health_changes, read_alarms, run_health_script, sample_health
from tests.simulation.lending import power_off_servers
from tests.simulation.test_cell_outage import (
    FAULTY_CELL,
    FAULTY_SLOT,
    cut_frontend_link,
    kill_controllers,
    list_alarmed_slots,
    start_checked_run,
    use_separately_cabled_cells,
)
from tests.simulation.virtual_cluster import PARTITION


def power_off_cell(cluster):
    return power_off_servers(cluster, *cluster.spec.cells[FAULTY_CELL].servers)


all_faults = pytest.mark.parametrize("fault", [power_off_cell, kill_controllers])


@all_faults
def test_cell_refuses_runs_only_while_it_has_an_included_slot(fault):
    async def play_script(cluster, operator):
        slots = frozenset(slot for slot, cell in cluster.spec.cells_by_slot.items() if cell == FAULTY_CELL)
        await operator.commit_change(partial(exclude_slots, slots=slots, applies_to_dumps=True, reason="test"))
        await asyncio.sleep(2)
        for _ in fault(cluster):
            assert "degraded" not in list_health_changes(await sample_health(cluster, operator, 8))
            conditions = (await operator.controller.call(GetHealth())).conditions
            assert not [condition for condition in conditions if "site site is unreachable" in condition.cause]
            assert await start_checked_run(cluster, operator, PARTITION)
            await operator.commit_change(partial(include_slots, slots=frozenset([FAULTY_SLOT]), reason=""))
            assert list_health_changes(await sample_health(cluster, operator, 1), after_s=0.1) == ["degraded"]

    run_health_script(play_script, edit_spec=use_separately_cabled_cells)


@all_faults
@pytest.mark.parametrize("unknown_slots", [[], [FAULTY_SLOT]])
def test_alarm_of_another_cell_clears_and_recurs(fault, unknown_slots):
    def find_slot_alarm(cluster):
        [alarm] = [alarm for alarm in read_alarms(cluster).values() if 1 in alarm.condition.slots]
        return alarm

    async def play_script(cluster, _operator):
        for slot in unknown_slots:
            cut_frontend_link(cluster, slot)
        await asyncio.sleep(6)
        for _ in fault(cluster):
            period = cut_frontend_link(cluster, 1)
            await asyncio.sleep(8)
            first_alarm = find_slot_alarm(cluster)
            cluster.end_frontend_fault(period)
            await asyncio.sleep(20)
            assert list_alarmed_slots(cluster) == unknown_slots
            if unknown_slots:
                assert "slots 1" not in read_alarms(cluster)[first_alarm.condition.key].condition.cause
            cut_frontend_link(cluster, 1)
            await asyncio.sleep(8)
            assert find_slot_alarm(cluster).change_count > first_alarm.change_count

    run_health_script(play_script, edit_spec=use_separately_cabled_cells)


@all_faults
def test_run_settles_without_a_cell_whose_slots_it_excludes(fault):
    async def play_script(cluster, operator):
        slots = frozenset(slot for slot, cell in cluster.spec.cells_by_slot.items() if cell == FAULTY_CELL)
        await operator.commit_change(partial(exclude_slots, slots=slots, applies_to_dumps=True, reason="test"))
        for _ in fault(cluster):
            await asyncio.sleep(4)
            assert await start_checked_run(cluster, operator, PARTITION)
            await asyncio.sleep(1)
            await operator.stop_run()
            await asyncio.sleep(3)
            assert not cluster.read_control().runs

    run_health_script(play_script, edit_spec=use_separately_cabled_cells)
