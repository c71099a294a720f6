"""The supervisor's verdict on the write-ahead log of a real etcd."""

import errno
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.etcd_supervisor.wal import (
    FRAME_HEADER,
    SECTOR_BYTES,
    WAL_DIRECTORY,
    _iterate_records,
    has_corrupt_record,
    read_cluster_id,
    read_log_position,
)
from tests.support.etcd_cluster import EtcdCluster, put_value, run_with_store

LOG_NAME = f"{0:016x}-{0:016x}.wal"
VALUE = b"v" * 3 * SECTOR_BYTES
PREALLOCATED = bytes(4 * SECTOR_BYTES)


@pytest.fixture(scope="module")
def log_content(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("log") / "etcd", 1) as etcd:
        etcd.start_members("s1")

        @run_with_store(etcd)
        async def write_values(store):
            await put_value(store, "/first", VALUE)
            await put_value(store, "/last", VALUE)

        etcd.kill_members("s1")
        assert not has_corrupt_record(etcd.get_data_directory("s1"))
        content = (etcd.get_data_directory("s1") / WAL_DIRECTORY / LOG_NAME).read_bytes()
    return content[: sum(FRAME_HEADER.size + len(record) + -len(record) % 8 for record in _iterate_records(content))]


@pytest.fixture(scope="module")
def write_log(tmp_path_factory):
    data_directory = tmp_path_factory.mktemp("data")
    (data_directory / WAL_DIRECTORY).mkdir(parents=True)

    def write_content(content):
        (data_directory / WAL_DIRECTORY / LOG_NAME).write_bytes(content)
        return data_directory

    return write_content


def test_inverted_byte_in_any_record_is_corruption(log_content, write_log):
    offset = 0
    for record in _iterate_records(log_content):
        start = offset + FRAME_HEADER.size
        offset = start + len(record) + -len(record) % 8
        # Zeros at a record's end can fill its part of a sector, which etcd too takes for a torn write.
        if record[-1]:
            for index in range(start, start + len(record)):
                content = bytearray(log_content)
                content[index] ^= 0xFF
                if content[index]:
                    assert has_corrupt_record(write_log(content + PREALLOCATED)), index


def test_interrupted_write_is_no_corruption(log_content, write_log):
    for size in range(len(log_content) + 1):
        assert not has_corrupt_record(write_log(log_content[:size])), size
    for size in range(0, len(log_content), SECTOR_BYTES):
        assert not has_corrupt_record(write_log(log_content[:size] + PREALLOCATED)), size


@given(garbage=st.binary().filter(any))
def test_garbage_in_an_earlier_file_is_corruption(log_content, tmp_path_factory, garbage):
    data_directory = tmp_path_factory.mktemp("garbage")
    (directory := data_directory / WAL_DIRECTORY).mkdir(parents=True)
    (directory / LOG_NAME).write_bytes(log_content + garbage)
    (directory / f"{1:016x}-{0:016x}.wal").write_bytes(log_content)
    assert has_corrupt_record(data_directory)


@pytest.mark.parametrize("read_log", [has_corrupt_record, read_cluster_id, read_log_position])
def test_failed_read_gives_no_verdict(log_content, write_log, monkeypatch, read_log):
    def fail_open(*_, **__):
        raise OSError(errno.EIO, "injected read error")

    data_directory = write_log(log_content)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="injected"):
        patch.setattr(Path, "open", fail_open)
        read_log(data_directory)
