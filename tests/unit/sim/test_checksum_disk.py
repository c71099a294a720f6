"""A real storage service on a checksum disk and on a real one, and the audit of what each keeps of large fragments."""

import os
from contextlib import closing

import pytest
from crc32c import crc32c
from msgspec.structs import replace

from runctl.model.chunks import Blob, build_data_chunk, iterate_fragments
from runctl.model.identifiers import Address
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MAX_TICK
from runctl.protocol.storage import AppendResult
from runctl.sim.audit.file_digest import FileComparer
from runctl.sim.checksum_disk import ChecksumDisk, sum_disk_cpu_time
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.settings import TrafficSettings, index_traffic, prepare_frontends, read_plans
from runctl.storage.file_disk import FileDisk
from runctl.storage.offline import list_log_files
from runctl.transport.buffers import acquire_buffer
from tests.support.storage_node import LOG_ID, SLOT, run_in_loop, start_storage

SPEC = ClusterSpec(
    name="test", slots=(SlotSpec(slot=SLOT, module="m1", frontend=Address("127.0.0.1", 7300), raw_bytes_per_s=200e6),)
)


@pytest.fixture
def traffic(tmp_path):
    prepare_frontends(SPEC, TrafficSettings(), tmp_path / "frontends")
    return index_traffic(read_plans(tmp_path / "frontends"))[LOG_ID]


@pytest.fixture
def chunks(traffic):
    """They are in receive buffers, so their commits have padding."""
    return [
        replace(chunk, epoch=1, data=copy_to_receive_buffer(chunk.data.view))
        for chunk in StreamGenerator(traffic).build_chunks(0, MAX_TICK, 8 * 2**20)
    ]


@pytest.fixture
def checksum_disk(tmp_path):
    with closing(ChecksumDisk(tmp_path / "log", tmp_path / "frontends")) as disk:
        yield disk


@pytest.fixture(params=["checksums", "bytes"])
def disk(request, tmp_path):
    if request.param == "checksums":
        yield request.getfixturevalue("checksum_disk")
    else:
        with closing(FileDisk(tmp_path / "log")) as disk:
            yield disk


def copy_to_receive_buffer(data):
    buffer = acquire_buffer(100 + len(data))[100:]
    buffer[:] = data
    return Blob(buffer)


def list_fragments(chunks):
    return [fragment for chunk in chunks for fragment in iterate_fragments(chunk)]


def digest_log(directory, traffic):
    """Return the ranges that the audit finds, and the kinds of its violations."""
    [digest] = map(FileComparer([traffic]).digest_file, list_log_files(directory))
    ranges = [part[:2] for _, content in digest.logs for part in content]
    return ranges, [violation.kind for violation in digest.violations]


async def store_chunks(disk, chunks):
    node = await start_storage(disk)
    for part in (chunks[:1], chunks[1:-1], chunks[-1:]):
        assert await node.append_chunks(*part) is AppendResult.SYNCED
    return node


@run_in_loop
async def test_restarted_node_serves_every_fragment_from_files_that_hold_no_payload(checksum_disk, chunks, tmp_path):
    node, end_tick = await store_chunks(checksum_disk, chunks), chunks[-1].end_tick
    [status] = map(os.stat, list_log_files(tmp_path))
    assert 512 * status.st_blocks < 2**17 and status.st_size > 8 * 2**20
    assert sum_disk_cpu_time(tmp_path) > 0
    for _ in ("from the log file", "from the index file"):
        await node.restart()
        await node.service.maintain_files()
        await node.scrub_files()
        assert await node.list_held_ranges() == [(0, end_tick)]
        assert await node.read_fragments(0, end_tick) == list_fragments(chunks)


@run_in_loop
async def test_audit_accepts_right_chunks(disk, chunks, traffic, tmp_path):
    await store_chunks(disk, chunks)
    assert digest_log(tmp_path, traffic) == ([(0, chunks[-1].end_tick)], [])


def flip_bit(payload, offset):
    return payload[:offset] + bytes([payload[offset] ^ 1]) + payload[offset + 1 :]


MUTATIONS = {
    "wrong bit in the prefix": lambda payload, _: flip_bit(payload, 9),
    "wrong bit in the key stream": lambda payload, _: flip_bit(payload, 20),
    "wrong bit in the noise": lambda payload, _: flip_bit(payload, len(payload) - 5000),
    "missing byte": lambda payload, _: payload[:70_000] + payload[70_001:],
    "duplicated byte": lambda payload, _: payload[:70_000] + payload[69_999:],
    "duplicated page": lambda payload, _: payload[:-4096] + payload[-8192:-4096],
    "exchanged pages": lambda payload, _: payload[:-8192] + payload[-4096:] + payload[-8192:-4096],
    "page of another fragment": lambda payload, other: payload[:-4096] + other[-4096:],
    "payload of another fragment": lambda _, other: other,
    "zeros": lambda payload, _: bytes(len(payload)),
}


@pytest.mark.parametrize("mutation", MUTATIONS)
@run_in_loop
async def test_audit_reports_wrong_bytes_with_valid_checksums(disk, chunks, traffic, tmp_path, mutation):
    *others, fragment = iterate_fragments(chunks[1])
    payload = MUTATIONS[mutation](bytes(fragment.payload), bytes(list_fragments(chunks)[-1].payload))
    chunks[1] = build_data_chunk([*others, fragment._replace(payload=payload, crc32c=crc32c(payload))], epoch=1)
    await store_chunks(disk, chunks)
    assert digest_log(tmp_path, traffic)[1] == ["altered"]


@run_in_loop
async def test_buffer_that_changes_after_the_node_verified_it_is_no_copy(disk, chunks, traffic, tmp_path, monkeypatch):
    append_durably = disk.append_durably

    async def change_and_append(*arguments):
        chunks[1].data.view[-1] ^= bool(arguments[1])
        monkeypatch.setattr(disk, "append_durably", append_durably if arguments[1] else change_and_append)
        await append_durably(*arguments)

    monkeypatch.setattr(disk, "append_durably", change_and_append)
    node = await store_chunks(disk, chunks)
    assert await node.read_fragments(0, chunks[-1].end_tick) == list_fragments(chunks[:1])
    ranges, violation_kinds = digest_log(tmp_path, traffic)
    if isinstance(disk, ChecksumDisk):
        assert violation_kinds == ["altered"]
    else:
        assert ranges == [(0, chunks[0].end_tick), (chunks[2].start_tick, chunks[-1].end_tick)]
