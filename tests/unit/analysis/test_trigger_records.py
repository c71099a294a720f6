"""Trigger records in archive files and in exported ones."""

from pathlib import Path

import h5py
import numpy as np
import pytest

from runctl.analysis import DamagedFileError, open_files
from runctl.archive.verification import check_block
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.records.assembly import Record
from runctl.records.record_file import RecordFileWriter
from tests.support.trigger_logs import (
    GRID_TICKS,
    START_TICK,
    TriggerLogs,
    build_decision,
    build_file_name,
    list_raw_fragments,
)


def write_record_file(path, decisions, run_number=1):
    writer = RecordFileWriter(path)
    records = [Record(decision, {1: list_raw_fragments(decision, 1)}, {}) for decision in decisions]
    writer.append_records(list(enumerate(records, 1)))
    writer.set_attributes({"start_tick": START_TICK, "stop_tick": START_TICK + 1, "run_number": run_number})
    writer.close()
    return path


def test_record_whose_cuts_are_in_an_absent_file_names_that(tmp_path):
    logs = TriggerLogs()
    decision = logs.append_trigger(build_decision(59.9), cut_slots=[1])
    logs.append_cut(decision, 2, list_raw_fragments(decision, 2), delay_s=1)
    logs.write_files(tmp_path, range(2))
    with open_files([tmp_path / build_file_name(Stream.TRIGGERED, index) for index in range(2)]) as files:
        assert [record.state for record in files.iterate_records()] == ["complete"]
    with open_files(tmp_path.glob("*_0000.hdf5")) as files:
        record = files.find_record(decision.id)
    assert (record.state, record.gaps) == ("incomplete", {2: [(decision.start_tick, decision.end_tick, "no_file")]})
    assert record.read_frames(1, 16).shape == (8, 16) and record.read_frames(2, 16).shape == (0, 16)
    with pytest.raises(ValueError, match="frame_bytes=24"):
        record.read_frames(1, 24)


def test_slot_that_was_excluded_before_its_cut_is_not_blamed_on_its_frontend(tmp_path):
    logs = TriggerLogs()
    decision = logs.append_trigger(build_decision(9.99), cut_slots=[1])
    gap = Gap(START_TICK + to_ticks(10), START_TICK + to_ticks(30), GapReason.NOT_REQUESTED)
    logs.gaps[2, Stream.TRIGGERED].append(gap)
    with open_files(logs.write_files(tmp_path, range(1))) as files:
        assert files.find_record(decision.id).gaps == {2: [(decision.start_tick, decision.end_tick, "excluded")]}


def test_iteration_crosses_batches_and_files_in_order(tmp_path):
    logs = TriggerLogs()
    decisions = [
        logs.append_trigger(build_decision(index // 2, trigger_id=f"é{index:03}"), 0.05 + index % 9)
        for index in range(200)
    ]
    write_record_file(logs.write_files(tmp_path, range(2)) / "export.hdf5", decisions[50:60])
    with open_files(tmp_path) as files:
        assert [(record.id, record.state) for record in files.iterate_records()] == [
            (item.id, "complete") for item in decisions
        ]
        assert [record.number for record in files.iterate_records(decisions[48].tick, decisions[52].tick)] == [
            None,
            None,
            1,
            2,
        ]


def test_look_up_needs_exactly_one_match(tmp_path):
    for run_number in (1, 2):
        write_record_file(tmp_path / f"{run_number}.hdf5", [build_decision(run_number, trigger_id="a")], run_number)
    write_record_file(tmp_path / "empty.hdf5", [])
    with open_files(tmp_path) as files:
        assert files.find_record(number=np.int64(1), run_number=2).tick == build_decision(2).tick
        for arguments, message in [
            ({"id": "a"}, "2 trigger records"),
            ({"id": "b"}, "no trigger"),
            ({"number": 0}, "no trigger"),
            ({"number": -1}, "no trigger"),
        ]:
            with pytest.raises(LookupError, match=message):
                files.find_record(**arguments)
        with pytest.raises(ValueError, match="either a string"):
            files.find_record(1)
        with pytest.raises(ValueError, match="only trigger records"):
            files.read_range()


@pytest.mark.parametrize("dataset_name", ["payload", "fragments", "records", "index"])
def test_damaged_export_is_detected(tmp_path, dataset_name):
    path = write_record_file(tmp_path / "export.hdf5", [build_decision(1)])
    with h5py.File(path) as file:
        offset = file["triggers"][dataset_name].id.get_chunk_info(0).byte_offset + 10
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)
    with pytest.raises(DamagedFileError), open_files(path) as files:
        list(files.iterate_records())


def test_damaged_trigger_index_is_detected(tmp_path):
    logs = TriggerLogs()
    logs.append_trigger(build_decision(1))
    with h5py.File(logs.write_files(tmp_path, [0]) / build_file_name(Stream.DECISIONS, 0), "r+") as file:
        file["trigger_index"][0, "tick"] += 1
    with pytest.raises(DamagedFileError, match="trigger_index"):
        open_files(tmp_path)


def test_verification_checks_the_entries_of_the_trigger_streams():
    logs = TriggerLogs()
    decision = logs.append_trigger(build_decision(1))
    first, *others = list_raw_fragments(decision, 1)
    logs.append_cut(decision, 1, [first._replace(crc32c=0), *others], delay_s=1)
    logs.append_entry(1, Stream.TRIGGERED, START_TICK + to_ticks(5), b"text")
    logs.append_cut(decision, 1, others, delay_s=10)
    [block] = logs.read_blocks(1, Stream.TRIGGERED, START_TICK, START_TICK + to_ticks(60))
    problems = check_block(block, START_TICK, GRID_TICKS, [])
    for problem, expected in zip(problems, ["CRC-32C", "malformed cut", "outside the lifetime"], strict=True):
        assert expected in problem


def test_sample_of_format_version_1_opens_whole():
    with open_files(Path(__file__).parent / "samples" / "records_v1.hdf5") as files:
        assert [(record.number, record.id) for record in files.iterate_records()] == [(1, "t1"), (2, "t2")]
        payloads = [bytes(fragment.payload) for fragment in files.find_record("t2").fragments[1]]
    assert payloads == [fragment.payload for fragment in list_raw_fragments(build_decision(2), 1)]
