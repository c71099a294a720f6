"""An archiver counts as drained only on evidence that it holds no file's only copy."""

import pytest
from msgspec.structs import replace

from runctl.etcd.process_tables import RESTART
from runctl.etcd.store import Transaction
from runctl.model.directives import Directives
from runctl.model.gaps import GapReason
from runctl.model.processes import RestartRecord
from runctl.protocol.archive import CopyState, FileCopy
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file, create_surface_with_trimmed_file


async def drain_servers(surface, *servers):
    """Return the blockers of the first server."""
    await surface.commit_directives(Directives(draining_servers=servers))
    for view in surface.views:
        view.is_draining = view.member.node.server.name in servers
    return list(surface.reconciler.list_drain_blockers(servers[0]))


@run_in_loop
async def test_drain_waits_until_a_new_controller_has_the_inventory():
    surface = Surface()
    surface.views[0].is_current, surface.views[0].report = False, None
    assert await drain_servers(surface, "a")
    surface.pool.views.clear()
    assert await drain_servers(surface, "b")
    assert not await drain_servers(surface, "server-without-archiver")


@run_in_loop
async def test_drain_waits_for_a_file_that_is_not_catalogued_yet():
    surface = await create_surface_with_trimmed_file()
    file = build_file("second.hdf5", 50, 100)
    surface.views[0].copies[file.name] = FileCopy(file, CopyState.PUBLISHED)
    assert await drain_servers(surface, "a") == ["it holds the only copy of 1 archive file"]


@run_in_loop
async def test_drain_waits_for_a_silent_archiver_only_if_a_file_has_no_other_copy():
    surface = await create_surface_with_trimmed_file()
    surface.views[2].is_current = False
    assert not await drain_servers(surface, "c")
    await surface.report_copies(FILE, None, None)
    assert "runctl declare-lost c" in "".join(await drain_servers(surface, "c"))


@run_in_loop
async def test_drain_waits_for_the_copy_of_an_untrimmed_file_if_another_archiver_can_take_it():
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    assert await drain_servers(surface, "a")
    assert not await drain_servers(surface, "a", "b", "c")


@run_in_loop
async def test_copies_on_draining_servers_alone_allow_no_trim():
    surface = Surface()
    await surface.report_copies(FILE, CopyState.PUBLISHED, CopyState.PUBLISHED)
    assert await drain_servers(surface, "a", "b", "c")
    assert not surface.reconciler.is_protected(FILE)


@run_in_loop
async def test_archiver_that_is_declared_lost_holds_nothing():
    surface = await create_surface_with_trimmed_file()
    await surface.commit_directives(Directives(draining_servers=("a",), lost_nodes=("archiver-a",)))
    del surface.pool.views["archiver-a"]
    await surface.report_copies(FILE, None, None)
    assert not list(surface.reconciler.list_drain_blockers("a"))
    assert surface.list_loss_reasons() == [GapReason.STORAGE_LOST]


@pytest.mark.parametrize("servers", [("a",), ("a", "c")])
@run_in_loop
async def test_drain_waits_for_checked_copies_on_the_archivers_that_stay(servers):
    surface = await create_surface_with_trimmed_file()
    assert await drain_servers(surface, *servers)
    await surface.report_copies(FILE, *[CopyState.PUBLISHED] * 3)
    for view in surface.views:
        if not view.is_draining:
            assert await drain_servers(surface, *servers)
            view.verified_names, view.verify_names = view.verify_names, set()
    assert not await drain_servers(surface, *servers)


@run_in_loop
async def test_rolling_reboot_needs_only_one_other_copy():
    surface = await create_surface_with_trimmed_file()
    record = RestartRecord(
        operator="admin", start_time=0.0, rack_count=1, remaining_racks=("r",), drained_servers=("a",)
    )
    await surface.store.commit(Transaction({}, {RESTART.prefix: RESTART.encode(record)}))
    assert not await drain_servers(surface, "a")
    assert await drain_servers(surface, "a", "b")
    cancelled = replace(record, is_cancelled=True)
    await surface.store.commit(Transaction({}, {RESTART.prefix: RESTART.encode(cancelled)}))
    assert await drain_servers(surface, "a")
