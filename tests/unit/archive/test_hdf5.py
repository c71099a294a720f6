import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import h5py
import pytest

from runctl.archive.hdf5_reader import DamagedFileError, Hdf5Reader
from runctl.archive.hdf5_writer import Hdf5Writer
from runctl.archive.tables import convert_chunks
from runctl.model.blocks import LogRange, SavedFragment, decode_blocks, encode_blocks, iterate_records
from runctl.model.chunks import build_gap_chunk
from runctl.model.formats import UnsupportedFormatError
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from tests.support.archive import FRAGMENT_TICKS, build_block, build_chunk, build_payload

SAMPLE_PATH = Path(__file__).parent / "samples" / "version_1.hdf5"
EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "plot_data_rate.py"
# Real ticks exceed 2^53, so any conversion to floating point would round them.
BASE_TICK = 2**57 + 3
SAMPLE_GAP = Gap(BASE_TICK + 20, BASE_TICK + 30, GapReason.RING_OVERRUN)


def write_file(path, blocks):
    with closing(Hdf5Writer(path)) as writer:
        for block in blocks:
            writer.append_block(block)
        writer.finish_log(0, Stream.RAW)
        writer.set_attributes({"start_tick": blocks[0].start_tick, "stop_tick": blocks[-1].end_tick})


def read_file(path, start_tick, end_tick, max_bytes=2**20):
    records = []
    with closing(Hdf5Reader(path)) as reader:
        while start_tick < end_tick:
            block = reader.read_block(LogRange(0, Stream.RAW, start_tick, end_tick), max_bytes)
            records += iterate_records(block)
            start_tick = block.end_tick
    return records


def list_fragments(start_tick, end_tick, epoch=1, max_size=100):
    ticks = range(start_tick, end_tick, FRAGMENT_TICKS)
    return [SavedFragment(tick, tick + FRAGMENT_TICKS, epoch, build_payload(tick, max_size)) for tick in ticks]


def test_chunks_survive_conversion_and_the_http_encoding():
    gap = Gap(40, 60, GapReason.FRONTEND_DOWN)
    chunks = [build_chunk(0, 15), build_chunk(15, 40, epoch=2), build_gap_chunk(gap), build_chunk(60, 65, epoch=2)]
    blocks = decode_blocks(b"".join(encode_blocks(convert_chunks(7, Stream.RAW, chunks))))
    records = [record for block in blocks for record in iterate_records(block)]
    assert records == [*list_fragments(0, 15), *list_fragments(15, 40, 2), gap, *list_fragments(60, 65, 2)]


@pytest.mark.parametrize("max_size", [0, 100, 200_000])
@pytest.mark.parametrize("max_bytes", [1, 2**20])
def test_any_subrange_reads_back_as_written(tmp_path, max_size, max_bytes):
    start_ticks = range(BASE_TICK, BASE_TICK + 600, 100)
    write_file(tmp_path / "file.hdf5", [build_block(tick, tick + 100, max_size=max_size) for tick in start_ticks])
    records = read_file(tmp_path / "file.hdf5", BASE_TICK + 15, BASE_TICK + 590, max_bytes)
    assert records == list_fragments(BASE_TICK + 15, BASE_TICK + 590, max_size=max_size)


@pytest.mark.parametrize("start_tick", [5, 15])
def test_overlap_or_hole_is_refused(tmp_path, start_tick):
    with pytest.raises(ValueError, match=f"start_tick={start_tick} .* is not 10"):
        write_file(tmp_path / "file.hdf5", [build_block(0, 10), build_block(start_tick, 20)])


def test_version_1_sample_opens():
    expected = [
        *list_fragments(BASE_TICK, BASE_TICK + 20),
        SAMPLE_GAP,
        *list_fragments(BASE_TICK + 30, BASE_TICK + 50, 2),
    ]
    assert read_file(SAMPLE_PATH, BASE_TICK, BASE_TICK + 50) == expected


def test_newer_format_is_refused(tmp_path):
    path = shutil.copy(SAMPLE_PATH, tmp_path)
    with h5py.File(path, "r+") as file:
        file.attrs["format_version"] = 2
    with pytest.raises(UnsupportedFormatError, match=r"format_version=2.*upgrade runctl"):
        Hdf5Reader(path)


@pytest.mark.parametrize("dataset", ["fragments", "gaps"])
def test_altered_table_is_detected(tmp_path, dataset):
    path = shutil.copy(SAMPLE_PATH, tmp_path)
    with h5py.File(path, "r+") as file:
        file["slots/0/raw"][dataset][0, "end_tick"] = 1
    with pytest.raises(DamagedFileError):
        read_file(path, BASE_TICK, BASE_TICK + 50)


def test_example_reader_draws_a_plot(tmp_path):
    command = [sys.executable, EXAMPLE_PATH, SAMPLE_PATH, "--output", tmp_path / "rate.png"]
    assert "ring_overrun" in subprocess.run(command, check=True, capture_output=True, text=True).stdout
    assert (tmp_path / "rate.png").read_bytes().startswith(b"\x89PNG")


WRITE_UNTIL_ERROR = """
import resource, sys
from contextlib import closing
from pathlib import Path
from runctl.archive.hdf5_writer import Hdf5Writer
from tests.support.archive import build_block

blocks = [build_block(0, 200, slot, max_size=400_000 if slot == 5 else 2000) for slot in range(24)]
for limit_bytes in [0, 1000, *range(5000, 300_000, 20_000), *range(300_000, 9_000_000, 290_000)]:
    resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, resource.getrlimit(resource.RLIMIT_FSIZE)[1]))
    path = Path(sys.argv[1], f"{limit_bytes}.hdf5")
    try:
        with closing(Hdf5Writer(path)) as writer:
            for block in blocks:
                writer.append_block(block)
                writer.finish_log(block.slot, block.stream)
        assert sum(block.size_bytes for block in blocks) < path.stat().st_size < limit_bytes
    except OSError:
        pass
    path.unlink()
"""


def test_failed_write_raises_os_error_and_does_not_crash_the_process(tmp_path):
    command = [sys.executable, "-B", "-c", WRITE_UNTIL_ERROR, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[3])
    assert (result.returncode, result.stderr[-500:]) == (0, "")
