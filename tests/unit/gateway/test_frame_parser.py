"""The vectorized parser agrees with reading each declared field by hand, and sequence numbers show missing frames."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from runctl.gateway.counters import PortCounter
from runctl.gateway.parser import FrameParser, FrameRun, ParsedBatch
from runctl.gateway.udp import PortWriter
from runctl.model.frame_formats import FrameFormat, HeaderField
from runctl.model.frontend_settings import UdpPort, UdpSource, parse_frontend_settings
from runctl.model.ticks import to_ticks
from runctl.ring.writer import StreamWriter
from tests.fuzz.gateway_targets import parse_datagrams
from tests.support.frontends import (
    FRAME_TICKS,
    GRID_TICKS,
    build_udp_settings,
    build_wibeth_frames,
    create_producer,
    join_payloads,
    list_gaps,
    read_ring_file,
)

PRESENT_TICK = 9 * 10**10 * GRID_TICKS


@st.composite
def draw_field(draw, offset, min_bits):
    size = draw(st.sampled_from([size for size in (1, 2, 4, 8) if 8 * size >= min_bits]))
    bits = draw(st.integers(min_bits, 8 * size))
    return HeaderField(
        offset=offset + draw(st.integers(0, 3)), size=size, shift=draw(st.integers(0, 8 * size - bits)), bits=bits
    )


def set_field(frame, field, value, byte_order):
    word = slice(field.offset, field.offset + field.size)
    other_bits = int.from_bytes(frame[word], byte_order) & ~(field.modulus - 1 << field.shift)
    frame[word] = (other_bits | value % field.modulus << field.shift).to_bytes(field.size, byte_order)


@settings(max_examples=200, deadline=None)
@given(
    fields=st.fixed_dictionaries({"a": draw_field(0, 2), "timestamp": draw_field(11, 32), "b": draw_field(22, 1)}),
    byte_order=st.sampled_from(["little", "big"]),
    frame_ticks=st.sampled_from([None, 7]),
    is_fixed=st.booleans(),
    tick_offset=st.sampled_from([0, -12345, 10**15]),
    datagrams=st.lists(
        st.lists(
            st.tuples(st.integers(0, 2), st.integers(0, 1), st.integers(-3, 6), st.binary(min_size=33, max_size=33)),
            max_size=4,
        )
        | st.binary(max_size=10),
        max_size=6,
    ),
)
def test_declared_fields_select_the_source_and_the_tick(
    fields, byte_order, frame_ticks, is_fixed, tick_offset, datagrams
):
    headers = [{"a": 0, "b": 0}, {"a": 0, "b": 1}, {"a": 1}]
    port = UdpPort(
        port=1,
        format=FrameFormat(
            frame_bytes=33 if is_fixed else None, frame_ticks=frame_ticks, byte_order=byte_order, fields=fields
        ),
        sources=tuple(UdpSource(slot=slot, header=header) for slot, header in enumerate(headers)),
        tick_offset=tick_offset,
    )
    contents, expected_frames, unknown_count = [], [], 0
    for datagram in datagrams:
        frames = []
        for a, b, step, noise in () if isinstance(datagram, bytes) else datagram[: None if is_fixed else 1]:
            frames.append(frame := bytearray(noise if is_fixed else noise + bytes(step + 3)))
            for name, value in {"a": a, "b": b, "timestamp": PRESENT_TICK + 7 * step - tick_offset}.items():
                set_field(frame, fields[name], value, byte_order)
            unknown_count += a == 2
            expected_frames += [(2 if a else b, PRESENT_TICK + 7 * step, bytes(frame))] if a < 2 else []
        contents.append(datagram if isinstance(datagram, bytes) else b"".join(frames))

    batch = parse_datagrams(FrameParser(port, 6), contents, PRESENT_TICK)

    parsed_frames = [
        (source_index, tick + 7 * index, bytes(data[len(data) // count * index :][: len(data) // count]))
        for source_index, tick, data, count, _ in batch.runs
        for index in range(count)
    ]
    assert parsed_frames == sorted(expected_frames, key=lambda frame: frame[0])
    assert (batch.unknown_count, batch.malformed_count) == (unknown_count, sum(len(item) < 33 for item in contents))
    assert frame_ticks or len(batch.runs) == len(parsed_frames)


def test_interleaved_wibeth_streams_become_one_run_each():
    [port] = parse_frontend_settings(build_udp_settings("a:1", {1: [0, 65]}, 1, 1)).udp
    # Each stream's first frame would continue the previous stream.
    ticks = [PRESENT_TICK + 11 + 3 * FRAME_TICKS * index for index in range(3)]
    streams = [build_wibeth_frames(stream_id, tick, 3) for stream_id, tick in zip((0, 65, 1), ticks, strict=True)]
    datagrams = [frames[index].tobytes() for index in range(3) for frames in streams]
    batch = parse_datagrams(FrameParser(port), datagrams, PRESENT_TICK + 3 * FRAME_TICKS)
    assert batch == ([(index, ticks[index], streams[index].tobytes(), 3, 0) for index in (0, 1)], 0, 3)


@pytest.mark.parametrize(
    ("arrivals", "drop_count", "expected_gaps", "missing_count"),
    [
        ([(4094, 10), (4095, 20), (0, 30)], 0, [(0, 10)], 0),
        ([(4094, 10), (0, 30), (4095, 20), (4095, 20), (1, 25)], 0, [(0, 10)], 0),
        ([(4094, 10), (1, 40), (0, 30), (2, 50)], 0, [(0, 10), (11, 30), (31, 40)], 1),
        ([(9, 10), (0, 40), (1, 50)], 0, [(0, 10), (11, 40)], 4086),
        ([(1, 10), (2, 20)], 3, [(0, 10), (11, 20), (21, 100)], 0),
    ],
    ids=["wrap", "reordered", "missing", "restarted sender", "kernel drops"],
)
def test_silence_is_a_gap_where_a_self_triggered_source_lost_frames(
    tmp_path, arrivals, drop_count, expected_gaps, missing_count
):
    port = UdpPort(port=1, format="daphne_eth", sources=(UdpSource(slot=0),))
    writer = StreamWriter(producer := create_producer(tmp_path), None, PRESENT_TICK, to_ticks(port.latency_s))
    port_writer = PortWriter(port, [writer], counters := [0] * len(PortCounter), PRESENT_TICK)
    runs = [FrameRun(0, PRESENT_TICK + tick, memoryview(bytes([tick])), 1, sequence) for sequence, tick in arrivals]
    port_writer.write_batch(ParsedBatch(runs, 0, 0), PRESENT_TICK + 100)
    port_writer.seal_ticks(PRESENT_TICK + 100, PRESENT_TICK + 100, drop_count)
    port_writer.seal_ticks(PRESENT_TICK + to_ticks(0.3), PRESENT_TICK + to_ticks(0.3), 0)
    records = read_ring_file(producer.ring.path, PRESENT_TICK)
    assert join_payloads(records) == bytes(sorted({tick for _, tick in arrivals}))
    assert [(start - PRESENT_TICK, end - PRESENT_TICK) for start, end in list_gaps(records)] == expected_gaps
    assert (counters[PortCounter.MISSING_FRAMES], counters[PortCounter.KERNEL_DROPS]) == (missing_count, drop_count)


@pytest.mark.parametrize(("first_frame_s", "expected_gap_s"), [(0.05, 0.05), (0.19, 0.19), (5, 0)])
def test_gap_of_a_restart_extends_to_a_first_frame_within_the_latency(tmp_path, first_frame_s, expected_gap_s):
    """Frame 2 is sent just after the restart and is lost. The new process has no earlier sequence number."""
    port = UdpPort(port=1, format="daphne_eth", sources=(UdpSource(slot=0),))
    restart_tick = PRESENT_TICK + to_ticks(1)
    for start_tick, sequence, delay_s in ((PRESENT_TICK, 1, 0), (restart_tick, 3, first_frame_s)):
        writer = StreamWriter(producer := create_producer(tmp_path), None, start_tick, to_ticks(port.latency_s))
        port_writer = PortWriter(port, [writer], [0] * len(PortCounter), start_tick)
        tick = start_tick + to_ticks(delay_s)
        port_writer.seal_ticks(tick, tick, 0)
        port_writer.write_batch(ParsedBatch([FrameRun(0, tick, memoryview(b"x"), 1, sequence)], 0, 0), tick)
        port_writer.seal_ticks(tick + to_ticks(0.3), tick + to_ticks(0.3), 0)
        producer.close()
    records = read_ring_file(producer.ring.path, restart_tick - GRID_TICKS)
    assert [end_tick for _, end_tick in list_gaps(records)] == [restart_tick + to_ticks(expected_gap_s)]


@pytest.mark.xfail(
    reason="the silence was served as quiet before the next sequence number showed the loss",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the gap omits the start of the outage"),
)
def test_whole_outage_of_a_self_triggered_source_is_a_gap(tmp_path):
    port = UdpPort(port=1, format="daphne_eth", sources=(UdpSource(slot=0),))
    writer = StreamWriter(producer := create_producer(tmp_path), None, PRESENT_TICK, to_ticks(port.latency_s))
    port_writer = PortWriter(port, [writer], [0] * len(PortCounter), PRESENT_TICK)
    return_tick = PRESENT_TICK + to_ticks(1)
    for sequence, tick in ((1, PRESENT_TICK), (100, return_tick)):
        port_writer.seal_ticks(tick, tick, 0)
        port_writer.write_batch(ParsedBatch([FrameRun(0, tick, memoryview(b"x"), 1, sequence)], 0, 0), tick)
    port_writer.seal_ticks(return_tick + to_ticks(1), return_tick + to_ticks(1), 0)
    gaps = list_gaps(read_ring_file(producer.ring.path, PRESENT_TICK))
    assert gaps[-1][1] == return_tick
    assert gaps[0][0] == PRESENT_TICK + 1, "the gap omits the start of the outage"
