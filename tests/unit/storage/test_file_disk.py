"""The service on real files, and the offline reader."""

import asyncio
import errno
import gc
import os
import random
import weakref
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from runctl.model.chunks import Blob
from runctl.protocol.storage import Append, AppendResult, ReadLog
from runctl.storage import group_commit
from runctl.storage.disk import BLOCK_SIZE, DiskSpan
from runctl.storage.file_disk import STAGING_BYTES, FileDisk
from runctl.storage.offline import iterate_stored_chunks, list_log_files
from runctl.transport.buffers import acquire_buffer, get_memory_file
from runctl.transport.codec import decode_value, encode_value
from tests.support.storage_node import LOG_ID, build_chunk, build_fragments, run_in_loop, start_storage


@pytest.fixture
def disk(tmp_path):
    with closing(FileDisk(tmp_path / "log")) as file_disk:
        yield file_disk


def raise_enospc(*arguments):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


@run_in_loop
async def test_commits_of_any_size_are_read_back_online_and_offline(disk, tmp_path):
    sizes = [0, 1, 4096, 2 * STAGING_BYTES + 12_345, 77]
    chunks = [build_chunk(tick, tick + 1, size) for tick, size in enumerate(sizes)]
    node = await start_storage(disk)
    for chunk in chunks:
        assert await node.append_chunks(chunk) is AppendResult.SYNCED
    assert [stored.chunk for stored in iterate_stored_chunks(tmp_path)] == chunks
    await node.restart()
    await node.service.maintain_files()
    await node.scrub_files()
    assert not node.service.log.index.damaged_ranges
    assert (await node.service.read_log(ReadLog(*LOG_ID, 0, 5, 3 * STAGING_BYTES))).chunks == chunks
    assert await node.read_fragments(4, 5) == build_fragments(4, 5, 77)
    await node.trim_log(5)
    assert not list(iterate_stored_chunks(tmp_path))


@run_in_loop
async def test_large_chunks_are_written_from_their_receive_buffers(disk, tmp_path, monkeypatch):
    node, appends, chunks = await start_storage(disk), [], []
    for sizes in ([1_000_001, 2**20], [5], [300_000, 7, 2_000_003], [9 * 2**20]):
        new_chunks = [build_chunk(tick, tick + 1, size) for tick, size in enumerate(sizes, len(chunks))]
        chunks += new_chunks
        header, buffers = encode_value(Append([node.build_entry(new_chunks)]))
        body = acquire_buffer(sum(map(len, buffers)) + len(chunks))[len(chunks) :]
        body[:] = b"".join(buffers)
        appends.append(decode_value(Append, header, body))
    pwritev, copied_sizes = os.pwritev, []

    def record_copies(descriptor, parts, offset):
        copied_sizes.extend(len(part) for part in parts if len(part.obj) == STAGING_BYTES)
        return pwritev(descriptor, parts, offset)

    monkeypatch.setattr(os, "pwritev", record_copies)
    replies = await asyncio.gather(*map(node.service.append_entries, appends))
    assert [reply.results for reply in replies] == [[AppendResult.SYNCED]] * 4
    assert 0 < sum(copied_sizes) < 16 * BLOCK_SIZE
    assert [stored.chunk for stored in iterate_stored_chunks(tmp_path)] == chunks
    for _ in range(2):
        assert (await node.service.read_log(ReadLog(*LOG_ID, 0, len(chunks), 2**25))).chunks == chunks
        await node.restart()


@run_in_loop
async def test_concurrent_direct_reads_get_their_own_data_and_errors(disk, monkeypatch):
    request_count, failing_index, stride = 33, 5, 4 * BLOCK_SIZE
    content = random.randbytes(request_count * stride)
    await disk.append_durably("file", 0, [content])
    requests = [
        [DiskSpan(offset + 7, BLOCK_SIZE), DiskSpan(offset, 0), DiskSpan(offset + stride - 10, 20)]
        for offset in range(0, len(content), stride)
    ]
    preadv = os.preadv

    def read_with_bad_block(descriptor, buffers, offset):
        if offset == failing_index * stride:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return preadv(descriptor, buffers, offset)

    monkeypatch.setattr(os, "preadv", read_with_bad_block)
    reads = [disk.read_spans("file", spans, bypass_cache=True) for spans in requests]
    missing_read = disk.read_spans("missing", requests[0], bypass_cache=True)
    missing_result, *results = await asyncio.gather(missing_read, *reads, return_exceptions=True)
    assert isinstance(missing_result, FileNotFoundError)
    assert results.pop(failing_index).errno == errno.EIO
    del requests[failing_index]
    assert results == [[content[offset : offset + size] for offset, size in spans] for spans in requests]


@pytest.mark.parametrize("size", [100, 2 * STAGING_BYTES])
@pytest.mark.parametrize(
    ("system_call", "expected"), [("pwritev", AppendResult.NO_SPACE), ("fdatasync", AppendResult.DISK_FAILED)]
)
@run_in_loop
async def test_enospc_fails_the_disk_only_in_a_sync(disk, monkeypatch, system_call, expected, size):
    node = await start_storage(disk)
    with monkeypatch.context() as patch:
        patch.setattr(os, system_call, raise_enospc)
        assert await node.append_chunks(build_chunk(0, 1, size)) is expected
    await node.service.maintain_files()
    is_synced = await node.append_chunks(build_chunk(0, 1)) is AppendResult.SYNCED
    assert is_synced == (expected is AppendResult.NO_SPACE)


@run_in_loop
async def test_append_to_a_deleted_file_is_not_acknowledged(disk, tmp_path):
    node = await start_storage(disk)
    await node.append_chunks(build_chunk(0, 1))
    list_log_files(tmp_path)[0].unlink()
    assert await node.append_chunks(build_chunk(1, 2)) is AppendResult.DISK_FAILED


@run_in_loop
async def test_failed_write_frees_its_buffers_without_the_garbage_collector(disk, monkeypatch):
    node, chunk = await start_storage(disk), build_chunk(0, 1, 2**21)
    buffer = acquire_buffer(len(chunk.data))
    buffer[:], exporter = chunk.data.view, weakref.ref(buffer.obj)
    monkeypatch.setattr(os, "fdatasync", raise_enospc)
    # A captured record would keep the error.
    monkeypatch.setattr(group_commit.logger, "disabled", True)
    gc.disable()
    try:
        assert await node.append_chunks(replace(chunk, data=Blob(buffer))) is AppendResult.DISK_FAILED
        del buffer
        async with asyncio.timeout(20):
            while exporter() is not None:
                await asyncio.sleep(0.01)
    finally:
        gc.enable()
    await node.stop()


@run_in_loop
async def test_large_spans_are_read_with_one_call_per_run_into_memory_files(disk, monkeypatch):
    content = random.randbytes(6 * 2**20)
    await disk.append_durably("file", 0, [content])
    adjacent = [DiskSpan(7, 1_000_001), DiskSpan(1_000_008, 0), DiskSpan(1_005_000, 900_000)]
    spans = [*adjacent, DiskSpan(5 * 2**20 + 1, 2**21), DiskSpan(3, 2**20)]
    preadv = Mock(wraps=os.preadv)
    monkeypatch.setattr(os, "preadv", preadv)
    results = await disk.read_spans("file", spans, bypass_cache=False)
    assert results == [content[offset : offset + size] for offset, size in spans]
    assert preadv.call_count == 3
    assert all(map(get_memory_file, results))
