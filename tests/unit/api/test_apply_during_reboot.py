"""The removal of an archiver, with the real drain status of the archive."""

from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.process_tables import RESTART
from runctl.etcd.store import Transaction
from runctl.maintenance.run.drain import DrainReconciler
from runctl.model.directives import Directives
from runctl.model.processes import RestartRecord
from runctl.protocol.maintenance import GetDrainStatus
from tests.unit.api.test_store_backup import put_values
from tests.unit.archive_control.test_archive_copies import create_surface_with_trimmed_file


async def create_drain_router(puts):
    """Archivers a and b hold a trimmed file, and only the archive can block a drain."""
    surface = await create_surface_with_trimmed_file()
    await surface.store.commit(Transaction({}, puts))
    hazards = MagicMock(list_live_replicas=lambda _: [])
    list_blockers = surface.reconciler.list_drain_blockers
    DrainReconciler(
        surface.store, surface.membership, surface.router, None, hazards, lambda name: list(list_blockers(name)), None
    )
    return surface.router


@pytest.mark.parametrize("is_reboot", [False, True])
def test_apply_keeps_an_archiver_whose_file_has_only_one_other_unchecked_copy(api, is_reboot):
    servers = [{"name": name, "host": f"{name}.invalid", "roles": ["archiver"]} for name in "abc"]
    site = {"name": "surface", "racks": [{"name": "r", "servers": servers}]}
    api.apply_edit(lambda config: config["sites"].append(site))
    puts = {DIRECTIVES.prefix: DIRECTIVES.encode(Directives(draining_servers=("a",)))}
    if is_reboot:
        fields = {"operator": "admin", "start_time": 1.0, "rack_count": 1, "remaining_racks": ("r",)}
        record = RestartRecord(is_reboot=True, batch=("a",), drained_servers=("a",), **fields)
        puts[RESTART.prefix] = RESTART.encode(record)
    put_values(api, puts)
    router = api.run_coroutine(create_drain_router(puts))
    # The controller has a separate store, whose revisions differ from those of the API server's.
    api.router.add(
        GetDrainStatus, lambda _, request: router.dispatch_message(None, replace(request, directives_revision=0))
    )
    refusal = ""
    try:
        api.apply_edit(lambda config: config["sites"][-1]["racks"][0]["servers"].pop(0))
    except CommandRefusedError as error:
        refusal = str(error)
    assert "archiver-a" in refusal
