"""Many extents share one etcd key, and a change rewrites only the pages that it touches."""

from hypothesis import given
from hypothesis import strategies as st

from runctl.etcd.keys import EXTENTS
from runctl.etcd.mirror import TableView
from runctl.etcd.store import Entry
from runctl.model.ticks import to_ticks
from runctl.slot_control.state.log_index import ExtentIndex
from tests.support.leases import SLOT, STREAM, build_extent

FIRST_SECOND = 1_800_000_000


def replace_extents(index, extents):
    transaction = index.build_replacement(SLOT, STREAM, extents)
    for key, value in (dict.fromkeys(transaction.deletes) | transaction.puts).items():
        index.view.apply_entry(Entry(key, value, 1))
    assert index.list_values(SLOT, STREAM) == extents
    return transaction


def count_keys(transaction):
    return len(transaction.puts) + len(transaction.deletes)


def build_shared_log(seconds):
    """Two writers on different copysets save alternate seconds."""
    ticks = [to_ticks(FIRST_SECOND + second) for second in sorted(seconds)]
    return [build_extent(tick, tick + to_ticks(1), 7, ("ab", "cd")[index % 2]) for index, tick in enumerate(ticks)]


@given(st.lists(st.lists(st.tuples(st.integers(0, 400), st.integers(0, 400)), max_size=3), max_size=4))
def test_any_sequence_of_logs_is_read_back(logs):
    index = ExtentIndex(TableView(EXTENTS))
    for intervals in logs:
        replace_extents(index, build_shared_log({second for interval in intervals for second in range(*interval)}))


def test_hour_of_sharing_takes_few_keys_and_a_change_rewrites_only_its_own_page():
    index, extents = ExtentIndex(TableView(EXTENTS)), build_shared_log(range(3660))
    transaction = replace_extents(index, extents[:3600])
    assert count_keys(transaction) <= 30
    assert sum(len(key) + len(value) for key, value in transaction.puts.items()) <= 20 * 3600
    assert count_keys(replace_extents(index, extents)) == 1
    extents[1000] = build_extent(extents[1000].start_tick, extents[1000].end_tick, 7, "ae")
    assert count_keys(replace_extents(index, extents)) == 1
    assert count_keys(replace_extents(index, extents[10:])) == 2


def test_key_of_version_2_is_read_and_extended_in_place():
    index, key = ExtentIndex(TableView(EXTENTS)), EXTENTS.build_key(SLOT, STREAM, 10)
    index.view.apply_entry(Entry(key, b'[10,20,1,[["a",1,"a"],["b",1,"b"]]]', 1))
    assert count_keys(replace_extents(index, [build_extent(10, 20)])) == 0
    assert list(replace_extents(index, [build_extent(10, 20), build_extent(30, 40)]).puts) == [key]
