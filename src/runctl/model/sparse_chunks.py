"""The chunks of a sparse stream, in which each entry is a fragment of one tick and all other fragments are empty."""

from collections.abc import Iterable, Iterator
from functools import lru_cache

from runctl.model.chunks import INDEX_ENTRY, Chunk, Fragment, build_data_chunk
from runctl.model.ticks import Tick, floor_to_grid

# A chunk ends with the fragment that reaches this size.
CHUNK_BYTES = 2**20


def build_sparse_chunks(
    entries: Iterable[Fragment], start_tick: Tick, end_tick: Tick, grid_ticks: int, max_bytes: int
) -> list[Chunk]:
    """Return the fragments that start in [start_tick, end_tick), up to the one that reaches `max_bytes`.

    `entries` are all of the stream's from `start_tick` on, in order. They are read only as far as needed.
    """
    chunks: list[Chunk] = []
    fragments: list[Fragment] = []
    chunk_bytes = 0
    for fragment in _fill_ticks(entries, start_tick, grid_ticks):
        fragments.append(fragment)
        chunk_bytes += INDEX_ENTRY.size + len(fragment.payload)
        is_last = fragment.end_tick >= end_tick or chunk_bytes >= max_bytes
        if is_last or chunk_bytes >= CHUNK_BYTES:
            chunks.append(build_data_chunk(fragments))
            fragments, max_bytes, chunk_bytes = [], max_bytes - chunk_bytes, 0
        if is_last:
            break
    return chunks


@lru_cache(maxsize=64)
def build_empty_chunks(start_tick: Tick, end_tick: Tick, grid_ticks: int, max_bytes: int) -> tuple[Chunk, ...]:
    """Most slots have no entry in most flushes, and are read with the same arguments."""
    return tuple(build_sparse_chunks((), start_tick, end_tick, grid_ticks, max_bytes))


def _fill_ticks(entries: Iterable[Fragment], tick: Tick, grid_ticks: int) -> Iterator[Fragment]:
    """Yield an endless stream from `tick` on."""
    remaining = iter(entries)
    entry = next(remaining, None)
    while True:
        if entry and entry.start_tick == tick:
            yield entry
            tick, entry = entry.end_tick, next(remaining, None)
        else:
            grid_tick = Tick(floor_to_grid(tick, grid_ticks) + grid_ticks)
            end_tick = min(grid_tick, entry.start_tick) if entry else grid_tick
            yield Fragment(tick, end_tick, 0, b"")
            tick = end_tick
