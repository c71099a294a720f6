"""The pool of bulk buffers follows the flow: it keeps what is reused, and unmaps what a backlog has left."""

import mmap

import psutil

from runctl.transport.buffers import ACQUISITIONS_PER_SPARE, acquire_buffer, get_address, release_unused_buffers

BUFFER_BYTES = 16 * 2**20


def fill_buffers(buffer_count):
    buffers = [acquire_buffer(BUFFER_BYTES) for _ in range(buffer_count)]
    for buffer in buffers:
        buffer[:: mmap.PAGESIZE] = b"x" * (BUFFER_BYTES // mmap.PAGESIZE)


def test_buffers_of_a_backlog_are_unmapped_while_a_smaller_flow_keeps_its_own():
    fill_buffers(10)
    peak_bytes = psutil.Process().memory_info().rss
    for _ in range(2):
        fill_buffers(2)
        release_unused_buffers()
    assert psutil.Process().memory_info().rss < peak_bytes - 7 * BUFFER_BYTES
    # A newly mapped buffer is zero.
    assert [buffer[0] for buffer in [acquire_buffer(BUFFER_BYTES) for _ in range(3)]] == [ord("x"), ord("x"), 0]


def test_fast_flow_keeps_the_buffers_of_its_peak():
    fill_buffers(4)
    for _ in range(3):
        for _ in range(4 * ACQUISITIONS_PER_SPARE):
            acquire_buffer(BUFFER_BYTES)
        release_unused_buffers()
    assert [buffer[0] for buffer in [acquire_buffer(BUFFER_BYTES) for _ in range(4)]] == [ord("x")] * 4


def test_smallest_and_largest_interval_of_a_real_slot_share_a_buffer():
    assert len({get_address(acquire_buffer(size)) for size in (17_000_000, 51_000_000)}) == 1
