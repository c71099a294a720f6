"""F4: a tick that a node stores under a dropped epoch is adopted only if a listed epoch may have saved it."""

import pytest
from msgspec.structs import replace

from runctl.log.commit import LogFacts, decide_slot
from runctl.log.fencing import omit_dropped_epochs
from runctl.model.extents import Extent
from runctl.model.leases import LogState, SlotRecord, WriterRole
from runctl.protocol.storage import HeldRange
from tests.support.leases import SLOT, STREAM, build_answers, build_lease, build_replicas
from tests.support.storage_node import build_chunk, run_in_loop, start_storage

RECORD = SlotRecord(SLOT, last_epoch=2, leases=(build_lease(2),))


def has_adoptable_ticks(record, boot_id, other_answers, lost_nodes=()):
    """Node a holds ticks of epoch 1, and answers with `boot_id`."""
    answers = other_answers | build_answers("a", record, held=[(0, 10)], boot_id=boot_id)
    return bool(omit_dropped_epochs(answers["a"], STREAM, record, answers, lost_nodes).inventories[STREAM].held)


@pytest.mark.parametrize(
    ("record", "is_kept"),
    [
        (RECORD, False),
        (replace(RECORD, leases=(replace(build_lease(2), writer=None),)), True),
        (SlotRecord(SLOT), True),
    ],
    ids=["dropped", "epochs_forgotten", "epoch_unknown"],
)
def test_ticks_are_omitted_only_with_proof(record, is_kept):
    assert has_adoptable_ticks(record, 1, {}) == is_kept


@pytest.mark.parametrize(
    ("other_answers", "lost_nodes", "is_kept"),
    [
        (build_answers("bc", RECORD), "", False),
        (build_answers("bc", RECORD), "c", False),
        (build_answers("b", RECORD), "c", True),
        (build_answers("b", RECORD) | build_answers("c", RECORD, boot_id=2), "", True),
        (build_answers("b", RECORD) | build_answers("c", RECORD, damaged=[(0, 5)]), "", True),
    ],
    ids=["intact", "declared_but_intact", "declared_lost", "restarted", "damaged"],
)
def test_restarted_node_keeps_its_ticks_if_the_other_copy_may_be_gone(other_answers, lost_nodes, is_kept):
    assert has_adoptable_ticks(RECORD, 2, other_answers, lost_nodes) == is_kept


def test_ticks_of_a_restarted_node_stay_undecided_until_the_rest_of_each_copyset_answers():
    record = replace(RECORD, leases=(build_lease(2, WriterRole.RETIRED),), logs={STREAM: LogState()})
    logs = {STREAM: LogFacts(requested=[(0, 10)], timely=[(0, 10)], expired_tick=10)}
    answers = build_answers("a", record, 10, held=[(0, 10)], boot_id=2) | build_answers("b", record, 10)
    decision = decide_slot(record, logs, answers, (), 2)
    assert (decision.record, decision.losses) == (record, {})
    answers |= build_answers("c", record, 10, boot_id=2)
    assert decide_slot(record, logs, answers, (), 2).copies == [(STREAM, Extent(0, 10, 1, build_replicas("a", 2)))]


@pytest.mark.parametrize(("has_all_requests", "expected_range"), [(True, (3, 6)), (False, (0, 10))])
def test_restarted_copyset_keeps_every_tick_that_may_be_requested(has_all_requests, expected_range):
    record = replace(RECORD, leases=(build_lease(2, WriterRole.RETIRED),), logs={STREAM: LogState()})
    logs = {STREAM: LogFacts(requested=[(3, 6)], has_all_requests=has_all_requests)}
    answers = build_answers("a", record, 10, held=[(0, 10)], boot_id=2) | build_answers("bc", record, 10, boot_id=2)
    expected_extent = Extent(*expected_range, 1, build_replicas("a", 2))
    assert decide_slot(record, logs, answers, (), 2).copies == [(STREAM, expected_extent)]


def test_restarted_copyset_keeps_no_tick_if_its_nodes_store_admissions():
    record = replace(RECORD, last_epoch=5, leases=(replace(build_lease(2), successor_count=3),))
    assert not has_adoptable_ticks(record, 2, build_answers("bc", record, boot_id=2))


@pytest.mark.parametrize("restart_count", range(3))
@pytest.mark.parametrize("is_first_file_deleted", [False, True])
@run_in_loop
async def test_admissions_outlive_restarts_and_their_files(restart_count, is_first_file_deleted):
    """The first restart scans the log file, and the second reads its index file."""
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 2, epoch=2), epoch=2)
    await node.append_chunks(build_chunk(4, 6), epoch=1)
    await node.append_chunks(build_chunk(5, 6, epoch=2), epoch=2)
    if is_first_file_deleted:
        await node.restart()
    # This chunk has new ticks, so it replaces all earlier copies.
    await node.append_chunks(build_chunk(0, 10), epoch=1)
    for _ in range(restart_count):
        await node.service.maintain_files()
        await node.restart()
    assert (1 in node.service.log.files) == (not is_first_file_deleted or not restart_count)
    answer = replace(build_answers("a", RECORD)["a"], inventories={STREAM: await node.fence_log((0, 2))})
    held = omit_dropped_epochs(answer, STREAM, RECORD, {"a": answer}, ()).inventories[STREAM].held
    assert held == [HeldRange(0, 2, 2), HeldRange(5, 6, 2)]
    await node.trim_log(10)
    assert not node.service.log.index.admissions.list_records()


@run_in_loop
async def test_ticks_that_a_listed_epoch_appended_again_are_kept():
    node = await start_storage()
    await node.append_chunks(build_chunk(0, 10), epoch=1)
    for start_tick in (6, 2, 3):
        await node.append_chunks(build_chunk(start_tick, start_tick + 1, epoch=2), epoch=2)
    answer = replace(build_answers("a", RECORD)["a"], inventories={STREAM: await node.fence_log((0, 2))})
    assert omit_dropped_epochs(answer, STREAM, RECORD, {"a": answer}, ()).inventories[STREAM].held == [
        HeldRange(2, 4, 2),
        HeldRange(6, 7, 2),
    ]
