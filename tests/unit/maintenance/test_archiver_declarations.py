"""`declare-lost` for an archiver whose process runs."""

from unittest.mock import AsyncMock, Mock

import pytest

from runctl.maintenance.run.declarations import DeclarationReconciler
from runctl.model.directives import Directives
from runctl.transport.errors import RefusedError
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import Surface


@run_in_loop
async def test_archiver_without_its_volume_can_be_declared_lost_until_the_volume_returns():
    surface, request = Surface(), Mock(server="a")
    surface.membership.is_silence_conclusive = lambda: True
    member = surface.views[0].member
    member.is_alive, member.connection = True, Mock(call=AsyncMock(side_effect=RefusedError("no such directory")))
    cells = Mock(call_cell=AsyncMock(side_effect=RefusedError("the server has no storage node")))
    declarations = DeclarationReconciler(surface.store, surface.membership, cells)
    await surface.commit_directives(Directives(lost_nodes=("archiver-a",)))
    await declarations._readmit_nodes(["archiver-a"])
    assert surface.store.directives.lost_nodes == ("archiver-a",)
    assert (await declarations.check_declaration(None, request)).nodes == ["archiver-a"]

    member.connection.call = AsyncMock()
    await declarations._readmit_nodes(["archiver-a"])
    assert surface.store.directives.lost_nodes == ()
    with pytest.raises(RefusedError, match="works"):
        await declarations.check_declaration(None, request)
