"""Alerts that reach further back than the data that the raw logs have just begun to store."""

import asyncio
from functools import partial

import pytest

from runctl.etcd.archive_tables import CATALOGUE
from runctl.etcd.keys import LOSSES, TRIMS, parse_log_key
from runctl.etcd.store import Transaction
from runctl.model.archive import ArchiveFile, FileState, build_file_ranges
from runctl.model.blocks import LogRange
from runctl.model.gaps import Gap, GapReason, merge_gaps
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import to_seconds
from runctl.protocol.queries import GetLogLayouts, MoveSlots
from runctl.protocol.runs import GetLogProgress
from runctl.protocol.windows import SetWindows
from runctl.runs import transitions
from runctl.runs.accounting import CaptureSnapshot, LogGap
from runctl.runs.tables import DUMPS
from runctl.storage.space import SpaceAccount
from tests.simulation import faults, scenario
from tests.simulation.commands import Operator
from tests.simulation.scenario import hold_fault, run_script, settle_runs, wait_until_capturing
from tests.simulation.store import STORE_HOST
from tests.simulation.virtual_cluster import PARTITION, build_spec, use_two_replicas

SLOT = 1


async def read_layout(operator):
    [layout] = (await operator.controller.call(GetLogLayouts(slots=[SLOT], stream=Stream.RAW))).layouts
    return layout


def read_last_dump(cluster):
    return list(cluster.read_table(DUMPS).values())[-1]


async def list_dump_gaps(cluster, operator, dump, streams=(Stream.REDUCED, Stream.RAW)):
    """Return the gaps in `streams` of SLOT as `get gaps` computes them."""
    [progress] = await operator.controller.cells.call_all_cells(GetLogProgress(dump.start_tick))
    losses = [LogGap(*parse_log_key(LOSSES, key), gap) for key, gap in cluster.read_table(LOSSES).items()]
    snapshot = CaptureSnapshot(losses, progress.logs, cluster.get_present_tick())
    return merge_gaps(row.gap for row in snapshot.iterate_missing(dump) if row.slot == SLOT and row.stream in streams)


async def send_alert_to_owners(cluster, operator, alert):
    """Agents deliver an alert in this way, without etcd or a controller."""
    for name in cluster.list_names(NodeKind.READOUT):
        await operator.peers.call(cluster.nodes[name].address, SetWindows([alert.build_window()]), 1.0)


async def begin_dump(_cluster, operator):
    await operator.send_alert()


async def begin_drill(_cluster, operator):
    await operator.send_alert(is_drill=True)


async def begin_raw_run(cluster, operator):
    await settle_runs(cluster, operator)
    await operator.start_run(is_raw=True)


async def resume_raw_run(cluster, operator):
    await begin_raw_run(cluster, operator)
    await asyncio.sleep(1)
    await operator.commit_change(lambda change: transitions.pause_run(change, PARTITION, None))
    await asyncio.sleep(8)
    await operator.commit_change(lambda change: transitions.resume_run(change, PARTITION, None))


async def begin_second_dump(_cluster, operator):
    """It starts 1 s after the end of the first."""
    await operator.send_alert()
    await asyncio.sleep(8)
    await operator.send_alert()


@pytest.mark.parametrize("begin_capture", [begin_dump, begin_drill, begin_raw_run, resume_raw_run, begin_second_dump])
def test_successively_earlier_alerts_lose_nothing(begin_capture):
    async def play_script(cluster, operator):
        await begin_capture(cluster, operator)
        for trigger_age_s in (1.0, 4.0):
            await asyncio.sleep(0.5)
            assert (await read_layout(operator)).saved_tick > 0
            await operator.send_alert(trigger_age_s)

    assert run_script(play_script)["late_extents"] > 0


@pytest.mark.parametrize("alert_delay_s", [-0.02, -0.01, -0.005, 0.1, 0.35, 1.5])
@pytest.mark.parametrize("fault", [faults.kill_owner, faults.lose_rack_power, faults.lose_owner_and_replicas])
def test_late_lookback_survives_a_fault(fault, alert_delay_s):
    async def send_earlier_alert(operator):
        await asyncio.sleep(0.5 + alert_delay_s)
        await operator.send_alert(2.5)

    async def play_script(cluster, operator):
        await operator.send_alert()
        sending = asyncio.create_task(send_earlier_alert(operator))
        await asyncio.sleep(0.5)
        # The skipped ticks have all left the ring when the fault ends.
        await hold_fault(cluster, fault, 4.6)
        await sending

    # With three replicas, the loss of a copyset would leave too few racks to save anything.
    assert run_script(play_script, edit_spec=use_two_replicas)["late_extents"] > 0


def test_earlier_alert_loses_nothing_while_a_raw_run_has_no_space(monkeypatch):
    async def play_scenario(cluster, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await wait_until_capturing(cluster, operator)
        await operator.start_run(is_raw=True)
        await asyncio.sleep(2)
        monkeypatch.setattr(SpaceAccount, "dump_reserve_bytes", property(lambda space: space.capacity_bytes))
        await asyncio.sleep(15)
        await operator.send_alert(is_drill=True)
        await asyncio.sleep(0.5)
        await operator.send_alert(2.5)
        await asyncio.sleep(12)
        assert GapReason.STORAGE_FULL in {gap.reason for gap in cluster.read_table(LOSSES).values()}
        assert await list_dump_gaps(cluster, operator, read_last_dump(cluster)) == []

    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    assert not scenario.run_seed(1, is_tolerated=True).failure


def test_late_lookback_needs_neither_etcd_nor_a_controller():
    async def play_script(cluster, operator):
        await operator.send_alert()
        await asyncio.sleep(0.5)
        hosts = [STORE_HOST, *(faults.get_host(cluster, name) for name in cluster.list_names(NodeKind.CONTROLLER))]
        for _ in faults.cut_links(cluster, hosts, faults.list_hosts(cluster)):
            alert = operator.build_alert(3.0)
            await send_alert_to_owners(cluster, operator, alert)
            await asyncio.sleep(cluster.spec.ring_depth_s)
        await operator.record_alert(alert)
        assert read_last_dump(cluster).start_tick == alert.start_tick

    assert run_script(play_script)["late_extents"] > 0


def test_alert_fills_every_range_between_many_short_runs_after_a_takeover(monkeypatch):
    async def play_script(cluster, operator):
        for _ in range(8):
            await begin_raw_run(cluster, operator)
            await asyncio.sleep(0.15)
            await settle_runs(cluster, operator)
            await asyncio.sleep(0.2)
        await hold_fault(cluster, faults.kill_owner, 0.6)
        # The move may need the capacity of the restarted process, which has yet to register.
        await asyncio.sleep(0.05)
        await operator.controller.call(MoveSlots([SLOT], None, "operator"))
        assert len((await read_layout(operator)).pending) == 8
        for trigger_age_s in (1.5, 8.0):
            await asyncio.sleep(0.2)
            await operator.send_alert(trigger_age_s)

    monkeypatch.setattr(scenario, "build_spec", partial(build_spec, pretrigger_fraction=0))
    assert run_script(play_script)["late_extents"] > 0


def test_skipped_range_is_pending_until_it_leaves_the_ring():
    async def play_script(cluster, operator):
        await operator.send_alert()
        await asyncio.sleep(4.5)
        dump, layout = read_last_dump(cluster), await read_layout(operator)
        assert (layout.pending, dump.is_settled) == ([(0, dump.start_tick)], True)
        await asyncio.sleep(1.5)
        assert (await read_layout(operator)).pending == []
        assert cluster.read_slot_record(SLOT).logs[Stream.RAW].skipped == ((0, dump.start_tick),)

    assert run_script(play_script)["late_extents"] == 0


async def reach_beyond_the_ring(cluster, operator, _first_dump):
    await operator.send_alert(20.0)
    oldest_tick = cluster.get_oldest_tick()
    await settle_runs(cluster, operator)
    dump = read_last_dump(cluster)
    [gap] = await list_dump_gaps(cluster, operator, dump)
    assert (gap.start_tick, gap.reason) == (dump.start_tick, GapReason.ALERT_LATE)
    assert 0 <= to_seconds(gap.end_tick - oldest_tick) <= 0.05


async def delay_alert_on_its_way_to_the_owners(cluster, operator, first_dump):
    """The alert was accepted in time, so the loss is the system's."""
    alert = operator.build_alert(2.0)
    await asyncio.sleep(6)
    await operator.record_alert(alert)
    await settle_runs(cluster, operator)
    gaps = await list_dump_gaps(cluster, operator, read_last_dump(cluster))
    assert gaps == [Gap(alert.start_tick, first_dump.start_tick, GapReason.RING_OVERRUN)]


async def trim_and_move_before_a_late_alert(cluster, operator, first_dump):
    """Neither the new owner nor the new controller has seen the `not_requested` records."""
    await settle_runs(cluster, operator)
    ranges = build_file_ranges([LogRange(SLOT, Stream.RAW, 0, first_dump.stop_tick)])
    bounds = {"start_tick": first_dump.start_tick, "stop_tick": first_dump.stop_tick}
    file = ArchiveFile(
        name="dump", stream=Stream.RAW, ranges=ranges, size_bytes=0, sha256="", state=FileState.RELEASED, **bounds
    )
    cluster.store.apply_transaction(Transaction({}, {CATALOGUE.build_key(file.name): CATALOGUE.encode(file)}))
    for _ in range(2):
        for _ in faults.kill_nodes(cluster, cluster.list_active_controllers()):
            await asyncio.sleep(12)
        await operator.controller.call(MoveSlots([SLOT], None, "operator"))
    assert cluster.read_table(TRIMS)[TRIMS.build_key(SLOT, Stream.RAW)] == first_dump.stop_tick
    assert (await read_layout(operator)).extents == []
    await operator.send_alert(40.0)
    await settle_runs(cluster, operator)
    dump = read_last_dump(cluster)
    gaps = await list_dump_gaps(cluster, operator, dump)
    assert gaps[0] == Gap(dump.start_tick, first_dump.start_tick, GapReason.ALERT_LATE)


@pytest.mark.parametrize(
    "play_script",
    [
        reach_beyond_the_ring,
        delay_alert_on_its_way_to_the_owners,
        trim_and_move_before_a_late_alert,
    ],
)
def test_lost_lookback_is_reported_exactly(play_script, monkeypatch):
    async def play_scenario(cluster, *_):
        operator = Operator(cluster)
        await cluster.boot()
        await wait_until_capturing(cluster, operator)
        await operator.send_alert()
        await asyncio.sleep(0.5)
        await play_script(cluster, operator, read_last_dump(cluster))

    monkeypatch.setattr(scenario, "play_scenario", play_scenario)
    result = scenario.run_seed(1, is_tolerated=True)
    assert not result.failure, result.failure
