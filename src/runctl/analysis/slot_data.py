"""One stream of one slot in a time range."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from runctl.archive.tables import Table

# The reason of a gap for ticks that none of the opened files covers.
NO_FILE_REASON = "no_file"


class FragmentData(NamedTuple):
    start_tick: int
    end_tick: int
    payload: NDArray[np.uint8]


@dataclass(frozen=True, eq=False)
class SlotData:
    """The arrays have the columns of the HDF5 format. `fragments` and `gaps` cover each tick of the range once."""

    slot: int
    stream: str
    # Every fragment that overlaps the range, whole.
    fragments: Table
    payload: NDArray[np.uint8]
    gaps: Table

    def iterate_fragments(self) -> Iterator[FragmentData]:
        for start_tick, end_tick, offset, size in self.fragments[["start_tick", "end_tick", "offset", "size"]].tolist():
            yield FragmentData(start_tick, end_tick, self.payload[offset : offset + size])

    def view_frames(self, frame_bytes: int) -> NDArray[np.uint8]:
        """Return `payload` with one row for each frame, without a copy."""
        if frame_bytes < 1 or (self.fragments["size"].astype(np.int64) % frame_bytes).any():
            raise ValueError(f"the fragments of slot {self.slot} are not whole frames of frame_bytes={frame_bytes}")
        return self.payload.reshape(-1, frame_bytes)
