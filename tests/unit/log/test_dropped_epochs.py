"""F4: a tick that a node stores under a dropped epoch is adopted only if a listed epoch may have saved it."""

import pytest
from msgspec.structs import replace

from runctl.log.fencing import omit_dropped_epochs
from runctl.model.leases import SlotRecord
from runctl.protocol.storage import HeldRange
from tests.support.leases import SLOT, STREAM, build_answers, build_lease
from tests.support.storage_node import build_chunk, run_in_loop, start_storage

RECORD = SlotRecord(SLOT, last_epoch=2, leases=(build_lease(2),))


@pytest.mark.parametrize(
    ("record", "boot_id", "is_kept"),
    [
        (RECORD, 1, False),
        (RECORD, 2, True),
        (replace(RECORD, leases=(replace(build_lease(2), writer=None),)), 1, True),
        (SlotRecord(SLOT), 1, True),
    ],
    ids=["dropped", "node_restarted", "epochs_forgotten", "epoch_unknown"],
)
def test_ticks_are_omitted_only_with_proof(record, boot_id, is_kept):
    answer = build_answers("a", record, held=[(0, 10)], boot_id=boot_id)["a"]
    assert bool(omit_dropped_epochs(answer, STREAM, record).inventories[STREAM].held) == is_kept


@run_in_loop
async def test_ticks_that_a_listed_epoch_appended_again_are_kept():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 10), epoch=1)
    for start_tick in (6, 2, 3):
        await node.append_chunks(build_chunk(start_tick, start_tick + 1, epoch=2), epoch=2)
    answer = replace(build_answers("a", RECORD)["a"], inventories={STREAM: await node.fence_log((0, 2))})
    assert omit_dropped_epochs(answer, STREAM, RECORD).inventories[STREAM].held == [
        HeldRange(2, 4, 2),
        HeldRange(6, 7, 2),
    ]
