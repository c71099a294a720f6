import itertools
import json
import os
import signal
import threading
import traceback
import tracemalloc

import h5py
import pytest

from runctl.api.errors import CommandRefusedError, UnavailableError
from runctl.api.schemas.data import DataSelection, PlannedLog, ReadPlan
from runctl.archive.hdf5_output import DeferredErrorFile
from runctl.client import export_slices
from runctl.client.export import Export
from runctl.model.blocks import build_gap_block
from runctl.model.gaps import Gap, GapReason
from tests.support.archive import assert_tiling, build_block, read_records


def read_log(log_range, max_size=100):
    slot, stream, start_tick, end_tick = log_range
    if start_tick < 20:
        return [build_gap_block(slot, stream, Gap(start_tick, 20, GapReason.NOT_REQUESTED))]
    return [build_block(start_tick, min(end_tick, start_tick + 20), slot, max_size=max_size)]


def export_dump(output_directory, read_log=read_log, masked_gaps=(), stop_tick=100, on_progress=None, grid_ticks=None):
    logs = [PlannedLog(slot=slot, module=f"m{slot // 2}", stream="raw", masked_gaps=masked_gaps) for slot in range(3)]
    plan = ReadPlan(
        kind="dump",
        number=4,
        record={"number": 4},
        start_tick=0,
        stop_tick=stop_tick,
        is_final=True,
        logs=logs,
        grid_ticks=grid_ticks,
    )
    return Export(plan, None, lambda ranges: read_log(ranges[0]), on_progress).write_files(
        DataSelection(dump=4), output_directory
    )


def test_masked_and_late_ranges_are_gaps_that_complete_the_tiling(tmp_path):
    masked_gaps = [Gap(40, 50, GapReason.EXCLUDED), Gap(90, 100, GapReason.PENDING)]
    fractions = []
    report = export_dump(tmp_path, masked_gaps=masked_gaps, on_progress=lambda fraction, _: fractions.append(fraction))

    assert report.files == [str(tmp_path / f"dump000004_m{index}_pending.hdf5") for index in range(2)]
    assert (report.lost_ticks, report.pending_ticks) == (3 * 20, 3 * 10)
    assert fractions == sorted(fractions) and fractions[-1] == 1
    logs = read_records(report.files)
    assert len(logs) == 3
    for records in logs.values():
        assert_tiling(records, 0, 100)
        gaps = [record for record in records if isinstance(record[2], str)]
        assert gaps == [(0, 20, "alert_late"), (40, 50, "excluded"), (90, 100, "pending")]
    with h5py.File(report.files[0]) as file:
        assert [file.attrs[name] for name in ("format_version", "start_tick", "stop_tick")] == [1, 0, 100]
        assert json.loads(file.attrs["dump"]) == {"number": 4}


@pytest.mark.parametrize("error_type", [UnavailableError, KeyboardInterrupt])
def test_interrupted_export_leaves_no_file(tmp_path, error_type):
    def fail_in_last_module(log_range):
        assert not list(tmp_path.glob("*.hdf5"))
        if log_range.slot == 2 and log_range.start_tick > 50:
            raise error_type
        return read_log(log_range)

    with pytest.raises(error_type):
        export_dump(tmp_path, fail_in_last_module)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, SystemExit])
def test_exception_of_a_signal_handler_arrives_unchanged_while_the_file_closes(tmp_path, monkeypatch, error_type):
    """HDF5 calls back into Python several times while it closes a file. Each call gets the signal once."""

    def raise_error(*_):
        raise error_type

    def call_after_signal(method, *arguments):
        if "close" in (frame.name for frame in traceback.extract_stack()) and next(call_indexes) == signal_index:
            os.kill(os.getpid(), signal.SIGUSR1)
        return method(*arguments)

    for name in ("write", "truncate"):
        method = getattr(DeferredErrorFile, name)
        monkeypatch.setattr(DeferredErrorFile, name, lambda *values, method=method: call_after_signal(method, *values))
    call_indexes, signal_index = itertools.count(), None
    export_dump(tmp_path / "uninterrupted")
    previous_handler = signal.signal(signal.SIGUSR1, raise_error)
    try:
        for signal_index in range(next(call_indexes)):
            call_indexes = itertools.count()
            with pytest.raises(error_type):
                export_dump(tmp_path / str(signal_index))
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert signal_index and {path.parent.name for path in tmp_path.glob("*/*")} == {"uninterrupted"}


def test_existing_file_is_not_overwritten(tmp_path):
    existing_path = tmp_path / "dump000004_m1.hdf5"
    existing_path.write_text("earlier export")
    with pytest.raises(CommandRefusedError, match="already exists"):
        export_dump(tmp_path)
    assert list(tmp_path.iterdir()) == [existing_path]
    assert existing_path.read_text() == "earlier export"


def test_output_directory_that_is_a_file_is_refused(tmp_path):
    (tmp_path / "output").touch()
    with pytest.raises(CommandRefusedError, match="cannot write to"):
        export_dump(tmp_path / "output")


def test_memory_does_not_grow_with_the_data(tmp_path):
    tracemalloc.start()
    try:
        report = export_dump(tmp_path, lambda *arguments: read_log(*arguments, max_size=400_000), stop_tick=1500)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
        for path in tmp_path.iterdir():
            path.unlink()
    assert report.payload_bytes > 150e6
    assert peak_bytes < 30e6


@pytest.mark.parametrize(("slice_bytes", "max_slice_bytes"), [(1, 2**20), (5000, 2**20), (5000, 1)])
def test_long_log_is_read_by_concurrent_requests_that_give_the_same_file(
    tmp_path, monkeypatch, slice_bytes, max_slice_bytes
):
    monkeypatch.setattr(export_slices, "SLICE_BYTES", slice_bytes)
    monkeypatch.setattr(export_slices, "MAX_SLICE_BYTES", max_slice_bytes)
    is_later_tick_read = threading.Event()

    def read_with_loss(log_range):
        slot, stream, start_tick, end_tick = log_range
        if 500 <= start_tick < 700:
            return [build_gap_block(slot, stream, Gap(start_tick, min(end_tick, 700), GapReason.RING_OVERRUN))]
        return read_log(log_range._replace(end_tick=min(end_tick, 500) if start_tick < 500 else end_tick))

    def read_out_of_order(log_range):
        assert log_range.end_tick % 50 == 0
        if log_range.slot == 2 and log_range.start_tick > 40:
            is_later_tick_read.set()
        if log_range.slot == 2 and log_range.start_tick == 40:
            assert is_later_tick_read.wait(30), "the log is read one page at a time"
        return read_with_loss(log_range)

    options = {"masked_gaps": [Gap(1000, 1100, GapReason.EXCLUDED)], "stop_tick": 2000}
    expected = export_dump(tmp_path / "pages", read_with_loss, **options)
    report = export_dump(tmp_path / "slices", read_out_of_order, grid_ticks=50, **options)
    assert (report.payload_bytes, report.lost_ticks) == (expected.payload_bytes, expected.lost_ticks)
    assert read_records(report.files) == read_records(expected.files)
