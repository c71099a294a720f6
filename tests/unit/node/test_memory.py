import asyncio
import subprocess
import sys

from runctl.node import memory

# The allocator's settings apply to a whole process.
PROGRAM = """
import asyncio, psutil
from runctl.node import memory

async def wait_for_release():
    memory.retain_freed_memory()
    memory.RELEASE_INTERVAL_S = 0.1
    process = psutil.Process()
    max_resident_bytes = process.memory_info().rss + 16 * 2**20
    buffers = [b"x" * (2**20 + index) for index in range(100)]
    buffers.clear()
    assert process.memory_info().rss > max_resident_bytes
    task = asyncio.create_task(memory.release_freed_memory())
    while process.memory_info().rss > max_resident_bytes:
        await asyncio.sleep(0.1)

asyncio.run(wait_for_release())
"""


def test_idle_process_releases_the_buffers_of_a_backlog():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=30)
    assert (result.returncode, result.stderr) == (0, "")


def test_release_task_ends_without_malloc_trim(monkeypatch):
    monkeypatch.setattr(memory.ctypes, "CDLL", lambda _: object())
    asyncio.run(asyncio.wait_for(memory.release_freed_memory(), 10))
