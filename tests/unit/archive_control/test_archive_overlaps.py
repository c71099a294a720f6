"""Files that overlap other files, or a later dump."""

import pytest
from msgspec.structs import replace

from runctl.archive_control.planning import Span, list_overlapping_spans
from runctl.archive_control.run.requests import _describe_unselected_span
from runctl.model.archive import FileState
from runctl.model.directives import Directives
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.protocol.archive import CopyState, FileSelection, ReleaseArchiveFiles
from runctl.transport.errors import RefusedError
from tests.support.run_control import build_slot
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file, create_surface_with_trimmed_file

RETURNED_FILE = build_file("returned.hdf5", 0, 150)


@run_in_loop
async def test_returned_file_whose_ticks_other_files_hold_is_neither_listed_nor_deleted():
    surface, second_file = await create_surface_with_trimmed_file(), build_file("second.hdf5", 100, 200)
    await surface.report_copies(RETURNED_FILE, CopyState.PUBLISHED)
    await surface.report_copies(second_file, CopyState.PUBLISHED)
    await surface.reconciler.reconcile_copies()
    assert await surface.read_stored_files() == [FILE, second_file]
    assert not surface.views[0].delete_names
    await surface.report_copies(second_file, CopyState.PUBLISHED, CopyState.PUBLISHED)
    assert await surface.read_stored_files() == [FILE, second_file]
    assert not surface.views[0].delete_names


@run_in_loop
async def test_returned_file_is_catalogued_if_it_alone_holds_trimmed_ticks():
    surface = await create_surface_with_trimmed_file()
    await surface.report_copies(FILE, None, None)
    await surface.report_copies(RETURNED_FILE, CopyState.PUBLISHED)
    assert RETURNED_FILE in await surface.read_stored_files()
    assert not surface.views[0].delete_names


def test_file_holds_a_dump_that_begins_in_its_trailing_unrequested_ticks():
    spans = [Span(tick, 200, FILE.stream, frozenset({0}), is_dump=True, number=2) for tick in (80, 100)]
    file = replace(FILE, stop_tick=50)
    overlapping = list_overlapping_spans(file, spans)
    assert overlapping == spans[:1]
    assert "also holds dump 2" in _describe_unselected_span(file, overlapping, FileSelection(dump_numbers=(1,)))


@run_in_loop
async def test_file_is_kept_while_a_late_alert_can_reach_its_trailing_unrequested_ticks():
    surface, file = Surface(), replace(build_file("drill.hdf5", 0, 2**62 - to_ticks(1)), stop_tick=100)
    surface.membership.set_spec(replace(surface.membership.spec, slots=(build_slot(0, "m1"),)))
    await surface.catalogue.load_files()
    await surface.report_copies(file, CopyState.PUBLISHED, CopyState.PUBLISHED)
    request = ReleaseArchiveFiles(FileSelection((file.name,)), "admin", "test")
    assert list((await surface.router.dispatch_message(None, request)).kept) == [file.name]


@run_in_loop
async def test_returned_file_with_further_ticks_is_catalogued_while_the_trims_are_unknown():
    surface = Surface()
    surface.reconciler.are_trims_known = False
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    await surface.report_copies(RETURNED_FILE, None, CopyState.PUBLISHED)
    assert RETURNED_FILE in await surface.read_stored_files()


@run_in_loop
async def test_replaced_file_blocks_no_drain():
    surface = await create_surface_with_trimmed_file()
    await surface.report_copies(build_file("replaced.hdf5", 0, 100), None, None, CopyState.PUBLISHED)
    await surface.commit_directives(Directives(draining_servers=("c",)))
    assert list(surface.reconciler.list_drain_blockers("c")) == []


@run_in_loop
async def test_replaced_file_is_not_listed_after_the_release_of_its_replacement():
    surface = await create_surface_with_trimmed_file()
    await surface.report_copies(build_file("replaced.hdf5", 0, 100), None, None, CopyState.PUBLISHED)
    await surface.catalogue.commit_files({FILE.name: replace(FILE, state=FileState.RELEASED)})
    surface.trim_file(FILE)
    await surface.report_copies(FILE, None, None)
    assert await surface.read_stored_files() == []
    await surface.reconciler.reconcile_copies()
    assert await surface.read_stored_files() == []


@run_in_loop
async def test_new_controller_reads_the_release_logs_before_it_lists_a_file_of_trimmed_ticks():
    surface = Surface()
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    surface.views[0].logged_release_names = None
    await surface.report_copies(build_file("replaced.hdf5", 0, 100), None, None, CopyState.PUBLISHED)
    surface.reconciler.releases.add_files([FILE])
    surface.views[0].logged_release_names = {FILE.name}
    await surface.reconciler.reconcile_copies()
    assert await surface.read_stored_files() == []


@run_in_loop
async def test_staged_copy_of_trimmed_ticks_is_published_if_no_other_file_has_them():
    surface = Surface()
    surface.reconciler.trimmed_ticks[0, Stream.RAW] = FILE.end_tick
    await surface.report_copies(FILE, CopyState.STAGED)
    assert (surface.views[0].delete_names, surface.views[0].publish_names) == (set(), {FILE.name})


@run_in_loop
async def test_staged_file_with_further_ticks_is_deleted_only_once_the_trims_are_known():
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    for are_trims_known in (False, True):
        surface.reconciler.are_trims_known = are_trims_known
        await surface.report_copies(RETURNED_FILE, None, CopyState.STAGED)
        assert bool(surface.views[1].delete_names) == are_trims_known
    assert await surface.read_stored_files() == [FILE]


@run_in_loop
async def test_staged_file_of_released_ticks_is_deleted():
    surface = await create_surface_with_trimmed_file()
    await surface.catalogue.commit_files({FILE.name: replace(FILE, state=FileState.RELEASED)})
    await surface.report_copies(FILE, None, None)
    await surface.report_copies(build_file("overtaken.hdf5", 0, 100), None, None, CopyState.STAGED)
    assert surface.views[2].delete_names == {"overtaken.hdf5"}


@run_in_loop
async def test_nothing_is_released_while_an_alert_is_not_recorded():
    surface = await create_surface_with_trimmed_file()
    await surface.catalogue.load_files()
    surface.has_unrecorded_alert = True
    with pytest.raises(RefusedError, match="alert"):
        await surface.router.dispatch_message(None, ReleaseArchiveFiles(FileSelection((FILE.name,)), "admin", "test"))
    assert await surface.read_stored_files() == [FILE]


@pytest.mark.parametrize(("has_dump_stream", "is_forced"), [(True, False), (True, True), (False, False)])
@run_in_loop
async def test_file_that_a_dump_may_need_is_not_released_while_alert_holders_are_silent(has_dump_stream, is_forced):
    surface = await create_surface_with_trimmed_file()
    await surface.catalogue.load_files()
    slots = (build_slot(0, "m1"),) if has_dump_stream else ()
    surface.membership.set_spec(replace(surface.membership.spec, slots=slots))
    surface.alerts.find_silent_holders.return_value = ["s1", "s2"]
    request = ReleaseArchiveFiles(FileSelection((FILE.name,)), "admin", "test", is_forced=is_forced)
    if has_dump_stream and not is_forced:
        with pytest.raises(RefusedError, match=r"s1.*s2.*alert"):
            await surface.router.dispatch_message(None, request)
        assert await surface.read_stored_files() == [FILE]
    else:
        assert (await surface.router.dispatch_message(None, request)).released
