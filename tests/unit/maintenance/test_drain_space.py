"""The storage space that a drain would leave."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from runctl.maintenance.cell.hazards import CellDrainHazards
from runctl.model.directives import Directives
from runctl.model.identifiers import NodeKind
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import compute_required_reserve
from tests.unit.model.test_dump_reserve import build_storage_spec


def test_spare_space_omits_the_reserve_that_the_drain_adds(monkeypatch):
    monkeypatch.setattr("runctl.maintenance.cell.hazards.list_storage_nodes", lambda *_: [])
    spec = build_storage_spec((2, 2, 2, 2))
    drained_servers = tuple(server.name for server in spec.servers if server.rack == spec.servers[0].rack)
    reserve_bytes = compute_required_reserve(spec, Directives(draining_servers=drained_servers))
    assert reserve_bytes > spec.dump_reserve_bytes
    membership = Membership(spec)
    for member in membership.list_members(NodeKind.STORAGE):
        member.is_alive = True
        member.storage_report = MagicMock(
            is_disk_failed=False,
            backlog_bytes=0,
            capacity_bytes=10 * reserve_bytes,
            free_bytes=reserve_bytes + 1,
            dump_reserve_bytes=spec.dump_reserve_bytes,
        )
    hazards = CellDrainHazards(
        MagicMock(directives=Directives()), membership, MagicMock(), MagicMock(), MagicMock(), AsyncMock()
    )
    assert asyncio.run(hazards.assess_capacity(None, MagicMock(removed_servers=drained_servers))).spare_bytes == 6
