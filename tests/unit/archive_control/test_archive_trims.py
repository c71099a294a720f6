"""A trim needs its file's copies when it is committed, and not only when it is planned."""

from types import SimpleNamespace

import pytest

from runctl.archive_control.run.reconciler import ArchiveReconciler
from runctl.protocol.archive import ArchivePlan, CopyState
from runctl.protocol.storage import Trim
from runctl.transport.connection import Router
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface


@pytest.mark.parametrize("has_copy_failed", [False, True])
@run_in_loop
async def test_trim_is_dropped_if_a_copy_fails_while_the_cell_plans(has_copy_failed):
    async def call_cell(_cell, request, _timeout_s):
        assert request.protected
        if has_copy_failed:
            del surface.views[0].copies[FILE.name]
        return ArchivePlan(trims=[Trim(0, FILE.stream, FILE.end_tick)])

    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    cells = SimpleNamespace(
        call_cell=call_cell,
        client=SimpleNamespace(call_cell=call_cell),
        list_current_summaries=lambda: {0: SimpleNamespace(is_reconciling=True)},
    )
    store = surface.store
    archive = ArchiveReconciler(store, surface.membership, cells, None, Router(), None, None, store.mirror, None)
    archive._pool.views.update(surface.pool.views)
    await archive._catalogue.load_files()
    assert bool(await archive._plan_files()) != has_copy_failed
