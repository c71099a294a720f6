"""A file that returns with fragments of ticks that the loss index lists."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from runctl.archive.history_server import HistoryServer
from runctl.archive_control.run.disproved_losses import LossCanceller
from runctl.archive_control.run.recovery import ArchiveRecovery
from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Transaction
from runctl.model.archive import FileState
from runctl.model.gaps import Gap, GapReason, LogGap
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, FileCopy
from runctl.protocol.archive_history import FileLosses, ReadFileLosses
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_transfers import NAME, serve_published_file
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file, create_surface_with_trimmed_file
from tests.unit.archive_control.test_archive_recovery import add_copies
from tests.unit.archive_control.test_earlier_installation import create_surface, locate_tick

OLD_FILE = build_file("run000001_raw_0001-000001.hdf5", 0, 100)
# It has the stored data that preceded the hole, and gap records for the rest.
NEW_FILE = replace(build_file("run000001_raw_0002-000001.hdf5", 0, 200), sha256="b")
LOSS, REAL_LOSS = Gap(30, 150, GapReason.RING_OVERRUN), Gap(50, 60, GapReason.RING_OVERRUN)


async def create_surface_with_returned_file(is_old_file_intact=True):
    async def read_file_losses(_node, request, _timeout_s):
        if request.needs_check and not is_old_file_intact:
            raise RefusedError("its content does not match")
        return FileLosses([LogGap(0, Stream.RAW, REAL_LOSS if request.name == OLD_FILE.name else LOSS)])

    surface = await create_surface(NEW_FILE)
    surface.membership.call_member = read_file_losses
    await surface.store.commit(Transaction({}, {LOSSES.build_key(0, Stream.RAW, LOSS.start_tick): LOSSES.encode(LOSS)}))
    add_copies(surface, OLD_FILE)
    await surface.reconciler.reconcile_copies()
    return surface


async def add_replacement(surface):
    await surface.catalogue.commit_files({NEW_FILE.name: NEW_FILE})
    for view in surface.views[1:]:
        view.copies[NEW_FILE.name] = FileCopy(NEW_FILE, CopyState.PUBLISHED)


async def cancel_losses(surface):
    """Act as a new term, and return the ranges that are still lost."""
    canceller = LossCanceller(surface.store, surface.membership, surface.catalogue, surface.pool, surface.reconciler)
    for _ in range(3):
        await canceller.cancel_losses()
    entries, _ = await surface.store.etcd.get_range(LOSSES.prefix, LOSSES.prefix_end)
    return [(gap.start_tick, gap.end_tick) for gap in (LOSSES.decode(value) for _, value, _ in entries)]


@run_in_loop
async def test_only_the_ticks_of_the_returned_fragments_are_no_longer_lost():
    surface = await create_surface_with_returned_file()
    assert await cancel_losses(surface) == [(50, 60), (100, 150)]
    assert [(await locate_tick(surface, tick))[0] for tick in (30, 99, 100)] == [*2 * [OLD_FILE.name], NEW_FILE.name]


@run_in_loop
async def test_reader_leaves_a_file_where_another_has_restored_its_ticks():
    surface = await create_surface_with_returned_file()
    await cancel_losses(surface)
    located = [surface.reconciler.earlier_files.locate_tick(NEW_FILE, 0, tick)[0] for tick in (0, 30, 50)]
    expected = [(NEW_FILE.name, 30), (OLD_FILE.name, 50), (NEW_FILE.name, 60)]
    assert [(file.name, file.end_tick) for file in located] == expected


@pytest.mark.xfail(
    reason="files are immutable, so both stay listed until they are rewritten",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^file_count=2"),
)
@run_in_loop
async def test_no_fragment_is_in_two_listed_files_after_a_cancelled_loss():
    surface = await create_surface_with_returned_file()
    await cancel_losses(surface)
    # Both OLD_FILE and NEW_FILE have the fragments before LOSS.
    ranges = [file.find_range(0) for file in await surface.read_stored_files() if file.state is FileState.STORED]
    file_count = sum(file_range.start_tick < LOSS.start_tick for file_range in ranges)
    assert file_count == 1, f"{file_count=}"


@run_in_loop
async def test_loss_stays_until_its_ticks_are_trimmed():
    surface = await create_surface_with_returned_file()
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = 40
    assert await cancel_losses(surface) == [(40, 150)]
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = 200
    assert await cancel_losses(surface) == [(50, 60), (100, 150)]


@run_in_loop
async def test_copy_that_fails_its_check_cancels_no_loss():
    surface = await create_surface_with_returned_file(is_old_file_intact=False)
    assert await cancel_losses(surface) == [(30, 150)]
    assert await surface.read_stored_files() == [NEW_FILE]


@pytest.mark.parametrize("is_trimmed", [False, True])
@pytest.mark.parametrize("loss", [LOSS, REAL_LOSS])
@run_in_loop
async def test_withdrawn_file_is_deleted_only_if_none_of_its_fragments_was_recorded_as_lost(loss, is_trimmed):
    async def read_file_losses(_node, request, _timeout_s):
        return FileLosses([LogGap(0, Stream.RAW, REAL_LOSS if request.name == OLD_FILE.name else loss)])

    surface = Surface()
    surface.membership.call_member = read_file_losses
    await surface.catalogue.commit_files({OLD_FILE.name: replace(OLD_FILE, state=FileState.WITHDRAWN)})
    await surface.store.commit(Transaction({}, {LOSSES.build_key(0, Stream.RAW, loss.start_tick): LOSSES.encode(loss)}))
    if is_trimmed:
        await add_replacement(surface)
        surface.trim_file(OLD_FILE)
    await surface.report_copies(OLD_FILE, CopyState.PUBLISHED)
    assert not surface.views[0].delete_names
    await cancel_losses(surface)
    await surface.reconciler.reconcile_copies()
    assert bool(surface.views[0].delete_names) == (is_trimmed and loss == REAL_LOSS)
    assert (surface.catalogue.files[OLD_FILE.name].state is FileState.STORED) == (loss == LOSS)


@pytest.mark.parametrize("fault", ["silent", "wiped"])
@run_in_loop
async def test_withdrawn_file_is_kept_unless_its_replacement_has_its_copies(fault):
    surface = Surface()
    await surface.catalogue.commit_files({OLD_FILE.name: replace(OLD_FILE, state=FileState.WITHDRAWN)})
    await add_replacement(surface)
    surface.trim_file(OLD_FILE)
    for view in surface.views[1:]:
        if fault == "wiped":
            view.copies.clear()
        else:
            view.is_current = False
    surface.views[0].copies[OLD_FILE.name] = FileCopy(OLD_FILE, CopyState.PUBLISHED)
    surface.catalogue.unsettled_names.add(OLD_FILE.name)
    for _ in range(2):
        await cancel_losses(surface)
        await surface.reconciler.reconcile_copies()
    assert not surface.views[0].delete_names
    expected_state = FileState.STORED if fault == "wiped" else FileState.WITHDRAWN
    assert surface.catalogue.files[OLD_FILE.name].state is expected_state


@run_in_loop
async def test_lost_file_that_an_operator_has_given_up_is_deleted_when_it_returns():
    surface = await create_surface_with_trimmed_file()
    await surface.report_copies(FILE, None, None)
    await surface.catalogue.commit_files({FILE.name: replace(FILE, state=FileState.WITHDRAWN)})
    surface.trim_file(FILE)
    add_copies(surface, FILE)
    parts = surface.store, surface.membership, surface.catalogue, surface.pool, surface.reconciler, surface.losses
    await cancel_losses(surface)
    await ArchiveRecovery(*parts, AsyncMock()).reconcile_catalogue()
    assert surface.views[0].delete_names == {FILE.name}


@run_in_loop
async def test_archiver_checks_the_whole_copy_on_request(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    server, request = HistoryServer(repository, Mock()), ReadFileLosses(NAME, needs_check=True)
    await server._read_file_losses(None, request)
    with repository.get_path(NAME).open("ab") as data_file:
        data_file.write(b"x")
    with pytest.raises(RefusedError, match="sha256"):
        await server._read_file_losses(None, request)
