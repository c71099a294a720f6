"""Page-aligned buffers for bulk data. Each returns to the pool when its last view is released."""

import ctypes
import mmap
import os
import weakref
from collections import Counter, deque
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

# From this size on, a frame's body is worth a pooled buffer and a thread switch.
BULK_BYTES = 2**20
HUGE_PAGE_BYTES = 2**21
# All sizes from a quarter of this share one pool, because a real slot's messages vary that much. Pages are allocated
# only when they are used.
SHARED_CAPACITY_BYTES = 64 * 2**20
# For each capacity.
MAX_FREE_BUFFER_COUNT = 128
MAX_FREE_BYTES = 2**30
# One free buffer is kept for each this many acquisitions since the previous release. A new buffer costs as much as
# several uses do, and a fast flow needs its peak number again every few seconds.
ACQUISITIONS_PER_SPARE = 8
# IOV_MAX
MAX_BUFFERS_PER_CALL = 1024
_MAP_FIXED = 0x10
_MADV_POPULATE_WRITE = 23
_MADV_COLLAPSE = 25

# Unlike the methods of `mmap.mmap`, these take an address and release the GIL.
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
_libc.mmap.restype = ctypes.c_ssize_t
_libc.madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int

# By capacity, and by whether they are memory files.
_free_buffers: dict[tuple[int, bool], deque[memoryview]] = {}
# For the same keys: the fewest buffers that were free at any time since `release_unused_buffers`.
_min_free_counts: dict[tuple[int, bool], int] = {}
_acquisition_counts: Counter[tuple[int, bool]] = Counter()


class MemoryFile(mmap.mmap):
    """Memory that `sendfile` sends, and that another process maps, without a copy. Both read it later.

    It stays shared after a fork, so only processes that do not fork may use it.
    """

    descriptor: int
    is_reusable = True
    # Where the file starts in this mapping.
    start_offset = 0
    # The size of the file's prefix for which huge pages were requested.
    collapsed_size = 0


class FileSpan(NamedTuple):
    file: MemoryFile
    offset: int
    size: int


def map_file(descriptor: int, protection: int) -> memoryview:
    """Map a whole file at a multiple of HUGE_PAGE_BYTES, as its huge pages require. `descriptor` may then be closed.

    The view always counts as writable, which `get_address` needs. Only the kernel enforces `protection`.
    """
    size = os.fstat(descriptor).st_size
    # The file replaces a part of this range, and is unmapped with it.
    memory = MemoryFile(-1, size + HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    memory.start_offset = -get_address(memory) % HUGE_PAGE_BYTES
    view = memoryview(memory)[memory.start_offset :][:size]
    if _libc.mmap(get_address(view), size, protection, mmap.MAP_SHARED | _MAP_FIXED, descriptor, 0) == -1:
        raise OSError(ctypes.get_errno(), f"cannot map a file of size={size}: {os.strerror(ctypes.get_errno())}")
    return view


def allocate_memory_file(size: int) -> memoryview:
    descriptor = os.memfd_create("buffer")
    try:
        os.ftruncate(descriptor, size)
        view = map_file(descriptor, mmap.PROT_READ | mmap.PROT_WRITE)
    except OSError:
        os.close(descriptor)
        raise
    assert isinstance(view.obj, MemoryFile)
    view.obj.descriptor = descriptor
    weakref.finalize(view.obj, os.close, descriptor)
    return view


def _allocate_huge_pages(file: MemoryFile, view: memoryview, size: int) -> None:
    """Back the first `size` bytes of `view`, which maps `file`, with huge pages. This overwrites some of them.

    MADV_COLLAPSE works even if `shmem_enabled` is `never`. Before Linux 6.1, or without free huge pages, it fails, and
    the file keeps ordinary pages.
    """
    if size >= HUGE_PAGE_BYTES and size > file.collapsed_size:
        part = view[file.collapsed_size : size + -size % HUGE_PAGE_BYTES]
        # The kernel skips a range without any page.
        part[::HUGE_PAGE_BYTES] = bytes(len(part) // HUGE_PAGE_BYTES)
        _libc.madvise(get_address(part), len(part), _MADV_COLLAPSE)
        file.collapsed_size += len(part)


def allocate_aligned(size: int) -> memoryview:
    memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    # Physically contiguous memory makes for fewer, larger device requests. A kernel without huge pages refuses this.
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    # Python fills the start, and would hold the GIL during the fault of a huge page, which can take milliseconds.
    _libc.madvise(get_address(memory), 1, _MADV_POPULATE_WRITE)
    return memoryview(memory)


def acquire_buffer(size: int, *, is_memory_file: bool = False) -> memoryview:
    """Return `size` bytes of arbitrary content. A new memory file takes milliseconds, so call this in a thread."""
    capacity = 1 << (size - 1).bit_length()
    if size > SHARED_CAPACITY_BYTES // 4:
        capacity = max(capacity, SHARED_CAPACITY_BYTES)
    key = capacity, is_memory_file
    if (free_buffers := _free_buffers.get(key)) is None:
        max_count = min(MAX_FREE_BUFFER_COUNT, MAX_FREE_BYTES // capacity)
        free_buffers = _free_buffers.setdefault(key, deque(maxlen=max_count))
    try:
        memory = free_buffers.pop()
    except IndexError:
        memory = allocate_memory_file(capacity) if is_memory_file else allocate_aligned(capacity)
    _min_free_counts[key] = min(_min_free_counts.get(key, 0), len(free_buffers))
    _acquisition_counts[key] += 1
    # Every slice of the result refers to this object, which a memoryview's slices do not do for their parent.
    exporter = (ctypes.c_ubyte * capacity).from_buffer(memory)
    if isinstance(memory.obj, MemoryFile):
        vars(exporter)["file"] = memory.obj
        _allocate_huge_pages(memory.obj, memory, size)
    weakref.finalize(exporter, _recycle_buffer, free_buffers, memory)
    return memoryview(exporter).cast("B")[:size]


def _recycle_buffer(free_buffers: deque[memoryview], memory: memoryview) -> None:
    if not isinstance(memory.obj, MemoryFile) or memory.obj.is_reusable:
        free_buffers.append(memory)


def get_memory_file(view: memoryview) -> MemoryFile | None:
    return getattr(view.obj, "file", None)


def find_file_span(view: memoryview) -> FileSpan | None:
    """`view` must not be empty."""
    if (file := get_memory_file(view)) is None:
        return None
    return FileSpan(file, get_address(view) - get_address(file) - file.start_offset, len(view))


def group_file_spans(buffers: Iterable[memoryview]) -> list[FileSpan | deque[memoryview]]:
    """Merge adjacent parts of one memory file into a span, and consecutive other buffers into a deque."""
    groups: list[FileSpan | deque[memoryview]] = []
    for view in filter(None, buffers):
        last = groups[-1] if groups else None
        if span := find_file_span(view):
            if isinstance(last, FileSpan) and last.file is span.file and last.offset + last.size == span.offset:
                groups[-1] = FileSpan(last.file, last.offset, last.size + span.size)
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
            for _ in range(_min_free_counts.get(key, 0) - _acquisition_counts.pop(key, 0) // ACQUISITIONS_PER_SPARE):
                free_buffers.popleft()
        _min_free_counts[key] = len(free_buffers)
