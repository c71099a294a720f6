"""Fuzz targets for what `runctl frontend udp` parses: datagrams, and its settings."""

import json
import struct
import tempfile
from pathlib import Path

import numpy as np

from runctl.gateway.counters import PortCounter
from runctl.gateway.parser import FrameParser
from runctl.gateway.udp import PortWriter
from runctl.model.frontend_settings import parse_frontend_settings
from runctl.model.ticks import to_ticks
from runctl.ring.writer import StreamWriter
from tests.support.frontends import GRID_TICKS, create_producer, join_payloads, read_ring_file

START_TICK = 1000 * GRID_TICKS
# source, sequence, timestamp, payload
FRAME = struct.Struct(">BBI2s")
FIELDS = {
    "source": {"offset": 0, "size": 1, "shift": 1, "bits": 3},
    "sequence": {"offset": 1, "size": 1},
    "timestamp": {"offset": 2, "size": 4},
}


def build_settings(frame_bytes, frame_ticks):
    frame_format = {"frame_bytes": frame_bytes, "frame_ticks": frame_ticks, "byte_order": "big", "fields": FIELDS}
    sources = [{"slot": slot, "header": {"source": slot}} for slot in (0, 1)]
    udp = [{"port": 1, "format": frame_format, "sources": sources}]
    return {"udp": udp, "address": "a:1", "slots": "0-1", "streams": ["raw"], "raw_bytes_per_s": 1}


SETTINGS = [build_settings(size, ticks) for size in (FRAME.size, None) for ticks in (500_000, None)]


def parse_datagrams(parser, datagrams, present_tick):
    for buffer, datagram in zip(parser.buffers, datagrams, strict=False):
        buffer[: len(datagram)] = np.frombuffer(datagram, np.uint8)
    return parser.parse_batch(np.array(list(map(len, datagrams)), np.uint32), present_tick)


def check_udp_datagrams(data):
    """After a byte that selects the format, each datagram has a size byte. Every frame is stored or counted."""
    [port] = parse_frontend_settings(SETTINGS[sum(data[:1]) % len(SETTINGS)]).udp
    datagrams, offset = [], 1
    while offset < len(data):
        datagrams.append(data[offset + 1 : (offset := offset + 1 + data[offset] % 64)])
    is_fixed = port.frame_format.frame_bytes is not None
    valid = [item for item in datagrams if (item and not len(item) % FRAME.size if is_fixed else len(item) >= 6)]
    frame_count = sum(len(item) // FRAME.size if is_fixed else 1 for item in valid)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        producers = [create_producer(Path(directory), slot=slot) for slot in (0, 1)]
        writers = [StreamWriter(item, port.frame_format.frame_ticks, START_TICK, to_ticks(0.2)) for item in producers]
        counters, parser = [0] * len(PortCounter), FrameParser(port, 2)
        port_writer = PortWriter(port, writers, counters, START_TICK)
        for index in range(0, len(datagrams), 2):
            present_tick = START_TICK + index * GRID_TICKS
            port_writer.write_batch(parse_datagrams(parser, datagrams[index : index + 2], present_tick), present_tick)
            port_writer.seal_ticks(present_tick, present_tick, 0)
        counted_frames = counters[PortCounter.UNKNOWN_FRAMES]
        for writer in writers:
            writer.close()
            counts = writer.producer.ring.read_counters()
            counted_frames += sum(count for name, count in counts.items() if name.endswith("_frames"))
            payload = join_payloads(read_ring_file(writer.producer.ring.path, 0))
            assert not is_fixed or len(payload) == FRAME.size * counts["accepted_frames"]
    assert counters[PortCounter.MALFORMED_DATAGRAMS] == len(datagrams) - len(valid)
    assert counted_frames == frame_count


def build_datagram_seeds():
    frames = [FRAME.pack(index % 2 << 1, index // 2, START_TICK + index // 2 * 500_000, b"ab") for index in range(12)]
    datagrams = [b"".join(frames[:4]), *frames[6:], frames[4], frames[4][:-3]]
    content = b"".join(bytes([len(datagram)]) + datagram for datagram in datagrams)
    return [bytes([index]) + content for index in (0, 3)]


def check_frontend_settings(data):
    """Settings are refused with a ValueError, or else a parser can be built from them."""
    try:
        settings = parse_frontend_settings(json.loads(data))
    except (ValueError, RecursionError):
        return
    for port in settings.udp:
        parse_datagrams(FrameParser(port, 1), [bytes(port.frame_format.frame_bytes or 100)], START_TICK)


def build_settings_seeds():
    return [json.dumps(settings, separators=(",", ":")).encode() for settings in SETTINGS[::3]]
