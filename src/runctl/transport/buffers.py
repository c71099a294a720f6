"""Page-aligned buffers for bulk data. Each returns to the pool when its last view is released."""

import ctypes
import mmap
import weakref
from collections import defaultdict, deque
from contextlib import suppress

# From this size on, a frame's body is worth a pooled buffer and a thread switch.
BULK_BYTES = 2**20
MAX_FREE_BUFFER_COUNT = 32
# IOV_MAX
MAX_BUFFERS_PER_CALL = 1024

_free_buffers: defaultdict[int, deque[memoryview]] = defaultdict(lambda: deque(maxlen=MAX_FREE_BUFFER_COUNT))


def allocate_aligned(size: int) -> memoryview:
    memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    # Physically contiguous memory makes for fewer, larger device requests. A kernel without huge pages refuses this.
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)


def acquire_buffer(size: int, aligned_offset: int) -> memoryview:
    """Return `size` bytes of arbitrary content, in which a page starts at `aligned_offset`."""
    skipped_size = -aligned_offset % mmap.PAGESIZE
    capacity = 1 << (skipped_size + size - 1).bit_length()
    free_buffers = _free_buffers[capacity]
    try:
        memory = free_buffers.pop()
    except IndexError:
        memory = allocate_aligned(capacity)
    # Every slice of the result refers to this object, which a memoryview's slices do not do for their parent.
    exporter = (ctypes.c_ubyte * capacity).from_buffer(memory)
    weakref.finalize(exporter, free_buffers.append, memory)
    return memoryview(exporter).cast("B")[skipped_size : skipped_size + size]


def discard_prefix(buffers: deque[memoryview], byte_count: int) -> None:
    while buffers and byte_count >= len(buffers[0]):
        byte_count -= len(buffers.popleft())
    if byte_count:
        buffers[0] = buffers[0][byte_count:]


def get_address(view: memoryview) -> int:
    """`view` must be writable and not empty."""
    return ctypes.addressof(ctypes.c_char.from_buffer(view))


def release_free_buffers() -> None:
    for free_buffers in list(_free_buffers.values()):
        free_buffers.clear()
