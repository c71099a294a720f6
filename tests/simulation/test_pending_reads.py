"""The API's handlers and the client's export, on a dump whose look-back is not saved yet."""

import asyncio
from types import SimpleNamespace

import pytest

from runctl.api.schemas.data import DataSelection
from runctl.api_server.routes import data
from runctl.client.export import Export
from runctl.etcd.keys import STATE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import build_prefix_range
from runctl.log.writer import LogWriter
from runctl.model.blocks import LogRange
from runctl.model.ticks import count_ticks, subtract_ranges
from runctl.runs.tables import DUMPS
from tests.simulation.commands import OPERATOR_HOST
from tests.simulation.scenario import run_script, settle_runs
from tests.simulation.store import RemoteStore
from tests.simulation.virtual_cluster import GRID_TICKS
from tests.support.archive import assert_tiling, read_records

SELECTION = DataSelection(dump=1)


def read_last_dump(cluster):
    return list(cluster.read_table(DUMPS).values())[-1]


def build_api_context(cluster, operator):
    async def read_record(table, number):
        return cluster.read_table(table)[table.build_key(number)], None

    context = SimpleNamespace(
        spec=cluster.spec, controller=operator.controller, peers=operator.peers, read_record=read_record
    )
    context.store = RemoteStore(cluster.store, cluster.fabric, OPERATOR_HOST)
    context.mirror = Mirror(context.store, build_prefix_range(STATE_PREFIX))
    context.get_service = lambda service_type: service_type(context)
    return context


async def export_dump(context, output_directory):
    """The export's threads cannot use the virtual loop, so every range of the plan is read beforehand."""
    plan, pages = await data.plan_export(context, None, SELECTION), {}
    for log in plan.logs:
        for tick_range in plan.list_saved_ranges(log):
            response = await data.read_log(context, None, log.slot, *tick_range, log.stream)
            pages[LogRange(log.slot, log.stream, *tick_range)] = response.blocks
    return Export(plan, None, lambda ranges: pages[ranges[0]], None).write_files(SELECTION, output_directory)


async def check_reports(cluster, operator, output_directory, pending_ranges):
    context, dump, slot_count = build_api_context(cluster, operator), read_last_dump(cluster), len(cluster.spec.slots)
    pending_ticks = slot_count * count_ticks(pending_ranges)
    verification = await data.verify_data(context, None, SELECTION)
    assert (verification.violations, verification.lost_ticks, verification.pending_ticks) == ([], 0, pending_ticks)
    assert verification.fragment_count * GRID_TICKS == slot_count * (dump.stop_tick - dump.start_tick) - pending_ticks

    export = await export_dump(context, output_directory)
    assert (export.lost_ticks, export.pending_ticks) == (0, pending_ticks)
    assert [path.endswith("_pending.hdf5") for path in export.files] == [bool(pending_ranges)]
    logs = read_records(export.files)
    assert len(logs) == slot_count
    for records in logs.values():
        assert_tiling(records, dump.start_tick, dump.stop_tick)
        assert [row for row in records if isinstance(row[2], str)] == [(*item, "pending") for item in pending_ranges]


@pytest.mark.parametrize("saved_ticks", [0, 10 * GRID_TICKS])
def test_verify_and_export_report_an_unsaved_lookback_as_pending(saved_ticks, tmp_path, monkeypatch):
    list_unsaved_ranges = LogWriter.list_unsaved_ranges

    async def play_script(cluster, operator):
        def list_other_ranges(writer, requested):
            return list_unsaved_ranges(writer, subtract_ranges(requested, [(pending_tick, first_start_tick)]))

        await operator.send_alert()
        await asyncio.sleep(0.5)
        first_start_tick, alert = read_last_dump(cluster).start_tick, operator.build_alert(1.5)
        pending_tick = alert.start_tick + saved_ticks
        with monkeypatch.context() as patch:
            patch.setattr(LogWriter, "list_unsaved_ranges", list_other_ranges)
            await operator.record_alert(alert)
            await asyncio.sleep(2.5)
            await check_reports(cluster, operator, tmp_path, [(pending_tick, first_start_tick)])
        await settle_runs(cluster, operator)
        await check_reports(cluster, operator, tmp_path, [])

    assert run_script(play_script)["fragments"] > 0
