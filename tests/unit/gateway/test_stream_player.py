"""A replay counts only the losses of its files as `gap_ticks`, and its trigger windows include their first frame."""

import contextlib

import pytest

from runctl.gateway.replay import Segment, StreamPlayer
from runctl.model.decisions import Decision, decode_cut
from runctl.model.identifiers import Stream
from runctl.model.ticks import to_ticks
from runctl.protocol.frontend import Submission, SubmitDecisions
from runctl.ring.cutter import Cutter, RawSlot
from runctl.ring.layout import RingFile
from runctl.ring.reader import RingReader
from runctl.ring.writer import StreamWriter
from tests.support.frontends import GRID_TICKS, create_producer, list_records, read_ring_file

START_TICK = 1000 * GRID_TICKS
DEPTH_TICKS = to_ticks(2)


def test_ticks_before_the_first_pass_are_not_counted_as_gap_ticks(tmp_path):
    producer = create_producer(tmp_path)
    producer.seal_ticks(START_TICK - 500)
    segments = [Segment(100, memoryview(b"a")), Segment(130, None), Segment(10 * GRID_TICKS, memoryview(b""))]
    StreamPlayer(producer, iter(segments), START_TICK).publish_fragments(START_TICK + GRID_TICKS)
    assert (producer.sealed_tick, producer.ring.read_counters()["gap_ticks"]) == (START_TICK + GRID_TICKS, 30)


def record_segments(directory, frame_ticks, end_tick):
    """Return the segments of a continuous stream. A frame's payload is its tick."""
    directory.mkdir()
    writer = StreamWriter(producer := create_producer(directory), frame_ticks, START_TICK, 0, to_ticks(0.001))
    for tick in range(START_TICK, end_tick + 1, frame_ticks):
        writer.write_frames(tick, memoryview(tick.to_bytes(8, "little")), 1, tick)
    writer.close()
    records = read_ring_file(producer.ring.path, START_TICK)
    return [Segment(end - START_TICK, memoryview(payload)) for _, end, payload in records]


@pytest.mark.parametrize(
    "frame_ticks",
    [
        2048,
        GRID_TICKS * 7 // 10,
        pytest.param(
            GRID_TICKS * 4,
            marks=pytest.mark.xfail(
                reason="files do not distinguish the rest of a long frame from a self-triggered stream's silence",
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="^the cut omits the window's first frame"),
            ),
        ),
    ],
)
def test_cut_includes_a_frame_that_starts_in_an_earlier_fragment(tmp_path, frame_ticks):
    window_tick, present_tick = START_TICK + 3 * GRID_TICKS, START_TICK + 5 * GRID_TICKS
    segments = record_segments(tmp_path / "original", frame_ticks, present_tick + GRID_TICKS)
    producer = create_producer(tmp_path)
    producer.seal_ticks(START_TICK)
    StreamPlayer(producer, iter(segments), START_TICK).publish_fragments(present_tick)
    slots = {0: RawSlot(1e6, RingReader(RingFile(producer.ring.path)))}
    with contextlib.closing(Cutter(tmp_path, slots, GRID_TICKS, DEPTH_TICKS, START_TICK)) as cutter:
        decision = Decision("a", "beam", window_tick, 0, 1000, DEPTH_TICKS, "0")
        cutter.submit_decisions(SubmitDecisions([Submission(decision, False)]), present_tick, START_TICK)
        cutter.append_due_entries(present_tick)
        chunks = cutter.find_source(0, Stream.TRIGGERED, present_tick + DEPTH_TICKS // 2)(present_tick, 2**62, 2**20)
    [cut] = [decode_cut(payload) for *_, payload in list_records(chunks) if payload]
    ticks = memoryview(b"".join(part.payload for part in cut.parts)).cast("Q")
    expected_tick = window_tick - (window_tick - START_TICK) % frame_ticks
    assert expected_tick < window_tick
    assert expected_tick in ticks, "the cut omits the window's first frame"
