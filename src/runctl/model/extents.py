"""Extents: where consecutive saved fragments of one log are stored."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from runctl.model.identifiers import Epoch, Incarnation
from runctl.model.ticks import Tick, TickRange, find_overlap, merge_ranges, resolve_overlaps


class StorageReplica(Struct, frozen=True, array_like=True, order=True, gc=False, cache_hash=True):
    """One boot of a storage node."""

    node: str
    boot_id: Incarnation
    rack: str


class Extent(Struct, frozen=True, array_like=True, order=True, gc=False):
    """Each of `replicas` has synced the fragments in [start_tick, end_tick). An extent has no gaps."""

    start_tick: Tick
    end_tick: Tick
    epoch: Epoch
    replicas: tuple[StorageReplica, ...]


def count_racks(replicas: Iterable[StorageReplica]) -> int:
    return len({replica.rack for replica in replicas})


def has_shared_row(replicas: Iterable[StorageReplica], rows_by_rack: Mapping[str, str]) -> bool:
    rows = [rows_by_rack[replica.rack] for replica in replicas if replica.rack in rows_by_rack]
    return len(set(rows)) < len(rows)


def list_extent_ranges(extents: Iterable[Extent]) -> list[TickRange]:
    return merge_ranges([(extent.start_tick, extent.end_tick) for extent in extents])


def clip_extents(extents: Iterable[Extent], start_tick: Tick, end_tick: Tick) -> list[Extent]:
    """Return the non-empty parts of `extents` inside [start_tick, end_tick)."""
    return [
        Extent(max(extent.start_tick, start_tick), min(extent.end_tick, end_tick), extent.epoch, extent.replicas)
        for extent in extents
        if max(extent.start_tick, start_tick) < min(extent.end_tick, end_tick)
    ]


def merge_extents(extents: Iterable[Extent]) -> list[Extent]:
    """Sort `extents`, and join those that touch or overlap and have the same epoch and replicas."""
    merged: list[Extent] = []
    last_indexes: dict[tuple[Epoch, tuple[StorageReplica, ...]], int] = {}
    for extent in sorted(extents):
        key = extent.epoch, extent.replicas
        index = last_indexes.get(key)
        if index is None or merged[index].end_tick < extent.start_tick:
            last_indexes[key] = len(merged)
            merged.append(extent)
        elif merged[index].end_tick < extent.end_tick:
            merged[index] = Extent(merged[index].start_tick, extent.end_tick, *key)
    return merged


def extend_extents(extents: list[Extent], added: list[Extent]) -> list[Extent]:
    """Return `merge_extents` of both, quickly in the usual case that one of the merged `extents` has grown."""
    added = list({*added}.difference(extents)) if len(added) > 1 else added
    if not added:
        return extents
    if len(added) > 1:
        return merge_extents(extents + added)
    [new] = added
    for index in reversed(range(len(extents))):
        old = extents[index]
        if old.epoch == new.epoch and old.replicas == new.replicas:
            if not old.start_tick <= new.start_tick <= old.end_tick <= new.end_tick:
                break
            grown = extents.copy()
            grown[index] = Extent(old.start_tick, new.end_tick, old.epoch, old.replicas)
            return grown
    return merge_extents(extents + added)


def select_extents(candidates: Iterable[Extent], excluded: Iterable[TickRange]) -> list[Extent]:
    """Return one copy of each tick of `candidates` outside `excluded`: the one with the highest epoch."""
    preferred = sorted(candidates, key=lambda extent: (-extent.epoch, extent))
    if not preferred:
        return []
    ranges = merge_ranges(excluded)
    excluded_count = len(ranges)
    ranges += [(extent.start_tick, extent.end_tick) for extent in preferred]
    selected = []
    for start_tick, end_tick, index in resolve_overlaps(ranges):
        if index >= excluded_count:
            extent = preferred[index - excluded_count]
            selected.append(Extent(start_tick, end_tick, extent.epoch, extent.replicas))
    return merge_extents(selected)


def replace_extents(extents: list[Extent], removed: Sequence[TickRange], added: Sequence[Extent]) -> list[Extent]:
    """Return the merged, disjoint `extents` without the ticks of `removed`, and with `added`.

    Only the extents from the first change to the last, and their neighbours, are examined.
    """
    changed = merge_ranges([*removed, *list_extent_ranges(added)])
    if not changed:
        return extents
    window = find_overlap(extents, changed[0][0] - 1, changed[-1][1] + 1)
    replacement = merge_extents([*select_extents(extents[window], removed), *added])
    return extents[: window.start] + replacement + extents[window.stop :]


def accumulate_epochs(extents: Iterable[Extent], epoch: Epoch) -> list[Extent]:
    """Give each of the disjoint `extents` the highest epoch up to it, and at least `epoch`."""
    accumulated = []
    for extent in sorted(extents):
        epoch = max(epoch, extent.epoch)
        accumulated.append(Extent(extent.start_tick, extent.end_tick, epoch, extent.replicas))
    return merge_extents(accumulated)
