import asyncio
import subprocess
import sys
from unittest.mock import Mock

import pytest

from runctl.node import memory

# The allocator's settings apply to a whole process.
PROGRAM = """
import asyncio, psutil, sys, threading
from concurrent.futures import ThreadPoolExecutor
from runctl.node import memory

def allocate_buffers(count, barrier):
    barrier.wait()
    buffers = [None] * count
    for index in range(count):
        buffers[index] = b"x" * (2**20 + index)

async def wait_for_release():
    memory.retain_freed_memory()
    memory.RELEASE_INTERVAL_S = 0.1
    process = psutil.Process()
    max_resident_bytes = process.memory_info().rss + 16 * 2**20
    if thread_count := int(sys.argv[1]):
        executor, barrier = ThreadPoolExecutor(thread_count), threading.Barrier(thread_count)
        list(executor.map(lambda _: allocate_buffers(100 // thread_count, barrier), range(thread_count)))
    else:
        allocate_buffers(100, threading.Barrier(1))
    assert process.memory_info().rss > max_resident_bytes
    task = asyncio.create_task(memory.release_freed_memory())
    while process.memory_info().rss > max_resident_bytes:
        await asyncio.sleep(0.1)

asyncio.run(wait_for_release())
"""


@pytest.mark.parametrize("thread_count", [0, 4])
def test_idle_process_releases_the_buffers_of_a_backlog(thread_count):
    arguments = [sys.executable, "-c", PROGRAM, str(thread_count)]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=30)
    assert (result.returncode, result.stderr) == (0, "")


def test_buffers_are_still_released_without_malloc_trim(monkeypatch):
    release_buffers = Mock(side_effect=[None, None, InterruptedError])
    monkeypatch.setattr(memory.ctypes, "CDLL", lambda _: object())
    monkeypatch.setattr(memory, "RELEASE_INTERVAL_S", 0)
    monkeypatch.setattr(memory, "BUSY_INTERVAL_COUNT", 1)
    monkeypatch.setattr(memory, "release_unused_buffers", release_buffers)
    with pytest.raises(InterruptedError):
        asyncio.run(memory.release_freed_memory())
