"""The allocator setting of a process that follows slots."""

import ctypes
import os

# A parameter of mallopt(3).
_M_ARENA_MAX = -8


def use_one_malloc_arena() -> None:
    """Make all threads share glibc's main arena, unless the environment sets MALLOC_ARENA_MAX.

    Each batch is received in a new thread. With an arena per thread, every arena in turn grows to the size of the
    largest batch and its copies, and stays resident.
    """
    if "MALLOC_ARENA_MAX" not in os.environ and (set_option := getattr(ctypes.CDLL(None), "mallopt", None)):
        set_option(_M_ARENA_MAX, 1)
