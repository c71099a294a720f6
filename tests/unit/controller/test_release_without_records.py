"""A release on a recovered store, which lacks the records of the oldest runs."""

from unittest.mock import AsyncMock, patch

from msgspec.structs import replace

from runctl.controller.run.archive.requests import ReleaseService
from runctl.etcd.store import Transaction
from runctl.model.control import DumpRecord, SlotGroup
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, FileSelection, ReleaseArchiveFiles
from runctl.runs.tables import DUMPS
from tests.support.storage_node import run_in_loop
from tests.unit.controller.test_archive_copies import FILE, Surface


@run_in_loop
async def test_release_of_a_drill_keeps_a_file_that_names_a_run_without_a_record():
    surface, groups = Surface(), (SlotGroup("m1", (Stream.RAW,), "0"),)
    drill = DumpRecord(
        number=1, start_tick=0, stop_tick=100, is_drill=True, alerts=(), alert_count=1, windows=(), slot_groups=groups
    )
    await surface.store.commit(Transaction({}, {DUMPS.build_key(1): DUMPS.encode(replace(drill, is_settled=True))}))
    await surface.catalogue.load_files()
    file = replace(FILE, run_numbers=(1,), dump_numbers=(1,))
    await surface.report_copies(file, CopyState.PUBLISHED, CopyState.PUBLISHED)
    with patch.object(ReleaseService, "_check_archived", AsyncMock()):
        request = ReleaseArchiveFiles(FileSelection(dump_numbers=(1,)), "admin", "only a drill")
        result = await surface.router.dispatch_message(None, request)
    assert result.released == [] and "also holds run 1" in result.kept[file.name]
