"""F3, compared with its definition."""

from itertools import combinations, product

import pytest
from msgspec.structs import replace

from runctl.log.fencing import compute_fenced_tick, list_found_extents
from runctl.model.extents import StorageReplica
from runctl.model.leases import SlotRecord, WriterRole
from runctl.model.ticks import MAX_TICK
from tests.support.leases import SLOT, STREAM, build_answers, build_extent, build_lease

ANSWER_OPTIONS = {"intact": {}, "restarted": {"boot_id": 2}, "damaged": {"damaged": [(0, 1)]}}


@pytest.mark.parametrize(("racks", "replica_count"), [("abc", 2), ("abcd", 2), ("abcd", 3), ("aabc", 2), ("ab", 1)])
def test_epoch_is_fenced_when_each_copyset_has_an_intact_answer_or_only_answers(racks, replica_count):
    nodeset = tuple(StorageReplica(str(index), 1, rack) for index, rack in enumerate(racks))
    lease = replace(build_lease(role=WriterRole.RETIRED, replica_count=replica_count), nodeset=nodeset)
    record = SlotRecord(SLOT, last_epoch=1, leases=(lease,))
    for states in product([*ANSWER_OPTIONS, "lost", "silent"], repeat=len(nodeset)):
        answers, pairs = {}, list(zip(nodeset, states, strict=True))
        for replica, state in pairs:
            if state in ANSWER_OPTIONS:
                [answer] = build_answers(replica.node, record, **ANSWER_OPTIONS[state]).values()
                answers[replica.node] = replace(answer, replica=replace(answer.replica, rack=replica.rack))
        copysets = [{replica.rack: state for replica, state in chosen} for chosen in combinations(pairs, replica_count)]
        is_expected = all(
            len(copyset) < replica_count or "intact" in copyset.values() or "silent" not in copyset.values()
            for copyset in copysets
        )
        lost_nodes = [replica.node for replica, state in pairs if state == "lost"]
        assert compute_fenced_tick(lease, STREAM, answers, lost_nodes) == MAX_TICK * is_expected, states


def test_valid_epoch_is_fenced_below_the_tick_that_every_copyset_refuses():
    record = SlotRecord(SLOT, last_epoch=1, leases=(build_lease(),))
    answers = build_answers("a", record, 30) | build_answers("b", record, 20) | build_answers("c", record, 10)
    assert compute_fenced_tick(build_lease(), STREAM, answers | build_answers("de", record, 40)) == 20


def test_found_ticks_list_all_their_holders():
    record = SlotRecord(SLOT)
    answers = build_answers("a", record, held=[(0, 20)]) | build_answers("b", record, held=[(10, 30)])
    expected = [build_extent(5, 10, nodes="a"), build_extent(10, 20), build_extent(20, 30, nodes="b")]
    assert list_found_extents(answers.values(), STREAM, [(0, 5)]) == expected
