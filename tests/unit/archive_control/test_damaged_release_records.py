"""A damaged manifest or release record must not claim ticks that were never archived."""

import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from runctl.archive.repository import RELEASE_LOG_NAME, read_released_files
from runctl.model.archive import FileRange
from tests.support.storage_node import run_in_loop
from tests.unit.archive.test_transfers import NAME, RANGES, open_repository, serve_published_file
from tests.unit.archive_control.test_archive_copies import FILE, Surface, build_file
from tests.unit.archive_control.test_archive_history import connect_archivers
from tests.unit.archive_control.test_archive_recovery import start_recovery


def encode_without_checksum(file):
    return msgspec.json.encode({"format_version": 1, "file": file}) + b"\n"


@run_in_loop
async def test_no_flipped_bit_changes_a_release_record(tmp_path):
    await open_repository(tmp_path).extend_release_log([FILE])
    path = tmp_path / RELEASE_LOG_NAME
    content = path.read_bytes()
    for index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[index // 8] ^= 1 << index % 8
        path.write_bytes(damaged)
        assert read_released_files(tmp_path) in ([], [FILE])


def test_sample_of_a_record_with_a_checksum_opens(tmp_path):
    shutil.copy(
        Path(__file__).parents[1] / "archive/samples/released_with_crc32c_v1.jsonl", tmp_path / RELEASE_LOG_NAME
    )
    assert [file.ranges for file in read_released_files(tmp_path)] == [RANGES]


@run_in_loop
async def test_manifest_that_fails_its_checksum_is_ignored_and_its_data_file_stays(tmp_path):
    await serve_published_file(tmp_path)
    path = tmp_path / "manifests" / f"{NAME}.json"
    path.write_bytes(path.read_bytes().replace(b"[[0,100,", b"[[0,900,"))
    repository = open_repository(tmp_path)
    assert not repository.copies and repository.get_path(NAME).exists()


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"stop_tick": 900},
        {"ranges": (FileRange(0, 900, ((0, 2),)),)},
        {"ranges": (FileRange(0, 100, ((0, 3),)),)},
    ],
)
@run_in_loop
async def test_manifest_without_a_checksum_is_checked_against_its_data_file_and_gets_one(tmp_path, changes):
    repository, _ = await serve_published_file(tmp_path)
    file, path = repository.get_published_file(NAME), tmp_path / "manifests" / f"{NAME}.json"
    path.write_bytes(encode_without_checksum(replace(file, **changes)))
    assert open_repository(tmp_path).get_published_file(NAME) == file
    assert "crc32c" in msgspec.json.decode(path.read_bytes())


async def recover_releases(directory, *logs):
    """Return the released ranges that may be trimmed, and those of the catalogue. `logs` has each archiver's files."""
    surface = Surface()
    connect_archivers(surface, directory)
    for name, files in zip("abc", logs, strict=False):
        (directory / name / RELEASE_LOG_NAME).write_bytes(b"".join(map(encode_without_checksum, files)))
    recovery = await start_recovery(surface)
    surface.reconciler.trimmed_ticks.clear()
    await recovery._releases.read_logs()
    await recovery._catalogue_untrimmed_releases()
    return [
        sorted((part.start_tick, part.end_tick) for file in files for part in file.ranges)
        for files in (recovery.list_released_ranges(), surface.catalogue.files.values())
    ]


@pytest.mark.parametrize("ticks", [(0, 200), (500, 100)])
@pytest.mark.parametrize("damaged_index", [0, 1])
@run_in_loop
async def test_only_the_ticks_that_all_records_of_a_file_have_are_released(tmp_path, damaged_index, ticks):
    later = build_file("later.hdf5", 300, 400)
    logs = [[FILE, later], [FILE, later]]
    logs[damaged_index][0] = replace(FILE, ranges=(FileRange(*ticks, ((0, 0),)),))
    assert await recover_releases(tmp_path, *logs) == 2 * [[(0, 100), (300, 400)]]


@pytest.mark.parametrize(
    "file_range", [FileRange(0, 900, ((0, 0),)), FileRange(0, 200, ((0, 0),)), FileRange(0, 100, ((0, 8),))]
)
@run_in_loop
async def test_only_record_of_a_file_lets_no_tick_be_trimmed(tmp_path, file_range):
    damaged, later = replace(FILE, ranges=(file_range,)), build_file("later.hdf5", 300, 400)
    assert await recover_releases(tmp_path, [damaged, later], [later]) == 2 * [[(300, 400)]]


@run_in_loop
async def test_copies_of_a_record_without_a_checksum_do_not_verify_it(tmp_path):
    (tmp_path / "a").mkdir()
    (tmp_path / "a" / RELEASE_LOG_NAME).write_bytes(encode_without_checksum(FILE))
    for _ in range(2):
        surface = Surface()
        connect_archivers(surface, tmp_path)
        recovery = await start_recovery(surface)
        await recovery._releases.read_logs()
        await recovery._releases.replicate_logs()
        assert [file.name for file in read_released_files(tmp_path / "c")] == [FILE.name]
        assert recovery.list_released_ranges() == []
        assert [claim.ranges for claim in recovery.list_claimed_ranges()] == [FILE.ranges]


@run_in_loop
async def test_only_record_of_a_file_explains_no_hole_after_the_last_released_data(tmp_path):
    surface, damaged = Surface(), replace(FILE, ranges=(FileRange(0, 900, ((0, 0),)),))
    connect_archivers(surface, tmp_path)
    (tmp_path / "a" / RELEASE_LOG_NAME).write_bytes(encode_without_checksum(damaged))
    recovery = await start_recovery(surface)
    await recovery._releases.read_logs()
    assert [claim.ranges for claim in recovery.list_claimed_ranges()] == [FILE.ranges]


def test_sample_of_a_copied_record_opens(tmp_path):
    sample_path = Path(__file__).parents[1] / "archive/samples/released_with_unchecked_source_v1.jsonl"
    shutil.copy(sample_path, tmp_path / RELEASE_LOG_NAME)
    assert [(file.ranges, file.unchecked_source) for file in read_released_files(tmp_path)] == [(RANGES, "archiver-s1")]
