"""Each sample was written by a storage node of its log format version."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from runctl.model.identifiers import Stream
from runctl.protocol.storage import AppendResult, GetInventory, HeldRange, LogInventory
from runctl.storage.file_disk import FileDisk
from tests.support.storage_node import build_chunk, build_fragments, run_in_loop, start_storage

SAMPLES_DIRECTORY = Path(__file__).parent / "samples"
DUMP_STREAMS = {7: Stream.RAW, 8: Stream.REDUCED}


def build_inventory(slot, stream, trimmed_tick, *held):
    return LogInventory(slot, stream, trimmed_tick, [HeldRange(*fields) for fields in held], [])


# By sample: the epochs and the logs.
EXPECTED = {
    "version_1": ({7: 2}, [build_inventory(7, Stream.RAW, 2, (2, 4, 1))]),
    "version_1_backfill": (
        # Slot 9 has only a gap chunk.
        {7: 3, 8: 1, 9: 4, 10: 5},
        [
            # `backfill` has [6, 10) and a trim at 4. The segments are [0, 14), [12, 18) and [15, 20), and the last
            # starts with a gap chunk over [15, 17).
            build_inventory(7, Stream.RAW, 1, (1, 2, 1), (6, 14, 1), (14, 17, 2), (17, 20, 3)),
            build_inventory(7, Stream.REDUCED, 0, (0, 3, 1), (5, 6, 1)),
            # `backfill` has [4, 6).
            build_inventory(8, Stream.REDUCED, 0, (4, 8, 1)),
            # A copy from another node.
            build_inventory(10, Stream.RAW, 0, (3, 5, 5)),
        ],
    ),
    # Epoch 2 appended [6, 10), then epoch 1 appended [0, 8), and a fence named epoch 3.
    "version_2": ({7: 3}, [build_inventory(7, Stream.RAW, 2, (2, 8, 1), (8, 10, 2))]),
    # The same, and then epoch 4 appended [3, 5).
    "version_3": ({7: 4}, [build_inventory(7, Stream.RAW, 2, (2, 8, 1), (8, 10, 2))]),
}


@pytest.mark.parametrize("sample", EXPECTED)
@pytest.mark.parametrize("ignored_patterns", [(), ("*.index",)])
@run_in_loop
async def test_sample_opens_whole_and_is_deleted_once_archived(tmp_path, sample, ignored_patterns):
    expected_epochs, expected_logs = EXPECTED[sample]
    shutil.copytree(SAMPLES_DIRECTORY / sample, tmp_path / "log", ignore=shutil.ignore_patterns(*ignored_patterns))
    contents = {path: path.read_bytes() for path in tmp_path.glob("log/*.log")}
    with closing(FileDisk(tmp_path / "log")) as disk:
        node = await start_storage(disk, dump_streams=DUMP_STREAMS)
        # The first start scans the log files, and the second reads their new index files.
        for _ in range(2):
            await node.scrub_files()
            inventory = await node.service.get_inventory(GetInventory())
            assert (inventory.epochs, inventory.logs) == (expected_epochs, expected_logs)
            for log in expected_logs:
                for held in log.held:
                    fragments = await node.read_fragments(held.start_tick, held.end_tick, (log.slot, log.stream))
                    assert fragments == build_fragments(held.start_tick, held.end_tick)
            await node.service.maintain_files()
            await node.restart()
        assert await node.append_chunks(build_chunk(20, 22)) is AppendResult.SYNCED
        assert {path: path.read_bytes() for path in contents} == contents
        for log in expected_logs:
            await node.trim_log(20, (log.slot, log.stream))
        await node.restart()
        assert not any(path.exists() for path in contents)
        assert await node.get_epochs() == expected_epochs
        assert await node.read_fragments(20, 22) == build_fragments(20, 22)


@run_in_loop
async def test_sample_has_its_admissions(tmp_path):
    shutil.copytree(SAMPLES_DIRECTORY / "version_3", tmp_path / "log")
    with closing(FileDisk(tmp_path / "log")) as disk:
        node = await start_storage(disk)
        assert (await node.fence_log()).admitted == {2: [(6, 8)], 4: [(3, 5)]}
