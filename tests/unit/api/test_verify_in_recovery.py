"""`verify` of an archive that disagrees with the loss index."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from runctl.api.errors import UnavailableError
from runctl.api.schemas.data import DataSelection
from runctl.api_server.routes import data
from runctl.api_server.store_guard import RecoveryState, StoreGuard
from runctl.archive.tables import convert_chunks
from runctl.etcd.keys import ARCHIVE_LOSSES
from runctl.etcd.store import Transaction
from runctl.model.archive import ArchiveLoss
from runctl.model.blocks import build_gap_block
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from tests.support.memory_store import MemoryStore
from tests.support.storage_node import run_in_loop


async def verify_block(monkeypatch, block, indexed_losses=(), is_recovering=False, trimmed_tick=10):
    context, log, plan = MagicMock(), MagicMock(), MagicMock(is_final=True)
    context.spec.grid_ticks, log.layout.losses, log.layout.trimmed_tick = 10, list(indexed_losses), trimmed_tick
    context.get_service().read_recovery_state = AsyncMock(return_value=RecoveryState(is_recovering, None))
    context.get_service().priority.wait_for_alerts = AsyncMock()
    log.read_blocks = AsyncMock(return_value=[block])
    plan.logs = [MagicMock(slot=0, stream=Stream.REDUCED)]
    plan.list_saved_ranges.return_value, plan.count_pending_ticks.return_value = [(0, 10)], 0
    monkeypatch.setattr(data, "build_read_plan", AsyncMock(return_value=(plan, {(0, Stream.REDUCED): log})))
    return await data._verify_selection(context, DataSelection(run=1))


@run_in_loop
async def test_missing_index_entry_is_a_violation_only_outside_a_recovery(monkeypatch):
    block = build_gap_block(0, Stream.REDUCED, Gap(0, 10, GapReason.FRONTEND_DOWN))
    [violation] = (await verify_block(monkeypatch, block)).violations
    assert "missing from the loss index" in violation
    with pytest.raises(UnavailableError, match="being recovered"):
        await verify_block(monkeypatch, block, is_recovering=True)


@run_in_loop
async def test_returned_fragments_whose_loss_is_still_indexed_are_no_violation(monkeypatch):
    def build_block(checksum):
        return convert_chunks(0, Stream.REDUCED, [build_data_chunk([Fragment(0, 10, checksum, b"")])])[0]

    losses = [Gap(0, 10, GapReason.CAUSE_UNKNOWN)]
    with pytest.raises(UnavailableError, match="cancelling a loss"):
        await verify_block(monkeypatch, build_block(checksum=0), losses)
    # Nothing cancels the loss of an untrimmed tick, and the cancellation hides no other violation.
    [violation] = (await verify_block(monkeypatch, build_block(checksum=0), losses, trimmed_tick=0)).violations
    assert "both stored and listed" in violation
    assert len((await verify_block(monkeypatch, build_block(checksum=1), losses)).violations) == 2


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
