"""A time range is read from any set of files as each fragment once, and gaps for all other ticks."""

import tempfile
from pathlib import Path

import h5py
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from runctl.analysis import DamagedFileError, file_set, open_files
from runctl.archive.tables import convert_chunks
from runctl.model.blocks import build_gap_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from tests.support.archive import FRAGMENT_TICKS, build_block, build_chunk, build_payload, write_export

# Beyond 2**53, where a conversion to float would lose ticks.
BASE_TICK = 10**17
# Of several files' contents for one tick, the first of these applies.
CONTENTS = ["data", "ring_overrun", "pending", "not_requested"]


def get_tick(index):
    return BASE_TICK + index * FRAGMENT_TICKS


def write_file(path, first_index, contents, slot=0):
    blocks = [
        build_block(get_tick(index), get_tick(index + 1), slot)
        if content == "data"
        else build_gap_block(slot, Stream.RAW, Gap(get_tick(index), get_tick(index + 1), GapReason(content)))
        for index, content in enumerate(contents, first_index)
    ]
    return write_export(path, get_tick(first_index), get_tick(first_index + len(contents)), blocks)


@settings(max_examples=60, deadline=None)
@given(
    files=st.lists(
        st.tuples(st.integers(0, 8), st.lists(st.sampled_from(["data", *CONTENTS]), min_size=1, max_size=6)),
        min_size=1,
        max_size=4,
    ),
    first_index=st.integers(-1, 10),
    index_count=st.integers(1, 12),
)
def test_overlapping_files_give_each_tick_once(files, first_index, index_count):
    start_tick, end_tick = get_tick(first_index) + 1, get_tick(first_index + index_count) - 1
    with tempfile.TemporaryDirectory() as directory, pytest.MonkeyPatch.context() as patch:
        patch.setattr(file_set, "MAX_OPEN_FILE_COUNT", 2)
        for number, file in enumerate(files):
            write_file(Path(directory, f"{number}.hdf5"), *file)
        with open_files(directory) as opened:
            data = opened.read_slot(0, start_tick, end_tick)

    expected_fragments, expected_gaps = [], []
    for index in range(first_index, first_index + index_count):
        found = [contents[index - first] for first, contents in files if 0 <= index - first < len(contents)]
        content, (start, end) = min(found, key=CONTENTS.index, default="no_file"), map(get_tick, (index, index + 1))
        if content == "data":
            expected_fragments.append((start, end, build_payload(start)))
        elif expected_gaps and expected_gaps[-1][1:] == (start, content.encode()):
            expected_gaps[-1] = expected_gaps[-1][0], min(end, end_tick), content.encode()
        else:
            expected_gaps.append((max(start, start_tick), min(end, end_tick), content.encode()))
    assert [(start, end, payload.tobytes()) for start, end, payload in data.iterate_fragments()] == expected_fragments
    assert data.gaps.tolist() == expected_gaps


def test_a_range_spans_the_files_of_several_modules(tmp_path):
    paths = [write_file(tmp_path / f"m{slot}.hdf5", 0, ["data"] * 20, slot) for slot in (3, 12)]
    with open_files(paths) as files:
        assert (files.list_slots(), files.streams, files.start_tick) == ([3, 12], ["raw"], BASE_TICK)
        data = files.read_range(np.uint64(get_tick(2)), get_tick(18))
        assert list(data) == [3, 12] and list(files.read_range(slots=[12])) == [12]
        assert not len(files.read_slot(3, BASE_TICK + 1, BASE_TICK + 1).fragments)
    assert data[12].view_frames(50).tobytes() == b"".join(build_payload(get_tick(index)) for index in range(2, 18))
    with pytest.raises(ValueError, match="not whole frames of frame_bytes=100"):
        data[12].view_frames(100)


def test_bad_input_names_its_cause(tmp_path):
    chunks = [build_chunk(0, 9 * FRAGMENT_TICKS)]
    blocks = [block for stream in (Stream.RAW, Stream.REDUCED) for block in convert_chunks(0, stream, chunks)]
    path = write_export(tmp_path / "run.hdf5", 0, 9 * FRAGMENT_TICKS, blocks)
    with h5py.File(path, "r+") as file:
        file["slots/0/raw/payload"][0] ^= 1
    with open_files(path) as files:
        for options, expected_message in [
            ({}, "pass one as `stream`"),
            ({"stream": "row"}, "did you mean 'raw'"),
            ({"stream": "raw", "slots": [1]}, "of the slots 0, and not of slot 1"),
            ({"stream": "raw", "start_tick": 5, "end_tick": 4}, "start_tick <= end_tick"),
        ]:
            with pytest.raises(ValueError, match=expected_message):
                files.read_range(**options)
        with pytest.raises(DamagedFileError, match="does not match its CRC-32C"):
            files.read_slot(0, stream="raw")
        assert len(files.read_slot(0, stream="raw", verify_checksums=False).fragments) == 9
    (tmp_path / "cut.hdf5").write_bytes(path.read_bytes()[:1000])
    with pytest.raises(DamagedFileError, match=r"cut\.hdf5 is damaged"):
        open_files(tmp_path)
    with pytest.raises(FileNotFoundError, match="absent"):
        open_files(tmp_path / "absent")
    with pytest.raises(ValueError, match="found no"):
        open_files([])
