"""The exit codes of `export` and `download` when the output lacks a part of the dump."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from runctl.api.schemas.archive import DownloadReport
from runctl.api.schemas.data import ExportReport
from runctl.archive_control.run.requests import ReleaseService
from runctl.client.archive import ArchiveMethods
from runctl.client.data import DataMethods
from runctl.etcd.store import Transaction
from runctl.model.control import SlotGroup
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, FileSelection, GetArchiveFiles, MarkFilesCopied, ReleaseArchiveFiles
from runctl.runs.tables import DUMPS
from tests.unit.api.test_restored_numbers import build_dump, put_captures
from tests.unit.archive_control.test_archive_copies import Surface, build_file


@pytest.mark.xfail(
    reason="pending ticks and corrupt fragments only print a notice",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the export exits with 0"),
)
@pytest.mark.parametrize(
    ("fields", "message"),
    [({"pending_ticks": 50}, "pending"), ({"corrupt_fragment_count": 1, "corrupt_slots": [0]}, "CRC-32C")],
)
def test_export_with_pending_ticks_or_corrupt_fragments_fails(run_command, monkeypatch, tmp_path, fields, message):
    report = ExportReport(
        files=["dump.hdf5"], start_tick=0, stop_tick=100, is_final=True, payload_bytes=1, lost_ticks=0, pending_ticks=0
    )
    monkeypatch.setattr(DataMethods, "export_data", lambda *_, **_options: report.model_copy(update=fields))
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    result = run_command("export", "--dump", 1, "--output", tmp_path / "output")
    assert message in result.stderr
    assert result.exit_code != 0, "the export exits with 0"


@pytest.mark.xfail(
    reason="released ticks count as archived, and their files are not listed",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the partial download is silent"),
)
def test_download_of_a_partly_released_dump_fails_or_warns(api, run_command, monkeypatch, tmp_path):
    drill = replace(build_dump(1, 0, is_drill=True), slot_groups=(SlotGroup("m1", (Stream.RAW,), "0"),))
    files = [replace(build_file(f"{tick}.hdf5", tick, tick + 50), dump_numbers=(1,)) for tick in (0, 50)]

    async def archive_drill():
        surface = Surface()
        await surface.store.commit(Transaction({}, {DUMPS.build_key(1): DUMPS.encode(drill)}))
        await surface.catalogue.load_files()
        for view in surface.views:
            view.report.directory = "/archive"
        for file in files:
            await surface.report_copies(file, CopyState.PUBLISHED, CopyState.PUBLISHED)
        for message_type in (GetArchiveFiles, MarkFilesCopied):
            api.router.add(message_type, surface.router.dispatch_message)
        return surface

    def report_download(_client, selected_files, *_):
        return DownloadReport(files=[file.name for file in selected_files], size_bytes=1, transferred_bytes=1)

    monkeypatch.setattr(ArchiveMethods, "download_files", report_download)
    # The cells have no unarchived tick of the drill.
    monkeypatch.setattr(ReleaseService, "_check_archived", AsyncMock())
    put_captures(api, [], [drill])
    surface = api.run_coroutine(archive_drill())
    arguments = ("download", "--dump", 1, "--output", tmp_path / "output", "--json")
    assert run_command(*arguments).parse_json()["files"] == ["0.hdf5", "50.hdf5"]
    request = ReleaseArchiveFiles(FileSelection(("0.hdf5",)), "admin", "only a drill")
    assert api.run_coroutine(surface.router.dispatch_message(None, request)).released
    result = run_command(*arguments)
    assert result.exit_code or "releas" in result.stderr, "the partial download is silent"
