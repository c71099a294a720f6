"""The unit in which saved data is read: consecutive fragments of one log in the HDF5 row format, or one gap record."""

import struct
from collections.abc import Iterable, Iterator, Sequence
from enum import StrEnum
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.checksums import compute_crc32c
from runctl.model.chunks import Blob
from runctl.model.gaps import Gap, GapReason, clip_gaps, select_gaps
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.ticks import Tick, find_overlap

# start_tick, end_tick, epoch, offset in the payload, size, crc32c
FRAGMENT_ROW = struct.Struct("<QQQQII")
# slot, stream code, start_tick, end_tick, gap reason (NUL-padded; empty for data), table size, payload size
BLOCK_HEADER = struct.Struct("<IIQQ16sQQ")
_STREAMS_BY_CODE = {stream.code: stream for stream in Stream}

LogId = tuple[SlotId, Stream]


class LogRange(NamedTuple):
    slot: SlotId
    stream: Stream
    start_tick: Tick
    end_tick: Tick

    def __str__(self) -> str:
        return f"slot={self.slot} stream={self.stream} ticks=[{self.start_tick}, {self.end_tick})"


class Block(Struct, frozen=True, array_like=True, gc=False):
    slot: SlotId
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    gap_reason: GapReason | None
    table: Blob
    payload: Blob

    @property
    def size_bytes(self) -> int:
        return BLOCK_HEADER.size + len(self.table) + len(self.payload)


class BlockForm(StrEnum):
    """What a read returns of a sparse stream, whose fragments are nearly all empty."""

    FULL = "full"
    # Only the non-empty fragments, so a table no longer tiles its block.
    ENTRIES = "entries"
    # Like ENTRIES, with each cut of the `triggered` stream truncated to its header.
    CUT_HEADERS = "cut_headers"


class SavedFragment(NamedTuple):
    start_tick: Tick
    end_tick: Tick
    epoch: Epoch
    payload: bytes


def build_gap_block(slot: SlotId, stream: Stream, gap: Gap) -> Block:
    return Block(slot, stream, gap.start_tick, gap.end_tick, gap.reason, Blob(b""), Blob(b""))


def mark_requested(block: Block) -> Block:
    """Return `block` as a window that requests it shows it: the owner skipped a range only if its alert came late."""
    return replace(block, gap_reason=GapReason.ALERT_LATE) if block.gap_reason is GapReason.NOT_REQUESTED else block


def mark_archived(block: Block) -> Block:
    """Return `block` as an immutable archive file stores it: a delayed alert can still disprove `alert_late`."""
    return replace(block, gap_reason=GapReason.CAUSE_UNKNOWN) if block.gap_reason is GapReason.ALERT_LATE else block


def apply_indexed_reasons(block: Block, losses: Sequence[Gap]) -> list[Block]:
    """Split a gap block with a provisional reason where the index's sorted, disjoint `losses` have another."""
    if block.gap_reason is None or not block.gap_reason.is_provisional:
        return [block]
    whole = Gap(block.start_tick, block.end_tick, block.gap_reason)
    indexed = clip_gaps(
        losses[find_overlap(losses, whole.start_tick, whole.end_tick)], whole.start_tick, whole.end_tick
    )
    # The loss of a copy does not explain ticks that it never held.
    indexed = [loss for loss in indexed if loss.reason is not GapReason.STORAGE_LOST]
    return [build_gap_block(block.slot, block.stream, gap) for gap in select_gaps([*indexed, whole])]


def compute_blocks_checksum(blocks: Iterable[Block]) -> int:
    checksum = 0
    for block in blocks:
        checksum = compute_crc32c(block.payload.view, compute_crc32c(block.table.view, checksum))
    return checksum


def find_corrupt_fragment(block: Block) -> Tick | None:
    return next(iterate_corrupt_fragments(block), None)


def iterate_corrupt_fragments(block: Block) -> Iterator[Tick]:
    """Yield the start_tick of each fragment whose payload does not match its CRC-32C."""
    payload = block.payload.view
    for start_tick, _, _, offset, size, checksum in FRAGMENT_ROW.iter_unpack(block.table.view):
        if compute_crc32c(payload[offset : offset + size]) != checksum:
            yield Tick(start_tick)


def raise_epochs(block: Block, min_epochs: dict[SlotId, int]) -> Block:
    """Return `block` with no epoch below its slot's entry of `min_epochs`, and raise that entry to its last epoch.

    While two writers' copies of a tick exist, one read can show the epoch of a copy that the next read does not use.
    """
    if not len(block.table):
        return block
    first_epoch, last_epoch = (
        FRAGMENT_ROW.unpack_from(block.table.view, offset)[2] for offset in (0, len(block.table) - FRAGMENT_ROW.size)
    )
    # Epoch 0 marks fragments that come from a ring, and may never be saved.
    if not first_epoch:
        return block
    min_epoch = min_epochs.get(block.slot, 0)
    min_epochs[block.slot] = max(min_epoch, last_epoch)
    if first_epoch >= min_epoch:
        return block
    rows = FRAGMENT_ROW.iter_unpack(block.table.view)
    table = b"".join(FRAGMENT_ROW.pack(*row[:2], max(row[2], min_epoch), *row[3:]) for row in rows)
    return replace(block, table=Blob(table))


def clear_epochs(block: Block) -> Block:
    """Return `block` with epoch 0, for a follower whose last epoch is unknown. Any other might be below that one."""
    rows = FRAGMENT_ROW.iter_unpack(block.table.view)
    return replace(block, table=Blob(b"".join(FRAGMENT_ROW.pack(*row[:2], 0, *row[3:]) for row in rows)))


def iterate_records(block: Block) -> Iterator[SavedFragment | Gap]:
    if block.gap_reason is not None:
        yield Gap(block.start_tick, block.end_tick, block.gap_reason)
    for start_tick, end_tick, epoch, offset, size, _ in FRAGMENT_ROW.iter_unpack(block.table.view):
        yield SavedFragment(start_tick, end_tick, epoch, bytes(block.payload.view[offset : offset + size]))


def encode_blocks(blocks: Iterable[Block]) -> Iterator[bytes | memoryview]:
    """Yield the parts of an HTTP response body: for each block its header, table and payload."""
    for block in blocks:
        reason = (block.gap_reason or "").encode()
        sizes = len(block.table), len(block.payload)
        yield BLOCK_HEADER.pack(block.slot, block.stream.code, block.start_tick, block.end_tick, reason, *sizes)
        yield block.table.view
        yield block.payload.view


def decode_blocks(body: bytes) -> Iterator[Block]:
    view = memoryview(body)
    while view:
        slot, stream_code, start_tick, end_tick, reason, table_size, payload_size = BLOCK_HEADER.unpack_from(view)
        gap_reason = GapReason(reason.rstrip(b"\0").decode()) if reason[0] else None
        view = view[BLOCK_HEADER.size :]
        table, payload = Blob(view[:table_size]), Blob(view[table_size : table_size + payload_size])
        yield Block(slot, _STREAMS_BY_CODE[stream_code], start_tick, end_tick, gap_reason, table, payload)
        view = view[table_size + payload_size :]
