from pathlib import Path
from types import SimpleNamespace

import pytest

from runctl.archive import transfers
from runctl.archive.daemon import Archiver
from runctl.archive.disk import RateLimiter
from runctl.archive.file_server import FileServer
from runctl.archive.hdf5_reader import DamagedFileError
from runctl.archive.repository import RELEASE_LOG_NAME, FileRepository, read_released_files
from runctl.archive.scrub import Scrubber
from runctl.log.reader import UnreadableRangeError
from runctl.model.archive import FileRange
from runctl.model.blocks import LogRange
from runctl.model.formats import UnsupportedFormatError
from runctl.model.identifiers import Stream
from runctl.protocol.archive import CopyState, CopyTask, PollArchiver, ReadArchivedBlocks, WriteTask
from runctl.protocol.queries import LogLayout
from runctl.transport.errors import RefusedError
from tests.support.archive import build_block
from tests.support.storage_node import run_in_loop

NAME = "run000001_raw_0001-000001.hdf5"
RANGES = (FileRange(0, 100, ((0, 2),)),)


def open_repository(directory):
    repository = FileRepository(directory)
    repository.load_copies()
    return repository


async def stage_from_logs(repository, unreadable_slot=None, max_bytes=2**20, free_bytes=2**30):
    def open_log(slot):
        async def read_blocks(start_tick, end_tick):
            if slot == unreadable_slot:
                raise UnreadableRangeError("both replicas are down")
            return [build_block(start_tick, start_tick + 50, slot)]

        layout = LogLayout(slot=0, stream=Stream.RAW, trimmed_tick=0, saved_tick=100, extents=[], losses=[])
        return SimpleNamespace(layout=layout, has_available_replica=lambda _: True, read_blocks=read_blocks)

    async def open_logs(ranges):
        return {(item.slot, item.stream): open_log(item.slot) for item in ranges}

    task = WriteTask(
        name=NAME, stream=Stream.RAW, ranges=RANGES, run_numbers=(1,), dump_numbers=(), max_bytes=max_bytes
    )
    await transfers.Transfer(repository, SimpleNamespace(open_logs=open_logs), RateLimiter(1e12)).stage_file(
        task, free_bytes
    )
    return repository.copies[NAME].file


async def serve_published_file(directory):
    repository = open_repository(directory)
    await stage_from_logs(repository)
    await repository.change_state(NAME, CopyState.STAGED, CopyState.PUBLISHED)
    return repository, FileServer(repository, Scrubber(repository))


async def stage_from_server(repository, server, file):
    async def call(address, request, timeout_s):
        reply = server.dispatch_message(None, request)
        return reply and await reply

    transfer = transfers.Transfer(repository, SimpleNamespace(peers=SimpleNamespace(call=call)), RateLimiter(1e12))
    await transfer.stage_file(CopyTask(file, None))


def corrupt_payload(path):
    data = bytearray(path.read_bytes())
    data[data.index(build_block(0, 50).payload.view)] ^= 1
    path.write_bytes(data)


@run_in_loop
async def test_restart_keeps_a_staged_file_and_deletes_an_unfinished_one(tmp_path):
    repository = open_repository(tmp_path)
    await stage_from_logs(repository)
    repository.get_path("unfinished.hdf5", CopyState.STAGED).write_bytes(b"partial")
    assert open_repository(tmp_path).copies == repository.copies
    assert [path.name for path in repository.directory.iterdir()] == [f"{NAME}.writing"]


@run_in_loop
async def test_file_that_reads_back_wrong_is_not_staged(tmp_path, monkeypatch):
    monkeypatch.setattr(transfers, "sync_and_evict", corrupt_payload)
    repository = open_repository(tmp_path)
    with pytest.raises(DamagedFileError, match="differs from what was written"):
        await stage_from_logs(repository)
    assert not repository.copies and not list(repository.directory.iterdir())


@run_in_loop
async def test_ranges_list_only_what_was_written(tmp_path):
    file = await stage_from_logs(open_repository(tmp_path / "a"), unreadable_slot=1)
    assert file.ranges == (FileRange(0, 100, ((0, 0), (2, 2))),)
    file = await stage_from_logs(open_repository(tmp_path / "b"), max_bytes=1)
    assert file.ranges == (FileRange(0, 50, ((0, 0),)),)


@run_in_loop
async def test_file_stays_within_max_bytes_and_the_free_space(tmp_path):
    file = await stage_from_logs(open_repository(tmp_path / "a"), max_bytes=build_block(0, 50).size_bytes + 1)
    assert file.ranges == (FileRange(0, 50, ((0, 0),)),)
    repository = open_repository(tmp_path / "b")
    with pytest.raises(OSError, match="free_bytes=100"):
        await stage_from_logs(repository, free_bytes=100)
    assert repository.used_bytes == 0 and not list(repository.directory.iterdir())


@run_in_loop
async def test_damage_is_not_copied(tmp_path):
    source, server = await serve_published_file(tmp_path / "source")
    corrupt_payload(source.get_path(NAME))
    target = open_repository(tmp_path / "target")
    with pytest.raises(DamagedFileError, match="SHA-256"):
        await stage_from_server(target, server, source.copies[NAME].file)
    assert not target.copies


@run_in_loop
async def test_copy_of_many_reads_equals_its_source(tmp_path, monkeypatch):
    monkeypatch.setattr(transfers, "_COPY_READ_BYTES", 1000)
    source, server = await serve_published_file(tmp_path / "source")
    target = open_repository(tmp_path / "target")
    await stage_from_server(target, server, source.copies[NAME].file)
    assert target.get_path(NAME, CopyState.STAGED).read_bytes() == source.get_path(NAME).read_bytes()


@run_in_loop
async def test_damaged_payload_is_not_served(tmp_path):
    _, server = await serve_published_file(tmp_path / "intact")
    request = ReadArchivedBlocks(NAME, LogRange(0, Stream.RAW, 0, 100), 2**20)
    assert (await server.dispatch_message(None, request)).blocks == [build_block(0, 100)]
    repository, server = await serve_published_file(tmp_path / "damaged")
    corrupt_payload(repository.get_path(NAME))
    with pytest.raises(RefusedError, match="is damaged"):
        await server.dispatch_message(None, request)
    assert repository.copies[NAME].state is CopyState.DAMAGED


@run_in_loop
async def test_repaired_copy_is_not_read_through_the_descriptor_of_the_damaged_one(tmp_path):
    repository, server = await serve_published_file(tmp_path)
    request = ReadArchivedBlocks(NAME, LogRange(0, Stream.RAW, 0, 100), 2**20)
    corrupt_payload(repository.get_path(NAME))
    with pytest.raises(RefusedError, match="is damaged"):
        await server.dispatch_message(None, request)
    await stage_from_logs(repository)
    await repository.change_state(NAME, CopyState.STAGED, CopyState.PUBLISHED)
    assert (await server.dispatch_message(None, request)).blocks == [build_block(0, 100)]


@run_in_loop
async def test_task_that_failed_to_start_is_not_reported_as_running(tmp_path):
    repository = FileRepository(tmp_path)
    archiver = Archiver(repository, None)
    task = WriteTask(name=NAME, stream=Stream.RAW, ranges=RANGES, run_numbers=(1,), dump_numbers=(), max_bytes=1)
    options = {"session": "1.0", "max_bytes_per_s": 1e6, "disk_capacity_bytes": None, "task_wait_s": 0}
    with pytest.raises(RefusedError, match="cannot access"):
        await archiver.handle_poll(None, PollArchiver(task=task, **options))
    repository.load_copies()
    assert (await archiver.handle_poll(None, PollArchiver(**options))).running_task is None


def test_version_1_manifest_opens_and_a_newer_one_is_refused_and_kept(tmp_path):
    sample = (Path(__file__).with_name("samples") / "manifest_v1.json").read_text()
    open_repository(tmp_path).get_path(NAME).touch()
    manifest_path = tmp_path / "manifests" / f"{NAME}.json"
    manifest_path.write_text(sample)
    assert open_repository(tmp_path).get_published_file(NAME).ranges == RANGES
    manifest_path.write_text(sample.replace('"format_version":1', '"format_version":2'))
    with pytest.raises(UnsupportedFormatError, match=r"format_version=2.*upgrade runctl"):
        open_repository(tmp_path)
    assert manifest_path.exists()


@run_in_loop
async def test_release_log_of_version_1_is_extended_and_a_newer_one_is_refused(tmp_path):
    sample = (Path(__file__).with_name("samples") / "released_v1.jsonl").read_text()
    repository, _ = await serve_published_file(tmp_path)
    (tmp_path / RELEASE_LOG_NAME).write_text(sample)
    await repository.delete_copy(NAME, is_released=True)
    assert [file.ranges for file in read_released_files(tmp_path)] == [RANGES, RANGES]
    (tmp_path / RELEASE_LOG_NAME).write_text(sample.replace('"format_version":1', '"format_version":2'))
    with pytest.raises(UnsupportedFormatError, match=r"released\.jsonl has format_version=2"):
        read_released_files(tmp_path)


@pytest.mark.parametrize("line_count", [0, 1])
@run_in_loop
async def test_incomplete_last_line_of_the_release_log_is_replaced(tmp_path, line_count):
    sample = (Path(__file__).with_name("samples") / "released_v1.jsonl").read_text()
    repository, _ = await serve_published_file(tmp_path)
    (tmp_path / RELEASE_LOG_NAME).write_text(sample * line_count + sample[:20])
    await repository.delete_copy(NAME, is_released=True)
    assert [file.ranges for file in read_released_files(tmp_path)] == [RANGES] * (line_count + 1)
