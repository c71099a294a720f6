from itertools import permutations

import pytest

from runctl.etcd.keys import LOSSES
from runctl.etcd.mirror import TableView
from runctl.etcd.store import Outcome
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.slot_control.state.log_index import LossIndex
from tests.support.memory_store import MemoryStore

LATE = Gap(10, 40, GapReason.ALERT_LATE)
OVERRUN = Gap(20, 30, GapReason.RING_OVERRUN)


def test_concurrent_insertions_list_each_tick_once():
    store, index = MemoryStore(), LossIndex(TableView(LOSSES))
    losses = [
        Gap(10, 40, GapReason.RING_OVERRUN),
        Gap(20, 30, GapReason.RING_OVERRUN),
        Gap(35, 50, GapReason.ALERT_LATE),
    ]
    for insertion in [index.build_insertion(1, Stream.RAW, [loss]) for loss in losses]:
        assert store.apply_transaction(insertion).outcome is Outcome.APPLIED
    for entry in store.entries.values():
        index.view.apply_entry(entry)
    assert index.list_losses(1, Stream.RAW) == [losses[0], Gap(40, 50, GapReason.ALERT_LATE)]


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize("losses", list(permutations([LATE, OVERRUN])))
def test_overrun_replaces_late_ticks_in_any_order(losses, is_concurrent):
    store, index = MemoryStore(), LossIndex(TableView(LOSSES))
    for loss in losses:
        inserting_index = LossIndex(TableView(LOSSES)) if is_concurrent else index
        store.apply_transaction(inserting_index.build_insertion(1, Stream.RAW, [loss]))
        for entry in store.entries.values():
            index.view.apply_entry(entry)
    assert index.list_losses(1, Stream.RAW) == [Gap(10, 20, LATE.reason), OVERRUN, Gap(30, 40, LATE.reason)]
