"""An archiver that was declared lost leaves the configuration."""

from types import SimpleNamespace
from unittest.mock import Mock, patch

import pytest

from runctl.etcd.keys import DIRECTIVES
from runctl.maintenance.run.declarations import DeclarationReconciler
from runctl.model.directives import Directives
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import Surface


@pytest.mark.xfail(
    reason="a cell's last summary still offers the node, which is no longer known to be an archiver",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the removed archiver is reported as working"),
)
@run_in_loop
async def test_removed_archiver_is_not_reported_as_working():
    surface, name = Surface(), "archiver-removed"
    await surface.commit_directives(Directives(lost_nodes=(name,)))
    # A cell offers every lost node of its spec that is not its member, and this summary precedes the removal.
    revision = surface.store.mirror.get_view(DIRECTIVES).get_revision()
    summary = SimpleNamespace(directives_revision=revision, readmissible_nodes=[name])
    cells = Mock(cell_ids=[0], list_current_summaries=lambda: {0: summary})
    declarations = DeclarationReconciler(surface.store, surface.membership, cells)
    with patch.object(surface.store, "build_event_put", wraps=surface.store.build_event_put) as build_event_put:
        await declarations._readmit_nodes(declarations._list_readmissible_nodes())
    messages = [call.args[1] for call in build_event_put.call_args_list]
    assert not any(f"{name} works" in message for message in messages), "the removed archiver is reported as working"
