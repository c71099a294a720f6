import math
import time

import pytest

from runctl.model.identifiers import Address, Stream
from runctl.model.schedule import Window
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import to_ticks
from runctl.readout.trace import SAVE_RECORD, SaveRecord
from runctl.sim.bench.runner import summarize_trials
from runctl.sim.bench.saves import SaveMeter, TraceReader, compute_resume_time
from runctl.sim.frontend.clock import GeneratorClock

SPEC = ClusterSpec(
    name="test", slots=tuple(SlotSpec(slot=slot, module="m1", frontend=Address("127.0.0.1", 1)) for slot in (0, 1))
)
CLOCK = GeneratorClock(offset_ticks=to_ticks(1_800_000_000))


def to_tick(time_s):
    return CLOCK.offset_ticks + to_ticks(time_s)


DUMP = Window(stream=Stream.RAW, start_tick=to_tick(95), stop_tick=to_tick(110), accepted_tick=to_tick(100))


def build_record(time_s, end_s, slot=0, epoch=1):
    return SaveRecord(time_s, slot, Stream.RAW.code, epoch, 0, to_tick(end_s))


def measure_saves(*records):
    return list(SaveMeter(SPEC, CLOCK).measure_saves(records, [DUMP]))


def test_age_counts_from_the_later_of_acceptance_and_the_first_fragments_end():
    lookback, live = measure_saves(build_record(100.3, 100.2), build_record(101, 100.9))
    assert (lookback.unsaved_age_s, lookback.ring_headroom_s) == pytest.approx((0.3, 4.7))
    assert (live.unsaved_age_s, live.ring_headroom_s) == pytest.approx((0.78, 9.2))
    assert (lookback.is_lookback, live.is_lookback) == (True, False)


def test_repeated_acknowledgements_and_ticks_outside_the_window_do_not_count():
    saves = measure_saves(
        build_record(109.1, 109),
        build_record(109.5, 109, epoch=2),
        build_record(110.2, 110.1, epoch=2),
        build_record(119, 111, epoch=2),
    )
    assert [(save.time, save.end_tick) for save in saves] == [(109.1, to_tick(109)), (110.2, DUMP.stop_tick)]


def test_resume_time_ignores_acknowledgements_in_flight_and_the_recovered_tail():
    saves = measure_saves(
        build_record(105.02, 105, slot=1),
        build_record(105.3, 104.9, epoch=2),
        build_record(105.4, 105.3, epoch=2),
        build_record(105.6, 105.5, slot=1),
    )
    assert compute_resume_time(saves, 105.01, {0: 1}, SPEC.grid_ticks) == pytest.approx(0.39)
    assert compute_resume_time(saves, 105.01, {0: 1, 1: 1}, SPEC.grid_ticks) == pytest.approx(0.59)
    assert compute_resume_time(saves[:3], 105.01, {0: 1, 1: 1}, SPEC.grid_ticks) == math.inf


def test_trace_reader_returns_each_complete_record_once_in_time_order(tmp_path):
    first, second, third = (build_record(time.monotonic() - age_s, 100) for age_s in (0.3, 0.2, 0.1))
    (tmp_path / "a.saves").write_bytes(SAVE_RECORD.pack(*second))
    content = SAVE_RECORD.pack(*first) + SAVE_RECORD.pack(*third)
    (tmp_path / "b.saves").write_bytes(content[:-3])
    reader = TraceReader(tmp_path)
    assert reader.read_new_records() == [first, second]
    (tmp_path / "b.saves").write_bytes(content)
    assert reader.read_new_records() == [third]


@pytest.mark.parametrize(
    "defect", [{"lost_ticks": "1"}, {"healthy_moves": 1}, {"audit_ok": False}, {"is_fault_late": True}]
)
def test_one_bad_trial_fails_the_benchmark_and_sets_the_worst_metrics(defect):
    trial = {"lost_ticks": "0", "healthy_moves": 0, "audit_ok": True, "resume_s": 0.5, "min_ring_headroom_s": 9}
    summary = summarize_trials([trial, trial | defect | {"resume_s": 3, "min_ring_headroom_s": 2}, trial])
    assert summarize_trials([trial])["ok"]
    assert (summary["ok"], summary["resume_s"], summary["min_ring_headroom_s"]) == (False, 3, 2)
    assert summary["medians"] == {"resume_s": 0.5, "min_ring_headroom_s": 9}
