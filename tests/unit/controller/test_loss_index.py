from runctl.controller.segments.log_index import LossIndex
from runctl.etcd.keys import LOSSES
from runctl.etcd.mirror import TableView
from runctl.etcd.store import Outcome
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from tests.support.memory_store import MemoryStore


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
