"""The stored form of committed extents: one etcd key holds a page of one log's consecutive extents.

Writers that share a slot make about one extent per second, on a few copysets. A page lists each copyset once, and
stores ticks as differences, so an extent takes about 20 bytes instead of a key and a value of 250 bytes together.
"""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise
from operator import attrgetter
from typing import NamedTuple

import msgspec

from runctl.model.extents import Extent, StorageReplica
from runctl.model.identifiers import Epoch
from runctl.model.ticks import MIN_TICK, Tick

# Each commit rewrites a log's last page, so a larger one would cost more than the keys that it saves.
MAX_PAGE_EXTENT_COUNT = 128

# Disjoint extents in tick order. It is not empty, and its key ends with the first one's start tick.
ExtentPage = tuple[Extent, ...]


class _Row(NamedTuple):
    # From the end of the previous extent. In a page's first row, it is from tick 0.
    offset_ticks: int
    length_ticks: int
    epoch: Epoch
    copyset_index: int


class _StoredPage(msgspec.Struct):
    copysets: list[tuple[StorageReplica, ...]]
    extents: list[_Row]


_PAGE_DECODER = msgspec.json.Decoder(_StoredPage)


def encode_page(page: ExtentPage) -> bytes:
    copyset_indexes: dict[tuple[StorageReplica, ...], int] = {}
    rows, position = [], MIN_TICK
    for extent in page:
        copyset_index = copyset_indexes.setdefault(extent.replicas, len(copyset_indexes))
        rows.append(
            _Row(extent.start_tick - position, extent.end_tick - extent.start_tick, extent.epoch, copyset_index)
        )
        position = extent.end_tick
    return msgspec.json.encode(_StoredPage(list(copyset_indexes), rows))


def decode_page(data: bytes) -> ExtentPage:
    """Format version 2 stored one extent per key, as an array. It is read in place, as a page of one extent."""
    if data.startswith(b"["):
        return (msgspec.json.decode(data, type=Extent),)
    stored = _PAGE_DECODER.decode(data)
    extents, end_tick = [], MIN_TICK
    for row in stored.extents:
        start_tick = Tick(end_tick + row.offset_ticks)
        end_tick = Tick(start_tick + row.length_ticks)
        extents.append(Extent(start_tick, end_tick, row.epoch, stored.copysets[row.copyset_index]))
    return tuple(extents)


def build_pages(extents: Sequence[Extent], old_start_ticks: Sequence[Tick]) -> list[ExtentPage]:
    """Divide the sorted `extents` where the log's pages start now, so that a change rewrites only its own page."""
    boundaries = [bisect_left(extents, tick, key=attrgetter("start_tick")) for tick in old_start_ticks[1:]]
    return [
        tuple(extents[index : min(index + MAX_PAGE_EXTENT_COUNT, end_index)])
        for start_index, end_index in pairwise([0, *boundaries, len(extents)])
        for index in range(start_index, end_index, MAX_PAGE_EXTENT_COUNT)
    ]
