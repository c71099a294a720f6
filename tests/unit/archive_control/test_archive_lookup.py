"""A controller whose term has just begun does not take a missing inventory for a missing copy."""

import asyncio
from types import SimpleNamespace

import pytest

from runctl.archive_control.run import archivers
from runctl.model.archive import FileState
from runctl.protocol.archive import CopyState, FileCopy, GetArchiveFiles, LocateArchivedTick
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import FILE, Surface

REQUESTS = [LocateArchivedTick(0, FILE.stream, 0), GetArchiveFiles(None)]


async def create_surface_without_inventory(is_reachable):
    """The catalogue has FILE, and the first archiver has not answered in this term."""
    surface = Surface()
    await surface.catalogue.load_files()
    await surface.report_copies(FILE, CopyState.PUBLISHED)
    assert surface.catalogue.files[FILE.name].state is FileState.STORED
    view = surface.views[0]
    view.copies, view.report, view.is_current = {}, None, False
    view.member.is_alive, view.member.connection = is_reachable, SimpleNamespace(is_closed=False)
    return surface


async def list_holder_servers(surface, request):
    reply = await surface.router.dispatch_message(None, request)
    [location] = reply.files if isinstance(request, GetArchiveFiles) else [reply.location]
    return [copy.server for copy in location.copies]


@pytest.mark.parametrize("lookup_request", REQUESTS)
@run_in_loop
async def test_lookup_waits_for_the_first_inventory(lookup_request):
    surface = await create_surface_without_inventory(is_reachable=False)
    lookup = asyncio.create_task(list_holder_servers(surface, lookup_request))
    assert not (await asyncio.wait([lookup], timeout=0.01))[0]
    view = surface.views[0]
    view.copies, view.report = {FILE.name: FileCopy(FILE, CopyState.PUBLISHED)}, SimpleNamespace(directory="files")
    surface.pool._inventory_received.notify()
    assert await lookup == ["a"]


@pytest.mark.parametrize("lookup_request", REQUESTS)
@run_in_loop
async def test_after_the_timeout_only_an_unreachable_archiver_counts_as_having_no_copy(lookup_request, monkeypatch):
    monkeypatch.setattr(archivers, "_FIRST_INVENTORY_TIMEOUT_S", 0.0, raising=False)
    assert await list_holder_servers(await create_surface_without_inventory(is_reachable=False), lookup_request) == []
    with pytest.raises(RefusedError, match="archivers of servers a have sent no inventory") as error:
        await list_holder_servers(await create_surface_without_inventory(is_reachable=True), lookup_request)
    assert error.value.code == "unavailable"
