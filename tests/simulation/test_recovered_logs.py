"""The logs of a settled run must read the same after a loss of all etcd disks."""

import asyncio

import pytest
from msgspec.structs import replace

from runctl.etcd.store import Snapshot
from runctl.model.extents import list_extent_ranges
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import merge_ranges
from runctl.model.trigger_streams import assign_trigger_streams
from runctl.protocol.queries import GetLogLayouts
from tests.simulation.faults import kill_nodes
from tests.simulation.health_checks import run_health_script
from tests.simulation.scenario import settle_runs, wait_until_capturing
from tests.simulation.test_cell_growth import apply_spec
from tests.simulation.triggered_dump import add_trigger_types

RECORDER_SLOT = 2


async def record_run(cluster, operator):
    await operator.start_run()
    await asyncio.sleep(2)
    await settle_runs(cluster, operator)
    await asyncio.sleep(cluster.spec.ring_depth_s)


async def remove_recorder_and_add_it_again(cluster, operator):
    *kept_slots, recorder = cluster.spec.slots
    smaller_spec = assign_trigger_streams(replace(cluster.spec, slots=tuple(kept_slots)), cluster.spec)
    # The front-end serves the streams of `cluster.spec`, so that has those of both generations.
    cluster.spec = replace(cluster.spec, slots=(*smaller_spec.slots, recorder))
    await apply_spec(cluster, operator, smaller_spec)
    await asyncio.sleep(3)
    spec = await apply_spec(cluster, operator, assign_trigger_streams(cluster.spec, smaller_spec))
    await asyncio.sleep(3)
    cluster.spec = spec


async def wipe_store(cluster, operator):
    for _ in kill_nodes(cluster, cluster.list_names(NodeKind.CONTROLLER)):
        cluster.store.restore_snapshot(Snapshot([], 1))
    await asyncio.sleep(1.5 * cluster.spec.ring_depth_s)
    await wait_until_capturing(cluster, operator)


async def fetch_extents(operator, stream):
    layouts = (await operator.controller.call(GetLogLayouts(slots=[RECORDER_SLOT]))).layouts
    return [extent for layout in layouts if layout.stream is stream for extent in layout.extents]


@pytest.mark.parametrize(
    "is_slot_added_again",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="only the spec's streams are rebuilt; see journal/bugs/recovery-omits-trigger-streams.md",
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="AssertionError: the recovery has lost the decisions"),
            ),
        ),
    ],
)
def test_recovery_keeps_the_decisions_of_a_run(is_slot_added_again):
    async def play_script(cluster, operator):
        async def fetch_decision_ranges():
            return merge_ranges(list_extent_ranges(await fetch_extents(operator, Stream.DECISIONS)))

        await record_run(cluster, operator)
        expected_ranges = await fetch_decision_ranges()
        assert expected_ranges
        if is_slot_added_again:
            await remove_recorder_and_add_it_again(cluster, operator)
        assert await fetch_decision_ranges() == expected_ranges
        await wipe_store(cluster, operator)
        assert await fetch_decision_ranges() == expected_ranges, "the recovery has lost the decisions"

    run_health_script(play_script, edit_spec=add_trigger_types)


@pytest.mark.xfail(
    reason="the raised epoch applies to all ticks of a rebuilt log; see journal/bugs/recovery-changes-final-epochs.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the recovery has changed final epochs"),
)
def test_recovery_keeps_the_epochs_of_final_ticks():
    async def play_script(cluster, operator):
        await record_run(cluster, operator)
        expected = await fetch_extents(operator, Stream.REDUCED)
        assert expected[-1].end_tick <= cluster.read_slot_record(RECORDER_SLOT).logs[Stream.REDUCED].final_tick
        await wipe_store(cluster, operator)
        extents = await fetch_extents(operator, Stream.REDUCED)
        assert merge_ranges(list_extent_ranges(extents)) == merge_ranges(list_extent_ranges(expected))
        epochs, expected_epochs = ({extent.epoch for extent in items} for items in (extents, expected))
        assert epochs == expected_epochs, "the recovery has changed final epochs"

    run_health_script(play_script)
