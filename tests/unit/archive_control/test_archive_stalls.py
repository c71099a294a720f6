"""One slow or dead archiver does not hold up trims while the others can do its work."""

import pytest
from msgspec.structs import replace

from runctl.archive_control.run import tasks
from runctl.archive_control.run.copies import ABSENCE_TOLERANCE_S
from runctl.model.archive import FileState
from runctl.protocol.archive import CopyState, CopyTask
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file
from tests.unit.archive_control.test_disproved_losses import add_replacement, cancel_losses


@pytest.fixture(autouse=True)
def remove_retry_delay(monkeypatch):
    monkeypatch.setattr(tasks, "_RETRY_DELAY_S", 0)


def assign_tasks(surface):
    """Return which archivers have a task afterwards."""
    surface.assigner.assign_tasks(surface.reconciler.underreplicated_files, surface.reconciler.at_risk_files, 1)
    return [view.task is not None for view in surface.views]


def silence_archiver(view, duration_s):
    view.is_current = False
    view.last_heartbeat_time -= duration_s


@run_in_loop
async def test_overdue_copy_is_repeated_only_while_enough_archivers_are_fast():
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    assert assign_tasks(surface) == assign_tasks(surface) == [False, True, False]
    surface.views[1].task_start_time -= 60
    surface.pool.mark_overdue_tasks()
    assert assign_tasks(surface) == [False, True, True]
    surface.views[2].task_start_time -= 60
    surface.pool.mark_overdue_tasks()
    assert len(surface.pool.list_awaited_tasks()) == 2


@pytest.mark.parametrize("is_trimmed", [False, True])
@run_in_loop
async def test_copy_on_a_dead_archiver_is_replaced_early_only_if_it_holds_up_trims(is_trimmed):
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    if is_trimmed:
        surface.trim_file(FILE)
    silence_archiver(surface.views[0], 20)
    await surface.report_copies(FILE)
    assert assign_tasks(surface) == [False, False, not is_trimmed]


@pytest.mark.parametrize(("is_draining", "expected_state"), [(False, FileState.WITHDRAWN), (True, FileState.STORED)])
@run_in_loop
async def test_file_of_a_dead_archiver_is_archived_again_if_the_others_suffice(is_draining, expected_state):
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    silence_archiver(surface.views[0], 20)
    surface.views[2].is_draining = is_draining
    await surface.report_copies(FILE)
    assert surface.catalogue.files[FILE.name].state is expected_state


@run_in_loop
async def test_file_that_cannot_be_copied_is_archived_again():
    surface = Surface()
    for _ in range(5):
        await surface.report_copies(FILE, CopyState.PUBLISHED)
        assign_tasks(surface)
        surface.views[1].task = None
    assert surface.catalogue.files[FILE.name].state is FileState.WITHDRAWN


@pytest.mark.parametrize("are_trims_known", [False, True])
@run_in_loop
async def test_unreachable_file_is_withdrawn_only_if_the_cells_confirm_its_ticks(are_trims_known):
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    surface.reconciler.are_trims_known, surface.reconciler.is_underground_readable = are_trims_known, False
    silence_archiver(surface.views[0], ABSENCE_TOLERANCE_S)
    await surface.report_copies(FILE)
    assert surface.catalogue.files[FILE.name].state is FileState.STORED


@pytest.mark.parametrize("is_busy", [False, True])
@run_in_loop
async def test_failed_disk_gets_no_copy_beside_an_archiver_that_was_slow(is_busy):
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    surface.views[1].mark_slow()
    if is_busy:
        surface.views[1].set_task(CopyTask(build_file("other.hdf5", 100, 200), surface.views[0].member.node.address))
    surface.views[2].report.error = "Input/output error"
    assert assign_tasks(surface) == [False, True, False]


@run_in_loop
async def test_intact_copy_of_a_withdrawn_file_stays_until_its_ticks_are_trimmed():
    surface = Surface()
    await surface.catalogue.commit_files({FILE.name: replace(FILE, state=FileState.WITHDRAWN)})
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.DAMAGED)
    await cancel_losses(surface)
    await surface.reconciler.reconcile_copies()
    assert [bool(view.delete_names) for view in surface.views] == [False, True, False]
    await add_replacement(surface)
    surface.trim_file(FILE)
    await cancel_losses(surface)
    await surface.reconciler.reconcile_copies()
    assert surface.views[0].delete_names == {FILE.name}


@pytest.mark.parametrize("is_underground", [False, None])
@run_in_loop
async def test_file_is_not_withdrawn_unless_the_logs_have_its_records(is_underground):
    surface = Surface()
    surface.is_underground.return_value = is_underground
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    await surface.report_copies(FILE, None)
    assert surface.catalogue.files[FILE.name].state is FileState.STORED
    assert surface.reconciler.at_risk_files == [FILE] * (is_underground is False)
