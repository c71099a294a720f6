"""`verify` of an archived loss that is not in the loss index."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from runctl.api.errors import UnavailableError
from runctl.api.schemas.data import DataSelection
from runctl.api_server.routes import data
from runctl.api_server.store_guard import RecoveryState, StoreGuard
from runctl.etcd.keys import ARCHIVE_LOSSES
from runctl.etcd.store import Transaction
from runctl.model.archive import ArchiveLoss
from runctl.model.blocks import build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from tests.support.memory_store import MemoryStore
from tests.support.storage_node import run_in_loop


async def verify_loss(monkeypatch, is_recovering):
    context, log, plan = MagicMock(), MagicMock(), MagicMock(is_final=True)
    context.spec.grid_ticks, log.layout.losses, log.layout.trimmed_tick = 10, [], 10
    context.get_service().read_recovery_state = AsyncMock(return_value=RecoveryState(is_recovering, None))
    context.get_service().priority.wait_for_alerts = AsyncMock()
    log.read_blocks = AsyncMock(return_value=[build_gap_block(0, Stream.REDUCED, Gap(0, 10, GapReason.FRONTEND_DOWN))])
    plan.logs = [MagicMock(slot=0, stream=Stream.REDUCED)]
    plan.list_saved_ranges.return_value, plan.count_pending_ticks.return_value = [(0, 10)], 0
    monkeypatch.setattr(data, "build_read_plan", AsyncMock(return_value=(plan, {(0, Stream.REDUCED): log})))
    return await data._verify_selection(context, DataSelection(run=1))


@run_in_loop
async def test_missing_index_entry_is_a_violation_only_outside_a_recovery(monkeypatch):
    [violation] = (await verify_loss(monkeypatch, is_recovering=False)).violations
    assert "missing from the loss index" in violation
    with pytest.raises(UnavailableError, match="being recovered"):
        await verify_loss(monkeypatch, is_recovering=True)


@run_in_loop
async def test_recovery_state_changes_when_a_returned_file_cancels_an_unlisted_loss():
    """The loss index has gained that file's losses, so a verification that began earlier has an outdated copy of it."""
    store, key = MemoryStore(), ARCHIVE_LOSSES.build_key("unlisted/raw-0-0")
    guard = StoreGuard(MagicMock(store=store))
    guard.read_verified = lambda read: read()
    loss = ArchiveLoss(Stream.RAW, (), GapReason.STORAGE_LOST)
    await store.commit(Transaction({key: 0}, {key: ARCHIVE_LOSSES.encode(loss)}))
    state = await guard.read_recovery_state()
    assert not state.is_in_progress and await guard.read_recovery_state() == state
    await store.commit(Transaction({key: store.get_entry(key).revision}, deletes=[key]))
    assert await guard.read_recovery_state() != state
