"""A recovery finds a withdrawn file beside the files that replaced it."""

import pytest

from runctl.controller.run.archive.copies import ABSENCE_TOLERANCE_S
from runctl.protocol.archive import CopyState, FileCopy
from tests.support.storage_node import run_in_loop
from tests.unit.controller.test_archive_copies import Surface, build_file
from tests.unit.controller.test_archive_recovery import add_copies, start_recovery

WITHDRAWN_FILE = build_file("run000001_raw_0001-000001.hdf5", 0, 60)
REPLACEMENTS = [
    build_file("run000001_raw_0001-000002.hdf5", 0, 40),
    build_file("run000001_raw_0001-000003.hdf5", 40, 100),
]


@pytest.mark.parametrize(
    "delay_s",
    [
        None,
        0,
        pytest.param(
            ABSENCE_TOLERANCE_S,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="nothing takes a covered file out of the catalogue"
            ),
        ),
    ],
)
@run_in_loop
async def test_recovery_lists_only_the_replacements_of_a_withdrawn_file(delay_s):
    """The holders of the replacements report `delay_s` after that of the withdrawn file, or with it."""
    surface = Surface()
    await start_recovery(surface)
    surface.views[2].copies[WITHDRAWN_FILE.name] = FileCopy(WITHDRAWN_FILE, CopyState.PUBLISHED)
    surface.catalogue.unsettled_names.add(WITHDRAWN_FILE.name)
    if delay_s is not None:
        for view in surface.views[:2]:
            view.report, view.is_current = None, False
            view.last_heartbeat_time -= delay_s
        await surface.reconciler.reconcile_copies()
        for view in surface.views[:2]:
            view.report, view.is_current = surface.views[2].report, True
    for file in REPLACEMENTS:
        add_copies(surface, file)
    await surface.reconciler.reconcile_copies()
    assert await surface.read_stored_files() == REPLACEMENTS
