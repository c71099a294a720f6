"""The cut on real ring files. The test is the clock, and times are seconds since the front-end's start."""

import errno
import os
import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from runctl.model.decisions import Decision, RefusedTriggers, decode_cut, decode_decision
from runctl.model.gaps import Gap
from runctl.model.identifiers import Stream
from runctl.model.ticks import floor_to_grid, merge_ranges, to_ticks
from runctl.protocol.frontend import Submission, SubmitDecisions
from runctl.ring import cutter
from runctl.ring.cutter import STORE_DIRECTORY, Cutter, RawSlot
from runctl.ring.entry_store import SEGMENT_SUFFIX
from runctl.ring.layout import RingFile
from runctl.ring.reader import RingReader
from runctl.ring.writer import StreamWriter
from tests.support.frontends import GRID_TICKS, create_producer, list_records

START_TICK = 10_000 * GRID_TICKS
DEPTH_S, BYTES_PER_S = 2.0, 1e6
# It does not divide the grid, so some frames cross it.
FRAME_TICKS = 30_001
FRAGMENT_TICKS = to_ticks(0.001)


def to_tick(time_s):
    return START_TICK + to_ticks(time_s)


def build_decision(name, time_s, before_s=0.001, after_s=0.002, slots="0,5"):
    return Decision(name, "beam", to_tick(time_s), to_ticks(before_s), to_ticks(after_s), to_ticks(DEPTH_S), slots)


def list_frame_ticks(cuts):
    payload = b"".join(part.payload for cut in cuts for part in cut.parts if not isinstance(part, Gap))
    return list(memoryview(payload).cast("Q"))


def list_window_frames(decision):
    ticks = range(START_TICK, decision.end_tick, FRAME_TICKS)
    return [tick for tick in ticks if tick + FRAME_TICKS > decision.start_tick]


class Frontend:
    """Slot 0 has a frame every FRAME_TICKS, whose payload is its tick."""

    def __init__(self, directory):
        self.directory, self.present_tick, self.frame_tick = directory, START_TICK, START_TICK
        producer = create_producer(directory, BYTES_PER_S, DEPTH_S)
        self.writer = StreamWriter(producer, FRAME_TICKS, START_TICK, GRID_TICKS, FRAGMENT_TICKS)
        self.slots = {0: RawSlot(BYTES_PER_S, RingReader(RingFile(producer.ring.path)))}
        self.cutter = None
        self.restart()

    def restart(self):
        if self.cutter:
            self.cutter.close()
        self.cutter = Cutter(self.directory, self.slots, GRID_TICKS, to_ticks(DEPTH_S), self.present_tick)

    def close(self):
        self.cutter.close()
        self.writer.close()

    def advance_time(self, time_s, has_frames=True, is_producer_running=True):
        self.present_tick = max(self.present_tick, to_tick(time_s))
        while is_producer_running and self.frame_tick < self.present_tick:
            if has_frames:
                frame = memoryview(self.frame_tick.to_bytes(8, "little"))
                self.writer.write_frames(self.frame_tick, frame, 1, self.present_tick)
            self.frame_tick += FRAME_TICKS
        if is_producer_running:
            self.writer.seal_due_ticks(self.present_tick)
        self.cutter.append_due_entries(self.present_tick)

    def send_request(self, **fields):
        oldest_tick = floor_to_grid(self.present_tick, GRID_TICKS) - to_ticks(DEPTH_S)
        return self.cutter.submit_decisions(SubmitDecisions(**fields), self.present_tick, oldest_tick)

    def submit_decision(self, decision, is_recorded=True):
        return self.send_request(submissions=[Submission(decision, is_recorded)]).results[0].status

    def read_records(self, stream, start_s=0.0, max_bytes=2**20):
        read_chunks, chunks = self.cutter.find_source(0, stream, self.present_tick), []
        while part := read_chunks(chunks[-1].end_tick if chunks else to_tick(start_s), 2**62, max_bytes):
            chunks += part
        return list_records(chunks)

    def read_cuts(self, start_s=0.0):
        return [decode_cut(payload) for *_, payload in self.read_records(Stream.TRIGGERED, start_s) if payload]

    def read_decisions(self):
        return [decode_decision(payload) for *_, payload in self.read_records(Stream.DECISIONS) if payload]


@pytest.fixture
def frontend(tmp_path):
    frontend = Frontend(tmp_path)
    frontend.advance_time(0.5)
    yield frontend
    frontend.close()


operations = st.one_of(
    st.tuples(st.just("submit"), st.integers(0, 5), st.booleans()),
    st.tuples(st.just("wait"), st.integers(0, 40), st.none()),
    st.tuples(st.sampled_from(["restart", "read"]), st.none(), st.none()),
)


@settings(max_examples=150, deadline=None)
@given(
    windows=st.lists(st.tuples(st.integers(100, 700), st.integers(0, 90), st.integers(1, 90)), min_size=6, max_size=6),
    script=st.lists(operations, max_size=25),
    cut_bytes=st.sampled_from([1, 200, 2**21]),
)
def test_repeats_and_restarts_give_one_entry_and_one_copy_of_each_frame(windows, script, cut_bytes):
    decisions = [build_decision(str(index), *(ms / 1000 for ms in window)) for index, window in enumerate(windows)]
    with tempfile.TemporaryDirectory() as directory, pytest.MonkeyPatch.context() as patch:
        patch.setattr(cutter, "CUT_BYTES", cut_bytes)
        frontend, time_s, submitted, recorded, earlier_reads = Frontend(Path(directory)), 0.3, set(), set(), []
        frontend.advance_time(time_s)
        for operation, number, is_recorded in script:
            if operation == "submit":
                expected_status = "duplicate" if decisions[number] in submitted else "held"
                assert frontend.submit_decision(decisions[number], is_recorded) == expected_status
                submitted.add(decisions[number])
                recorded.update([decisions[number]] * is_recorded)
            elif operation == "wait":
                frontend.advance_time(time_s := time_s + number / 1000)
            elif operation == "restart":
                frontend.restart()
            else:
                earlier_reads.append(frontend.read_records(Stream.TRIGGERED, max_bytes=1))
        frontend.advance_time(1.4)
        while frontend.cutter.append_due_entries(frontend.present_tick):
            pass
        frontend.advance_time(1.5)
        records, cuts = frontend.read_records(Stream.TRIGGERED), frontend.read_cuts()
        assert all(records[: len(earlier)] == earlier for earlier in earlier_reads)
        assert sorted(frontend.read_decisions(), key=str) == sorted(recorded, key=str)
        assert {cut.decision for cut in cuts} == submitted
        for decision in submitted:
            own_cuts = [cut for cut in cuts if cut.decision == decision]
            ticks, expected_ticks = list_frame_ticks(own_cuts), list_window_frames(decision)
            assert ticks == list(range(ticks[0], ticks[-1] + 1, FRAME_TICKS))
            assert expected_ticks[0] - FRAGMENT_TICKS - FRAME_TICKS <= ticks[0] <= expected_ticks[0]
            assert expected_ticks[-1] <= ticks[-1] <= expected_ticks[-1] + FRAGMENT_TICKS
            [(start_tick, end_tick)] = merge_ranges((cut.start_tick, cut.end_tick) for cut in own_cuts)
            assert start_tick <= decision.start_tick and decision.end_tick <= end_tick
        frontend.close()


def test_window_that_starts_on_the_grid_has_the_frame_that_crosses_it(frontend):
    decision = build_decision("a", 0.2, before_s=0)
    frontend.submit_decision(decision)
    frontend.advance_time(0.5)
    frontend.advance_time(0.6)
    first_tick = list_window_frames(decision)[0]
    assert first_tick < decision.start_tick and first_tick in list_frame_ticks(frontend.read_cuts())


def test_repeat_with_another_tick_returns_the_first_decision_also_after_a_restart(frontend):
    first, repeat = build_decision("a", 0.2), build_decision("a", 0.4)
    assert frontend.send_request(lookup_ids=["a"], submissions=[Submission(first, True)]).found_decisions == [None]
    frontend.restart()
    reply = frontend.send_request(lookup_ids=["a", "b"], submissions=[Submission(repeat, True)])
    assert (reply.results[0].status, reply.results[0].held_decision) == ("duplicate", first)
    assert (reply.found_decisions, reply.recorded_counts) == ([first, None], {"beam": 1})
    frontend.advance_time(0.2 + DEPTH_S)
    assert frontend.submit_decision(first) == "expired"


@pytest.mark.parametrize(
    ("decision", "expected_status"),
    [
        (build_decision("a", 1.2, before_s=0.3), "expired"),
        (build_decision("a", 1.1), "expired"),
        (build_decision("a", 4.1), "early"),
    ],
)
def test_refused_decision_leaves_no_entry(frontend, decision, expected_status):
    frontend.advance_time(3.0)
    assert frontend.submit_decision(decision) == expected_status
    frontend.advance_time(4.2)
    assert frontend.read_cuts(1.0) == []
    assert frontend.send_request(lookup_ids=["a"]).found_decisions == [None]


def test_store_is_bounded_and_frees_its_memory(frontend, monkeypatch):
    monkeypatch.setattr(cutter, "MIN_CAPACITY_BYTES", 0)
    statuses = [frontend.submit_decision(build_decision(str(index), 0.6, 0.1, 0.35)) for index in range(6)]
    assert statuses == ["held"] * 4 + ["full"] * 2
    frontend.advance_time(1.0)
    frontend.advance_time(6.0)
    assert not list((frontend.directory / STORE_DIRECTORY).glob(f"*{SEGMENT_SUFFIX}"))
    assert frontend.submit_decision(build_decision("later", 6.0, 0.1, 0.35)) == "held"


def test_refusal_is_recorded_while_the_store_is_over_its_capacity(frontend, monkeypatch):
    frontend.submit_decision(decision := build_decision("a", 0.2))
    monkeypatch.setattr(cutter, "MIN_CAPACITY_BYTES", 0)
    frontend.slots[0] = frontend.slots[0]._replace(bytes_per_s=0.0)
    frontend.advance_time(0.5)
    frontend.send_request(refusals=[refusal := RefusedTriggers("r", "beam", "busy", frontend.present_tick, 3, 1)])
    frontend.advance_time(0.7)
    assert frontend.read_decisions() == [decision, refusal]


def test_submission_cuts_nothing_and_a_step_is_bounded(frontend):
    for index in range(2 * cutter.STEP_CUT_COUNT):
        frontend.submit_decision(build_decision(str(index), 0.2))
    assert frontend.cutter.append_due_entries(frontend.present_tick)
    frontend.present_tick = to_tick(0.6)
    assert len(frontend.read_cuts()) == pytest.approx(cutter.STEP_CUT_COUNT, abs=1)


def test_missing_frames_are_gaps_of_the_cut(frontend):
    gap_start_tick = frontend.frame_tick
    frontend.advance_time(0.51, has_frames=False)
    gap_end_tick = frontend.frame_tick
    frontend.submit_decision(build_decision("a", 0.505, 0.01, 0.01))
    frontend.advance_time(0.6)
    frontend.advance_time(0.7)
    [cut] = frontend.read_cuts()
    assert [part for part in cut.parts if isinstance(part, Gap)] == [Gap(gap_start_tick, gap_end_tick, "frontend_down")]


def test_window_of_a_stopped_producer_is_cut_before_its_deadline(frontend):
    frontend.submit_decision(decision := build_decision("a", 0.5, 0.05, 0.05))
    frontend.advance_time(2.2, is_producer_running=False)
    assert frontend.read_cuts() == []
    for time_s in (2.3, 2.4):
        frontend.advance_time(time_s, is_producer_running=False)
    data_cut, gap_cut = frontend.read_cuts()
    assert list_frame_ticks([data_cut])
    assert gap_cut.parts == [Gap(data_cut.end_tick, decision.end_tick, "frontend_down")]


def test_nothing_is_appended_after_the_deadline(frontend):
    frontend.submit_decision(build_decision("a", 0.6))
    frontend.advance_time(0.6 + DEPTH_S)
    frontend.advance_time(3.0)
    assert (frontend.read_cuts(), frontend.read_decisions()) == ([], [])


def test_full_file_system_refuses_a_decision_and_delays_a_cut(frontend, monkeypatch):
    def write_part(descriptor, buffers, offset):
        os.pwrite(descriptor, buffers[0], offset)
        raise OSError(errno.ENOSPC, "no space")

    frontend.submit_decision(first := build_decision("a", 0.5))
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwritev", write_part)
        assert frontend.submit_decision(build_decision("b", 0.5)) == "full"
        frontend.advance_time(0.6)
    frontend.restart()
    frontend.advance_time(0.7)
    frontend.advance_time(0.8)
    assert [cut.decision for cut in frontend.read_cuts()] == frontend.read_decisions() == [first]


def test_partial_record_of_a_killed_process_is_cut_again(frontend):
    frontend.submit_decision(decision := build_decision("a", 0.2))
    frontend.advance_time(0.5)
    [path] = (frontend.directory / STORE_DIRECTORY).glob(f"*{SEGMENT_SUFFIX}")
    os.truncate(path, path.stat().st_size - 1)
    frontend.restart()
    frontend.advance_time(0.6)
    frontend.advance_time(0.7)
    assert [cut.decision for cut in frontend.read_cuts()] == [decision]


def test_streams_are_a_gap_before_the_first_start_and_empty_while_the_process_is_down(frontend):
    refusal = RefusedTriggers("r", "beam", "rate_limited", frontend.present_tick, 3, 1)
    frontend.send_request(refusals=[refusal])
    frontend.present_tick = to_tick(1.5)
    frontend.restart()
    records = frontend.read_records(Stream.DECISIONS, -0.1)
    assert [record for record in records if record[2] is None] == [(to_tick(-0.1), START_TICK, None)]
    assert records[-1][1] == to_tick(1.5)
    assert frontend.read_decisions() == [refusal]
    assert frontend.cutter.find_source(5, Stream.TRIGGERED, frontend.present_tick) is None
