"""The alarm of a dump whose archive files are lost after its underground copies were trimmed."""

import asyncio

import pytest

from runctl.etcd.keys import EVENTS, TRIMS
from runctl.protocol.archive import FileSelection, ReleaseArchiveFiles
from tests.simulation.health_checks import read_alarms, run_health_script
from tests.simulation.virtual_cluster import add_archivers, use_two_replicas


@pytest.mark.xfail(
    reason="`data_lost` is derived only from the cells' loss indexes, which omit the archive's losses",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the loss has no data_lost alarm"),
)
def test_loss_of_archive_files_has_an_alarm_that_outlasts_their_release():
    async def play_script(cluster, operator):
        await operator.send_alert()
        await asyncio.sleep(20)
        assert cluster.read_table(TRIMS)
        for disk in cluster.archive_disks.values():
            for name in disk.list_file_names():
                (disk.directory / "files" / name).unlink()
        # `release` keeps a file for as long as the look-back of a late alert can reach it.
        await asyncio.sleep(60)
        assert "storage_lost" in {event.kind for event in cluster.read_table(EVENTS).values()}
        request = ReleaseArchiveFiles(FileSelection(dump_numbers=(1,)), "operator", "lost", is_forced=True)
        reply = await operator.controller.call(request, 5.0)
        assert reply.released and not reply.kept
        await asyncio.sleep(10)
        assert any(key.startswith("data_lost/") for key in read_alarms(cluster)), "the loss has no data_lost alarm"

    run_health_script(play_script, edit_spec=lambda spec: add_archivers(use_two_replicas(spec)))
