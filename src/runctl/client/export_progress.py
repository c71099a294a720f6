"""What an export's workers report. The parent process imports it without NumPy and h5py, so it starts them sooner."""

from collections.abc import Callable
from typing import NamedTuple

from runctl.model.blocks import Block, iterate_corrupt_fragments
from runctl.model.identifiers import SlotId


class WrittenBlock(NamedTuple):
    slot: SlotId
    tick_count: int
    payload_bytes: int
    is_loss: bool
    corrupt_fragment_count: int


BlockReporter = Callable[[list[WrittenBlock]], None]


def summarize_block(block: Block) -> WrittenBlock:
    is_loss = block.gap_reason is not None and block.gap_reason.is_loss
    corrupt_count = len(list(iterate_corrupt_fragments(block)))
    return WrittenBlock(block.slot, block.end_tick - block.start_tick, len(block.payload), is_loss, corrupt_count)
