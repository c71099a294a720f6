"""Splits a batch of datagrams into frames, and groups those by source. It does no I/O.

Python runs once for each run of consecutive frames, and NumPy once for each frame.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from runctl.model.frame_formats import MAX_DATAGRAM_BYTES, SEQUENCE_FIELD, TIMESTAMP_FIELD, HeaderField
from runctl.model.frontend_settings import UdpPort

# The frames of a batch of jumbo datagrams stay in the L2 cache until they are in their rings.
BATCH_DATAGRAM_COUNT = 128


class FrameRun(NamedTuple):
    """Consecutive frames of one source. In a self-triggered stream, and without `frame_bytes`, it is one frame."""

    source_index: int
    tick: int
    # Valid until the next batch.
    data: memoryview
    frame_count: int
    # Of the first frame, or 0 if the format has none.
    sequence: int


class ParsedBatch(NamedTuple):
    runs: list[FrameRun]
    malformed_count: int
    unknown_count: int


class FrameParser:
    def __init__(self, port: UdpPort, datagram_count: int = BATCH_DATAGRAM_COUNT) -> None:
        self._format, self._tick_offset = port.frame_format, port.tick_offset
        # A datagram's buffer is a whole number of rows, each of which can hold one frame.
        self._row_bytes = self._format.frame_bytes or MAX_DATAGRAM_BYTES
        rows_per_datagram = -(-MAX_DATAGRAM_BYTES // self._row_bytes)
        self.buffers = np.zeros((datagram_count, rows_per_datagram * self._row_bytes), np.uint8)
        self._rows = self.buffers.reshape(-1, self._row_bytes)
        self._first_rows = np.arange(datagram_count) * rows_per_datagram
        self._sorted_rows = np.zeros_like(self._rows)
        self._view, self._sorted_view = (memoryview(rows.reshape(-1).data) for rows in (self._rows, self._sorted_rows))
        self._timestamp, self._sequence = self._format.fields[TIMESTAMP_FIELD], self._format.fields.get(SEQUENCE_FIELD)
        self._words = {(field.offset, field.size): self._view_word(field) for field in self._format.fields.values()}
        self._source_count = len(port.sources)
        # For each word that identifies sources: its column, and each source's mask and value.
        self._patterns = []
        patterns = [port.build_pattern(source) for source in port.sources]
        for (offset, size), column in self._words.items():
            masks, values = (
                np.frombuffer(b"".join(_slice_integer(bits, offset, size) for bits in parts), column.dtype)
                for parts in zip(*patterns, strict=True)
            )
            if masks.any():
                self._patterns.append((column, masks[:, None], values[:, None]))

    def parse_batch(self, sizes: NDArray[np.uint32], present_tick: int) -> ParsedBatch:
        """Parse the first `len(sizes)` of `buffers`. A timestamp that wraps gets the tick nearest to `present_tick`."""
        rows, malformed_count = self._list_rows(sizes)
        matches = np.ones((self._source_count, len(rows)), np.bool_)
        for column, masks, values in self._patterns:
            matches &= column[rows] & masks == values
        # This orders the frames by source, and then by arrival.
        sources, frame_indexes = matches.nonzero()
        unknown_count, rows = len(rows) - len(sources), rows[frame_indexes]
        if not len(rows):
            return ParsedBatch([], malformed_count, unknown_count)
        timestamps, row_bytes = self._read_field(self._timestamp, rows), self._row_bytes
        if self._format.frame_bytes and self._format.frame_ticks:
            is_break = (timestamps[1:] - timestamps[:-1] != self._format.frame_ticks) | (sources[1:] != sources[:-1])
            bounds = [0, *(is_break.nonzero()[0] + 1).tolist(), len(rows)]
            self._rows.take(rows, 0, self._sorted_rows[: len(rows)], "clip")
            views = [self._sorted_view[start * row_bytes : end * row_bytes] for start, end in pairwise(bounds)]
        else:
            bounds = list(range(len(rows) + 1))
            frame_sizes = [row_bytes] * len(rows) if self._format.frame_bytes else sizes[rows].tolist()
            views = [self._view[row * row_bytes :][:size] for row, size in zip(rows.tolist(), frame_sizes, strict=True)]
        has_sequences = self._sequence and not self._format.frame_ticks
        sequences = self._read_field(self._sequence, rows) if self._sequence and has_sequences else None
        modulus, runs = self._timestamp.modulus, []
        min_tick = present_tick - modulus // 2
        for (start, end), view in zip(pairwise(bounds), views, strict=True):
            tick = min_tick + (timestamps.item(start) + self._tick_offset - min_tick) % modulus
            sequence = 0 if sequences is None else sequences.item(start)
            runs.append(FrameRun(sources.item(start), tick, view, end - start, sequence))
        return ParsedBatch(runs, malformed_count, unknown_count)

    def _list_rows(self, sizes: NDArray[np.uint32]) -> tuple[NDArray[np.intp], int]:
        """Return the row of each frame, and the number of datagrams that are not a whole number of frames."""
        if self._format.frame_bytes:
            counts, remainders = np.divmod(sizes.astype(np.intp), self._row_bytes)
            counts[remainders != 0] = 0
        else:
            counts = (sizes >= self._format.header_bytes).astype(np.intp)
        end_indexes = counts.cumsum()
        rows = (self._first_rows[: len(sizes)] - end_indexes + counts).repeat(counts)
        return rows + np.arange(len(rows)), len(sizes) - int(np.count_nonzero(counts))

    def _view_word(self, field: HeaderField) -> NDArray[np.uint64]:
        word_type = f"{'<' if self._format.byte_order == 'little' else '>'}u{field.size}"
        return np.ndarray(len(self._rows), word_type, self.buffers, field.offset, (self._row_bytes,))

    def _read_field(self, field: HeaderField, rows: NDArray[np.intp]) -> NDArray[np.uint64]:
        words = self._words[field.offset, field.size][rows].astype(np.uint64, copy=False)
        return words >> np.uint64(field.shift) & np.uint64(field.modulus - 1)


def _slice_integer(value: int, offset: int, size: int) -> bytes:
    return (value >> 8 * offset & (1 << 8 * size) - 1).to_bytes(size, "little")
