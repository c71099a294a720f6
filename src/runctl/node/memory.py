"""Allocator settings for processes that allocate and free large buffers at a high rate."""

import asyncio
import ctypes
import itertools
import time

from runctl.transport.buffers import release_unused_buffers

# The parameters of mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
RELEASE_INTERVAL_S = 3.0
# A busier process is about to reuse its free heap.
MAX_IDLE_CPU_FRACTION = 0.25
# It may be busy with smaller allocations than before, so it trims the heap once in this many intervals.
BUSY_INTERVAL_COUNT = 4


def retain_freed_memory() -> None:
    """Make glibc reuse large buffers. By default it returns them to the kernel, and each page then faults again."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_THRESHOLD, 32 * 2**20)
        set_option(_M_TRIM_THRESHOLD, 256 * 2**20)
        # malloc_trim does not shrink the top of a thread's arena, so each thread would keep its peak allocation.
        set_option(_M_ARENA_MAX, 1)


async def release_freed_memory() -> None:
    """Return free pages to the kernel. Otherwise a process stays as large as its largest backlog made it."""
    trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", None)
    for index in itertools.count(1):
        initial_cpu_time_s = time.process_time()
        await asyncio.sleep(RELEASE_INTERVAL_S)
        is_idle = time.process_time() - initial_cpu_time_s < MAX_IDLE_CPU_FRACTION * RELEASE_INTERVAL_S
        release_unused_buffers()
        if trim_heap and (is_idle or index % BUSY_INTERVAL_COUNT == 0):
            trim_heap(ctypes.c_size_t(0))
