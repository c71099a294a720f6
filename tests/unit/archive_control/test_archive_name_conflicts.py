"""Two files of one name, which installations of release 0.3.0 could write."""

import pytest
from msgspec.structs import replace

from runctl.archive.daemon import Archiver
from runctl.model.archive import FileState
from runctl.protocol.archive import CopyState, FileCopy
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_transfers import NAME, open_repository, serve_published_file
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file


async def create_surface(entry, other_file):
    """Two archivers have checked copies of `entry`, and the third has `other_file`."""
    surface = Surface()
    await surface.catalogue.commit_files({entry.name: entry})
    surface.trim_file(entry)
    for view in surface.views[:2]:
        view.verified_names.add(entry.name)
    surface.views[2].copies[entry.name] = FileCopy(other_file, CopyState.PUBLISHED)
    await surface.report_copies(entry, CopyState.PUBLISHED, CopyState.PUBLISHED)
    return surface


@pytest.mark.parametrize("state", list(FileState))
@run_in_loop
async def test_other_file_of_a_catalogued_name_is_renamed_and_not_deleted(state):
    entry = replace(build_file(FILE.name, 100, 200), sha256="b", state=state)
    view = (await create_surface(entry, FILE)).views[2]
    assert not view.delete_names and not view.release_names
    assert view.rename_names == {FILE.name}


@pytest.mark.parametrize("is_intact", [False, True])
@run_in_loop
async def test_surplus_copy_with_another_sha256_is_deleted_only_if_it_fails_its_check(is_intact):
    other_file = replace(FILE, sha256="b")
    surface = await create_surface(FILE, other_file)
    view = surface.views[2]
    assert not view.delete_names and view.verify_names == {FILE.name}
    if is_intact:
        view.verified_names.add(FILE.name)
    else:
        view.copies[FILE.name] = FileCopy(other_file, CopyState.DAMAGED)
    await surface.reconciler.reconcile_copies()
    assert (bool(view.rename_names), bool(view.delete_names)) == (is_intact, not is_intact)


@run_in_loop
async def test_renamed_copy_keeps_its_content_and_survives_a_restart(tmp_path):
    repository, _ = await serve_published_file(tmp_path)
    file, content = repository.get_published_file(NAME), repository.get_path(NAME).read_bytes()
    surface = Surface()
    surface.views[0].rename_names.add(NAME)
    report = await Archiver(repository, None).handle_poll(None, surface.pool._build_poll(surface.views[0], "session"))
    name = NAME.replace(".hdf5", f"_{file.sha256[:8]}.hdf5")
    assert (
        report.changes
        == open_repository(tmp_path).copies
        == {name: FileCopy(replace(file, name=name), CopyState.PUBLISHED)}
    )
    assert repository.get_path(name).read_bytes() == content
    assert not await repository.list_vanished_files()


@run_in_loop
async def test_both_released_files_of_one_name_count_as_released():
    releases = Surface().reconciler.releases
    releases.add_files(2 * [FILE, replace(build_file(FILE.name, 200, 300), sha256="b")])
    assert [(part.start_tick, part.end_tick) for holder in releases.list_ranges() for part in holder.ranges] == [
        (0, 100),
        (200, 300),
    ]
