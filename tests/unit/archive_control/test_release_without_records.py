"""A release on a recovered store, which lacks the records of the oldest runs."""

import contextlib
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from runctl.archive_control.run.requests import ReleaseService
from runctl.etcd.store import Transaction
from runctl.model.archive import OffsiteCopy
from runctl.model.control import DumpRecord, SlotGroup
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, FileSelection, MarkFilesCopied, ReleaseArchiveFiles
from runctl.runs.tables import DUMPS, RUNS
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop
from tests.unit.api.test_restored_history import build_run
from tests.unit.api.test_restored_numbers import build_dump
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file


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


async def add_file_and_reused_numbers(surface, file, *records):
    """The store has run 1 and drill 1 of a new installation, which began after `file` had ended."""
    groups, start_tick = (SlotGroup("m1", (Stream.RAW,), "0"),), file.end_tick + 1000
    run = replace(build_run(1), start_tick=start_tick, stop_tick=start_tick + 100, slot_groups=groups)
    puts = {RUNS.build_key(1): RUNS.encode(run)}
    for drill in (build_dump(1, start_tick, is_drill=True), *records):
        puts[DUMPS.build_key(drill.number)] = DUMPS.encode(replace(drill, slot_groups=groups))
    await surface.store.commit(Transaction({}, puts))
    await surface.catalogue.load_files()
    await surface.report_copies(file, CopyState.PUBLISHED, CopyState.PUBLISHED)


@run_in_loop
async def test_drill_with_the_same_number_does_not_end_the_protection_of_a_dump_file():
    surface, file = Surface(), replace(FILE, dump_numbers=(1,))
    await add_file_and_reused_numbers(surface, file)
    with pytest.raises(RefusedError, match="no off-site copy"):
        await surface.router.dispatch_message(None, ReleaseArchiveFiles(FileSelection((file.name,)), "admin", "drill"))


@run_in_loop
async def test_selecting_another_run_with_the_same_number_does_not_release_a_shared_file():
    surface, file = Surface(), replace(FILE, run_numbers=(1,), dump_numbers=(2,))
    await add_file_and_reused_numbers(surface, file, build_dump(2, file.start_tick, is_drill=True))
    with patch.object(ReleaseService, "_check_archived", AsyncMock()):
        request = ReleaseArchiveFiles(FileSelection(run_numbers=(1,), dump_numbers=(2,)), "admin", "only tests")
        result = await surface.router.dispatch_message(None, request)
    assert result.released == [] and "also holds run 1" in result.kept[file.name]


@run_in_loop
async def test_run_that_is_partly_marked_as_copied_is_not_released():
    surface = Surface()
    await surface.catalogue.load_files()
    files = [replace(build_file(f"{tick}.hdf5", tick, tick + 10), run_numbers=(1,)) for tick in (0, 10)]
    for file in files:
        await surface.report_copies(file, CopyState.PUBLISHED, CopyState.PUBLISHED)
    request = ReleaseArchiveFiles(FileSelection(tuple(file.name for file in files)), "admin", "copied")

    async def mark_file(file):
        copy = OffsiteCopy("tape 17", "admin", 0.0)
        await surface.router.dispatch_message(None, MarkFilesCopied(FileSelection((file.name,)), copy))

    await mark_file(files[0])
    with pytest.raises(RefusedError, match=f"no off-site copy is recorded of {files[1].name},"):
        await surface.router.dispatch_message(None, request)
    await mark_file(files[1])
    assert len((await surface.router.dispatch_message(None, request)).released) == 2


@pytest.mark.xfail(
    reason="the manuals of all releases document that a run needs no off-site mark",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the only copies are released"),
)
@run_in_loop
async def test_run_without_any_mark_is_not_released():
    surface, file = Surface(), replace(FILE, run_numbers=(1,))
    await surface.catalogue.load_files()
    await surface.report_copies(file, CopyState.PUBLISHED, CopyState.PUBLISHED)
    with contextlib.suppress(RefusedError):
        await surface.router.dispatch_message(None, ReleaseArchiveFiles(FileSelection((file.name,)), "admin", "copied"))
    assert await surface.read_stored_files() == [file], "the only copies are released"
