"""Allocator settings for processes that allocate and free large buffers at a high rate."""

import ctypes

# The parameters of mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


def retain_freed_memory() -> None:
    """Make glibc reuse large buffers. By default it returns them to the kernel, and each page then faults again."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_THRESHOLD, 32 * 2**20)
        set_option(_M_TRIM_THRESHOLD, 256 * 2**20)
