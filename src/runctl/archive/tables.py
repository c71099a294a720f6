"""Fragment and gap tables as NumPy arrays, and the conversion of stored chunks to blocks."""

from collections.abc import Sequence
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from runctl.model.blocks import Block, build_gap_block
from runctl.model.chunks import INDEX_ENTRY, Blob, Chunk
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId, Stream

Table = NDArray[np.void]

_TICK_COLUMNS = [("start_tick", "<u8"), ("end_tick", "<u8")]
FRAGMENT_DTYPE = np.dtype([*_TICK_COLUMNS, ("epoch", "<u8"), ("offset", "<u8"), ("size", "<u4"), ("crc32c", "<u4")])
GAP_DTYPE = np.dtype([*_TICK_COLUMNS, ("reason", "S16")])
CHUNK_INDEX_DTYPE = np.dtype([("end_tick", "<u8"), ("size", "<u4"), ("crc32c", "<u4")])


def get_fragment_table(block: Block) -> Table:
    return np.frombuffer(block.table.view, FRAGMENT_DTYPE)


def build_data_block(slot: SlotId, stream: Stream, table: Table, payload: bytes | memoryview) -> Block:
    start_tick, end_tick = table["start_tick"][0].item(), table["end_tick"][-1].item()
    return Block(slot, stream, start_tick, end_tick, None, Blob(table.tobytes()), Blob(payload))


def convert_chunks(slot: SlotId, stream: Stream, chunks: Sequence[Chunk]) -> list[Block]:
    """Return one block for each maximal sequence of consecutive `chunks` with the same gap reason."""
    blocks = []
    for reason, group in groupby(chunks, lambda chunk: chunk.gap_reason):
        members = list(group)
        if reason is None:
            blocks.append(build_data_block(slot, stream, *_merge_data_chunks(members)))
        else:
            blocks.append(build_gap_block(slot, stream, Gap(members[0].start_tick, members[-1].end_tick, reason)))
    return blocks


def _merge_data_chunks(chunks: Sequence[Chunk]) -> tuple[Table, bytes]:
    parts = [(chunk.data.view, chunk.fragment_count * INDEX_ENTRY.size) for chunk in chunks]
    index = np.frombuffer(b"".join([view[:index_size] for view, index_size in parts]), CHUNK_INDEX_DTYPE)
    table = np.zeros(len(index), FRAGMENT_DTYPE)
    for column in ("end_tick", "size", "crc32c"):
        table[column] = index[column]
    table["start_tick"][0] = chunks[0].start_tick
    table["start_tick"][1:] = index["end_tick"][:-1]
    table["offset"][1:] = np.cumsum(index["size"][:-1], dtype=np.uint64)
    table["epoch"] = np.repeat([chunk.epoch for chunk in chunks], [chunk.fragment_count for chunk in chunks])
    return table, b"".join([view[index_size:] for view, index_size in parts])
