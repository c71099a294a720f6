"""The log parser under damage, truncation and version changes."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.model.formats import UnsupportedFormatError
from runctl.storage import log_format
from runctl.storage.disk import BLOCK_SIZE
from runctl.storage.log_format import (
    Commit,
    UnreadableRegion,
    encode_commit,
    iterate_chunks,
    parse_log,
)
from runctl.storage.records import DataRecord, EpochRecord
from tests.support.storage_node import LOG_ID, build_chunk, run_in_loop, start_storage

payload_sizes = st.lists(st.integers(0, 3 * BLOCK_SIZE), min_size=2, max_size=5)


def build_log(sizes):
    commits, data = [], bytearray()
    for tick, size in enumerate(sizes):
        records = [EpochRecord(7, tick), DataRecord(LOG_ID, [build_chunk(tick, tick + 1, size)])]
        commit, buffers = encode_commit(1, len(data), records)
        commits.append(commit)
        data += b"".join(buffers)
    return commits, data


def parse_commits(data, file_number=1):
    return [item for item in parse_log(file_number, memoryview(bytes(data)), {}) if isinstance(item, Commit)]


def test_flipping_any_byte_changes_at_most_the_chunk_that_holds_it():
    expected, data = build_log([100, 100, 100])
    [(_, chunk, data_offset)] = iterate_chunks(expected[1])
    for offset in range(expected[1].offset, expected[2].offset):
        data[offset] ^= 0xFF
        first, damaged, last = parse_commits(data)
        assert (first, damaged.records[0], last) == (expected[0], expected[1].records[0], expected[2])
        assert (damaged != expected[1]) == (data_offset <= offset < data_offset + len(chunk.data))
        data[offset] ^= 0xFF


@given(payload_sizes, st.data())
def test_truncated_log_yields_exactly_its_complete_commits(sizes, choices):
    commits, data = build_log(sizes)
    size = choices.draw(st.integers(0, len(data)))
    assert parse_commits(data[:size]) == [commit for commit in commits if commit.offset + commit.size <= size]


@given(payload_sizes, st.data())
def test_parser_resumes_after_a_destroyed_commit(sizes, choices):
    expected, data = build_log(sizes)
    index = choices.draw(st.integers(0, len(sizes) - 2))
    offset, size, *_ = expected[index]
    data[offset : offset + size] = choices.draw(st.binary(min_size=64, max_size=64)) * (size // 64)
    expected[index] = UnreadableRegion(offset, size, is_final=False)
    assert list(parse_log(1, memoryview(data), {})) == expected


def test_final_commit_with_an_unwritten_block_is_torn():
    commits, data = build_log([100, 3 * BLOCK_SIZE])
    data[2 * BLOCK_SIZE : 3 * BLOCK_SIZE] = bytes(BLOCK_SIZE)
    assert list(parse_log(1, memoryview(data), {})) == [commits[0], UnreadableRegion(BLOCK_SIZE, 4 * BLOCK_SIZE, True)]


def test_commit_at_another_offset_or_in_another_file_is_ignored():
    commits, data = build_log([100, 100])
    assert parse_commits(data + data) == commits
    assert parse_commits(data, file_number=2) == []


@run_in_loop
async def test_node_refuses_to_start_on_a_newer_format(monkeypatch):
    node = await start_storage()
    with monkeypatch.context() as patch:
        patch.setattr(log_format, "FORMAT_VERSION", log_format.FORMAT_VERSION + 1)
        await node.append_chunks(build_chunk(0, 1))
    snapshot = node.disk.take_snapshot()
    with pytest.raises(UnsupportedFormatError, match=r"format_version=4.*upgrade runctl"):
        await node.restart()
    assert node.disk.take_snapshot() == snapshot
