"""Page-aligned buffers for bulk data. Each returns to the pool when its last view is released."""

import ctypes
import mmap
import os
import weakref
from collections import defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

# From this size on, a frame's body is worth a pooled buffer and a thread switch.
BULK_BYTES = 2**20
MAX_FREE_BUFFER_COUNT = 128
# IOV_MAX
MAX_BUFFERS_PER_CALL = 1024

# By capacity, and by whether they are memory files.
_free_buffers: defaultdict[tuple[int, bool], deque[memoryview]] = defaultdict(
    lambda: deque(maxlen=MAX_FREE_BUFFER_COUNT)
)
# For the same keys: the fewest buffers that were free at any time since `release_unused_buffers`.
_min_free_counts: dict[tuple[int, bool], int] = {}


class MemoryFile(mmap.mmap):
    """Memory that `sendfile` sends without a copy. The kernel reads it until the peer has received the data.

    It stays shared after a fork, so only processes that do not fork may use it.
    """

    descriptor: int
    is_reusable = True


class FileSpan(NamedTuple):
    descriptor: int
    offset: int
    size: int


def allocate_memory_file(size: int) -> memoryview:
    descriptor = os.memfd_create("buffer")
    os.ftruncate(descriptor, size)
    memory = MemoryFile(descriptor, size)
    memory.descriptor = descriptor
    weakref.finalize(memory, os.close, descriptor)
    return memoryview(memory)


def allocate_aligned(size: int) -> memoryview:
    memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    # Physically contiguous memory makes for fewer, larger device requests. A kernel without huge pages refuses this.
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)


def acquire_buffer(size: int, aligned_offset: int = 0, *, is_memory_file: bool = False) -> memoryview:
    """Return `size` bytes of arbitrary content, in which a page starts at `aligned_offset`."""
    skipped_size = -aligned_offset % mmap.PAGESIZE
    capacity = 1 << (skipped_size + size - 1).bit_length()
    key = capacity, is_memory_file
    free_buffers = _free_buffers[key]
    try:
        memory = free_buffers.pop()
    except IndexError:
        memory = allocate_memory_file(capacity) if is_memory_file else allocate_aligned(capacity)
    _min_free_counts[key] = min(_min_free_counts.get(key, 0), len(free_buffers))
    # Every slice of the result refers to this object, which a memoryview's slices do not do for their parent.
    exporter = (ctypes.c_ubyte * capacity).from_buffer(memory)
    vars(exporter)["file"] = memory.obj if is_memory_file else None
    weakref.finalize(exporter, _recycle_buffer, free_buffers, memory)
    return memoryview(exporter).cast("B")[skipped_size : skipped_size + size]


def _recycle_buffer(free_buffers: deque[memoryview], memory: memoryview) -> None:
    if not isinstance(memory.obj, MemoryFile) or memory.obj.is_reusable:
        free_buffers.append(memory)


def get_memory_file(view: memoryview) -> MemoryFile | None:
    return getattr(view.obj, "file", None)


def group_file_spans(buffers: Iterable[memoryview]) -> list[FileSpan | deque[memoryview]]:
    """Merge adjacent parts of one memory file into a span, and consecutive other buffers into a deque."""
    groups: list[FileSpan | deque[memoryview]] = []
    for view in filter(None, buffers):
        last = groups[-1] if groups else None
        if (file := get_memory_file(view)) is not None:
            span = FileSpan(file.descriptor, get_address(view) - get_address(file), len(view))
            if isinstance(last, FileSpan) and (last.descriptor, last.offset + last.size) == span[:2]:
                groups[-1] = FileSpan(last.descriptor, last.offset, last.size + span.size)
            else:
                groups.append(span)
        elif isinstance(last, deque):
            last.append(view)
        else:
            groups.append(deque([view]))
    return groups


def discard_prefix(buffers: deque[memoryview], byte_count: int) -> None:
    while buffers and byte_count >= len(buffers[0]):
        byte_count -= len(buffers.popleft())
    if byte_count:
        buffers[0] = buffers[0][byte_count:]


def get_address(view: memoryview | mmap.mmap) -> int:
    """`view` must be writable and not empty."""
    return ctypes.addressof(ctypes.c_char.from_buffer(view))


def release_unused_buffers() -> None:
    """Unmap the free buffers that nobody has acquired since the previous call. A steady flow keeps its own."""
    for key, free_buffers in list(_free_buffers.items()):
        # Buffers are acquired from the right. Another thread may take the last one meanwhile.
        with suppress(IndexError):
            for _ in range(_min_free_counts.get(key, 0)):
                free_buffers.popleft()
        _min_free_counts[key] = len(free_buffers)
