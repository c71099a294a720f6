"""A server counts as drained only on the answers of controllers that know its present work."""

from types import SimpleNamespace

from msgspec.structs import replace

from runctl.controller.term import ActiveTerm
from runctl.etcd.keys import DIRECTIVES
from runctl.frontend.clock import get_monotonic_time
from runctl.model.directives import Directives
from runctl.model.identifiers import NodeKind
from runctl.reconciliation.cells import CellMonitor, ReceivedSummary
from tests.support.storage_node import run_in_loop
from tests.unit.archive_control.test_archive_copies import Surface


async def create_monitor_with_drain():
    """Server a is a storage server of cell 0, and is draining."""
    surface = Surface()
    spec = surface.membership.spec
    surface.membership.set_spec(replace(spec, servers=(replace(spec.servers[0], roles=(NodeKind.STORAGE,)),)))
    monitor = CellMonitor(surface.store, surface.membership, None, surface.router)
    await surface.commit_directives(Directives(draining_servers=("a",)))
    return surface, monitor


def report_no_blockers(surface, monitor, is_rebuilding=False):
    revision = surface.store.mirror.get_view(DIRECTIVES).get_revision()
    summary = SimpleNamespace(is_rebuilding=is_rebuilding, directives_revision=revision, drain_blockers={"a": []})
    sender = SimpleNamespace(server=SimpleNamespace(name="control"))
    monitor._received[0] = ReceivedSummary(summary, sender, get_monotonic_time() + 3600)


@run_in_loop
async def test_answer_for_an_earlier_drain_does_not_confirm_a_new_one():
    surface, monitor = await create_monitor_with_drain()
    report_no_blockers(surface, monitor)
    await surface.commit_directives(Directives(draining_servers=("a", "b")))
    assert not list(monitor.list_drain_blockers("a"))
    await surface.commit_directives(Directives())
    await surface.commit_directives(Directives(draining_servers=("a",)))
    assert list(monitor.list_drain_blockers("a")) == ["the controller of cell 0 has not confirmed the drain"]
    report_no_blockers(surface, monitor)
    assert not list(monitor.list_drain_blockers("a"))


@run_in_loop
async def test_cell_that_rebuilds_its_logs_confirms_no_drain():
    surface, monitor = await create_monitor_with_drain()
    for is_rebuilding in (True, False):
        report_no_blockers(surface, monitor, is_rebuilding)
        assert bool(list(monitor.list_drain_blockers("a"))) == is_rebuilding


def test_controller_without_its_reconcilers_confirms_no_drain():
    for is_complete in (False, True):
        term = SimpleNamespace(router=SimpleNamespace(is_complete=is_complete), _drain_blocker_sources=[])
        assert bool(ActiveTerm._list_drain_blockers(term, "a")) != is_complete
