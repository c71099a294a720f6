"""Fragment and gap tables as NumPy arrays, and the conversion of stored chunks to blocks."""

from collections.abc import Sequence
from itertools import groupby

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from runctl.model.blocks import Block, BlockForm, build_gap_block
from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import INDEX_ENTRY, Blob, Chunk, is_stored_gap
from runctl.model.decisions import get_cut_header
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick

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


def list_entries(block: Block) -> list[tuple[Tick, memoryview]]:
    """Return the start tick and the payload of each non-empty fragment."""
    if not len(block.payload):
        return []
    table, view = get_fragment_table(block), block.payload.view
    rows = np.flatnonzero(table["size"])
    columns = (table[name][rows].tolist() for name in ("start_tick", "offset", "size"))
    return [(tick, view[offset : offset + size]) for tick, offset, size in zip(*columns, strict=True)]


def reduce_block(block: Block, form: BlockForm) -> Block:
    if form is BlockForm.FULL or block.gap_reason:
        return block
    table, payload = get_fragment_table(block), block.payload
    table = table[np.flatnonzero(table["size"])]
    if form is BlockForm.CUT_HEADERS:
        headers = [get_cut_header(entry) for _, entry in list_entries(block)]
        table["size"], table["crc32c"] = list(map(len, headers)), list(map(compute_crc32c, headers))
        table["offset"] = np.cumsum(table["size"], dtype=np.uint64) - table["size"]
        payload = Blob(b"".join(headers))
    return replace(block, table=Blob(table.tobytes()), payload=payload)


def convert_chunks(slot: SlotId, stream: Stream, chunks: Sequence[Chunk]) -> list[Block]:
    """Return one block for each maximal sequence of consecutive `chunks` with the same gap reason."""
    blocks = []
    for reason, group in groupby(
        chunks, lambda chunk: GapReason.PACKET_LOSS if is_stored_gap(chunk) else chunk.gap_reason
    ):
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
