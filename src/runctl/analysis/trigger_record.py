"""One trigger's data on all its slots."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from runctl.analysis.slot_data import FragmentData


class RecordGap(NamedTuple):
    start_tick: int
    end_tick: int
    reason: str


@dataclass(eq=False, slots=True)
class TriggerRecord:
    run_number: int
    # None unless the record comes from `export --triggers`, and was final then.
    number: int | None
    id: str
    type: str
    tick: int
    start_tick: int
    end_tick: int
    # `complete`, `incomplete` or `pending`.
    state: str
    # Each of its slots has a list. The fragments are whole, so the first and last can extend beyond the window.
    fragments: dict[int, list[FragmentData]] = field(repr=False)
    # The ticks of the window that no fragment covers, for each slot that has any.
    gaps: dict[int, list[RecordGap]] = field(repr=False)

    def join_payloads(self, slot: int) -> NDArray[np.uint8]:
        return np.concatenate([np.empty(0, np.uint8), *(fragment.payload for fragment in self.fragments[slot])])

    def read_frames(self, slot: int, frame_bytes: int) -> NDArray[np.uint8]:
        """Return the slot's payloads with one row for each frame."""
        if frame_bytes < 1 or any(len(fragment.payload) % frame_bytes for fragment in self.fragments[slot]):
            raise ValueError(f"the fragments of slot {slot} are not whole frames of frame_bytes={frame_bytes}")
        return self.join_payloads(slot).reshape(-1, frame_bytes)
