"""Each frame is stored once, in the fragment with its first tick, or is counted. Missing frames are exact gaps."""

import tempfile
from itertools import pairwise
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from runctl.model.ticks import merge_ranges
from runctl.ring.writer import MAX_LEAD_TICKS, REORDER_BYTES, StreamWriter
from tests.support.frontends import GRID_TICKS, create_producer, join_payloads, list_gaps, read_ring_file

START_TICK = 1000 * GRID_TICKS
LATENCY_TICKS = 5 * GRID_TICKS


class Stream:
    def __init__(self, directory, frame_ticks, present_tick=START_TICK, bytes_per_s=1e5):
        self.producer, self.present_tick = create_producer(directory, bytes_per_s), present_tick
        self.writer = StreamWriter(self.producer, frame_ticks, present_tick, LATENCY_TICKS)

    def write_frames(self, tick, *payloads):
        return self.writer.write_frames(tick, memoryview(b"".join(payloads)), len(payloads), self.present_tick)

    def seal_ticks(self, end_tick):
        self.present_tick = end_tick + LATENCY_TICKS
        self.writer.seal_due_ticks(self.present_tick)

    def read_records(self):
        return read_ring_file(self.producer.ring.path, START_TICK)

    def count_frames(self):
        counters = self.producer.ring.read_counters()
        return {name.removesuffix("_frames"): count for name, count in counters.items() if count and "frames" in name}


def build_payload(index, size=8):
    return index.to_bytes(8, "little").ljust(size, b"x")


arrivals = st.lists(
    st.one_of(st.tuples(st.integers(0, 40), st.integers(1, 6)), st.integers(0, 12)), min_size=1, max_size=60
)


@settings(max_examples=300, deadline=None)
@given(
    arrivals=arrivals,
    frame_ticks=st.sampled_from([2048, GRID_TICKS // 4, 400_001]) | st.integers(1, 600_000),
    phase_ticks=st.integers(0, GRID_TICKS),
    frame_bytes=st.sampled_from([8, 3000]),
)
def test_any_order_of_continuous_frames_gives_exact_fragments_gaps_and_counts(
    arrivals, frame_ticks, phase_ticks, frame_bytes
):
    """An arrival is a first index and a frame count, or else the number of grid intervals that become due."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        stream, sealed_tick = Stream(Path(directory), frame_ticks), START_TICK
        stream.seal_ticks(START_TICK)
        timely_indexes, sent_count, earlier_records = set(), 0, []
        for arrival in arrivals:
            if isinstance(arrival, int):
                stream.seal_ticks(sealed_tick := max(sealed_tick, START_TICK + arrival * GRID_TICKS))
                earlier_records = [record for record in stream.read_records() if record[2] is not None]
                continue
            indexes = range(arrival[0], sum(arrival))
            ticks = [START_TICK + phase_ticks + index * frame_ticks for index in indexes]
            stream.write_frames(ticks[0], *(build_payload(index, frame_bytes) for index in indexes))
            timely_indexes.update(index for index, tick in zip(indexes, ticks, strict=True) if tick >= sealed_tick)
            sent_count += len(indexes)
        stream.seal_ticks(end_tick := START_TICK + 30 * GRID_TICKS)
        records, counts = stream.read_records(), stream.count_frames()

    ticks = {index: START_TICK + phase_ticks + index * frame_ticks for index in sorted(timely_indexes)}
    assert (records[0][0], records[-1][1]) == (START_TICK, end_tick)
    assert set(earlier_records) <= set(records)
    fragments = [record for record in records if record[2] is not None]
    for start, end, payload in fragments:
        assert payload == b"".join(build_payload(index, frame_bytes) for index in ticks if start <= ticks[index] < end)
    covered_ranges = merge_ranges((tick, tick + frame_ticks) for tick in ticks.values())
    assert merge_ranges(fragment[:2] for fragment in fragments) == covered_ranges
    assert counts.get("accepted", 0) == len(ticks) and sum(counts.values()) == sent_count


@settings(max_examples=200, deadline=None)
@given(
    frames=st.lists(st.tuples(st.integers(0, 30), st.sampled_from([b"a", b"bb", b"ccc"])), max_size=30),
    loss=st.tuples(st.integers(0, 30), st.integers(0, 30)),
)
def test_self_triggered_frames_are_all_kept_and_only_marked_silence_is_a_gap(frames, loss):
    frames = [(START_TICK + step * GRID_TICKS // 10, payload) for step, payload in frames]
    loss_start, loss_end = (START_TICK + step * GRID_TICKS // 10 for step in sorted(loss))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        stream = Stream(Path(directory), None)
        assert all(stream.write_frames(tick, payload) for tick, payload in frames)
        stream.writer.mark_loss(loss_start, loss_end)
        stream.seal_ticks(START_TICK + 5 * GRID_TICKS)
        records, counts = stream.read_records(), stream.count_frames()

    unique_frames = sorted(set(frames))
    for start, end, payload in records:
        assert (payload or b"") == b"".join(data for tick, data in unique_frames if start <= tick < end)
    frame_ranges = [(tick, tick + 1) for tick, _ in unique_frames if loss_start <= tick < loss_end]
    assert merge_ranges(list_gaps(records) + frame_ranges) == merge_ranges([(loss_start, loss_end)])
    assert (counts.get("accepted", 0), sum(counts.values())) == (len(unique_frames), len(frames))


def test_each_refusal_has_its_own_counter(tmp_path):
    stream = Stream(tmp_path, 1000)
    assert stream.write_frames(START_TICK, b"a", b"b")
    stream.seal_ticks(START_TICK + GRID_TICKS)
    assert not stream.write_frames(START_TICK + 1000, b"b", b"c", b"d")
    assert not stream.write_frames(-5, b"e")
    assert stream.producer.ring.read_refused_lead() == -5 - stream.present_tick
    assert not stream.write_frames(stream.present_tick + MAX_LEAD_TICKS, b"f", b"g")
    assert not stream.write_frames(stream.present_tick, bytes(stream.producer.max_payload_bytes + 1))
    stream.writer.close()
    assert stream.count_frames() == {"accepted": 3, "duplicate": 1, "late": 3, "early": 1, "oversized": 1}
    assert join_payloads(stream.read_records()) == b"abf"


def test_a_self_triggered_frame_for_ticks_that_were_served_as_quiet_is_only_counted(tmp_path):
    stream = Stream(tmp_path, None)
    stream.seal_ticks(START_TICK + GRID_TICKS)
    stream.writer.mark_loss(START_TICK, START_TICK + 10)
    assert not stream.write_frames(START_TICK + 5, b"a")
    assert stream.read_records() == [(START_TICK, START_TICK + GRID_TICKS, b"")]
    assert stream.count_frames() == {"late": 1}


def test_sustained_packet_loss_keeps_every_frame_and_lists_every_gap(tmp_path):
    stream, frame_ticks = Stream(tmp_path, GRID_TICKS // 10, bytes_per_s=1e6), GRID_TICKS // 10
    stream.seal_ticks(START_TICK)
    initial_gap_ticks = stream.producer.ring.read_counters()["gap_ticks"]
    # For 3 s every second frame is missing, and then all for 0.4 s.
    indexes = [*range(0, 1500, 2), 1700]
    for index in indexes:
        stream.seal_ticks(START_TICK + index * frame_ticks - LATENCY_TICKS)
        stream.write_frames(START_TICK + index * frame_ticks, build_payload(index))
    stream.writer.close()
    records, counters = stream.read_records(), stream.producer.ring.read_counters()

    assert join_payloads(records) == b"".join(map(build_payload, indexes))
    holes = [(START_TICK + (a + 1) * frame_ticks, START_TICK + b * frame_ticks) for a, b in pairwise(indexes)]
    assert list_gaps(records) == [record[:2] for record in records if not record[2]] == holes
    assert counters["gap_ticks"] - initial_gap_ticks == sum(end - start for start, end in holes)


def test_every_missing_tick_is_reported_to_the_cluster_under_sustained_packet_loss(tmp_path):
    stream = Stream(tmp_path, 1000)
    stream.seal_ticks(START_TICK)
    for index in range(0, 1001, 2):
        stream.write_frames(START_TICK + index * 1000, b"x")
    stream.writer.close()
    lost_ticks = sum(end - start for start, end in list_gaps(stream.read_records()))
    assert lost_ticks == 500 * 1000, "the cluster is not told of every missing tick"


def test_a_wrong_timestamp_within_the_lead_costs_no_other_frame(tmp_path):
    stream = Stream(tmp_path, 1000)
    stream.seal_ticks(START_TICK)
    stream.write_frames(START_TICK + 50_500, b"?")
    assert all(stream.write_frames(START_TICK + 1000 * index, build_payload(index)) for index in range(100))
    stream.writer.close()
    assert stream.read_records() == [(START_TICK, START_TICK + 100_000, b"".join(map(build_payload, range(100))))]
    assert stream.count_frames() == {"accepted": 100, "duplicate": 1}


def test_the_wait_for_a_missing_frame_is_bounded_in_bytes(tmp_path):
    stream = Stream(tmp_path, 1000, bytes_per_s=1e7)
    stream.seal_ticks(START_TICK)
    for index in range(1, REORDER_BYTES // 2**16 + 2):
        stream.write_frames(START_TICK + 1000 * index, bytes(2**16))
    assert not stream.write_frames(START_TICK, bytes(2**16))
    assert list_gaps(stream.read_records()) == [(START_TICK, START_TICK + 1000)]


@pytest.mark.parametrize("frame_ticks", [GRID_TICKS // 2, None])
def test_a_restart_keeps_what_was_readable_and_makes_a_gap_of_the_rest(tmp_path, frame_ticks):
    stream = Stream(tmp_path, frame_ticks)
    for index in range(3):
        stream.write_frames(START_TICK + index * GRID_TICKS // 2, build_payload(index))
    stream.seal_ticks(START_TICK + GRID_TICKS)
    records = stream.read_records()
    # As after SIGKILL, the third frame is never published.
    stream.producer.close()

    stream = Stream(tmp_path, frame_ticks, restart_tick := START_TICK + 8 * GRID_TICKS)
    assert not stream.write_frames(START_TICK, b"other")
    stream.write_frames(restart_tick, b"new")
    stream.seal_ticks(restart_tick + GRID_TICKS)
    assert join_payloads(records) == build_payload(0) + build_payload(1)
    assert stream.read_records()[: len(records) + 1] == [*records, (START_TICK + GRID_TICKS, restart_tick, None)]
    assert stream.read_records()[len(records) + 1][2] == b"new"
