"""WIBEth frames and settings for the tests of the front-end library and the gateways."""

import asyncio
import contextlib
import os

import numpy as np

from runctl.frontend.streams import check_chunks
from runctl.model.chunks import iterate_fragments
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK
from runctl.protocol.frontend import ReadRings, RingRead
from runctl.ring import FrontendSettings
from runctl.ring.frontend import open_producer
from runctl.ring.layout import RingFile
from runctl.ring.reader import RingReader
from runctl.transport.tcp import FrontendNetwork

# Each process has an address of its own.
HOST = f"127.77.{os.getpid() // 254 % 256}.{os.getpid() % 254 + 1}"
KEY = bytes(range(32))
GRID_TICKS = 1_250_000
FRAME_BYTES, FRAME_TICKS = 7200, 2048
CRATE, WIB_SLOT = 5, 2


def view_timestamps(frames):
    return frames[:, 8:16].view("<u8")[:, 0]


def build_wibeth_frames(stream_id, first_tick, frame_count):
    """Return one row per frame. The samples are random, and depend only on the arguments."""
    frames = np.random.default_rng([stream_id, first_tick]).integers(0, 256, (frame_count, FRAME_BYTES), np.uint8)
    # version, detector, crate, slot, stream and block length
    frames[:, :8].view("<u8")[:] = 1 | 3 << 6 | CRATE << 12 | WIB_SLOT << 22 | stream_id << 26 | 899 << 52
    view_timestamps(frames)[:] = range(first_tick, first_tick + frame_count * FRAME_TICKS, FRAME_TICKS)
    return frames


def build_udp_ports(slots_by_port, **options):
    """Each slot gets the stream of its own number."""
    return [
        {
            "port": port,
            "format": "wibeth",
            "sources": [{"slot": slot, "header": {"crate": CRATE, "slot": WIB_SLOT, "stream": slot}} for slot in slots],
            **options,
        }
        for port, slots in slots_by_port.items()
    ]


def build_udp_settings(address, slots_by_port, bytes_per_s, ring_depth_s, **options):
    return {
        "address": str(address),
        "slots": [slot for slots in slots_by_port.values() for slot in slots],
        "streams": ["raw"],
        "raw_bytes_per_s": bytes_per_s,
        "ring_depth_s": ring_depth_s,
        "udp": build_udp_ports(slots_by_port, **options),
    }


def create_producer(directory, bytes_per_s=1e5, ring_depth_s=1.0, slot=0):
    settings = FrontendSettings(
        address=f"{HOST}:1", slots=slot, streams=("raw",), raw_bytes_per_s=bytes_per_s, ring_depth_s=ring_depth_s
    )
    return open_producer(settings, directory, (slot, Stream.RAW))


def list_records(chunks):
    """Verify `chunks` as a readout process does. Return the start, the end and the payload, or None for a gap."""
    assert not chunks or check_chunks(chunks, chunks[0].start_tick, MAX_TICK) == (chunks, None)
    records = []
    for chunk in chunks:
        if not chunk.gap_reason:
            records += [(start, end, bytes(payload)) for start, end, _, payload in iterate_fragments(chunk)]
        elif records and records[-1][2] is None:
            records[-1] = records[-1][0], chunk.end_tick, None
        else:
            records.append((chunk.start_tick, chunk.end_tick, None))
    assert all(payload is None or start // GRID_TICKS == (end - 1) // GRID_TICKS for start, end, payload in records)
    return records


def read_ring_file(path, start_tick, end_tick=MAX_TICK):
    """Return the records up to `end_tick` or the sealed tick."""
    reader, chunks = RingReader(RingFile(path)), []
    while part := reader.read_chunks(None, chunks[-1].end_tick if chunks else start_tick, end_tick, 2**20):
        chunks += part
    return list_records(chunks)


def fetch_records(address, slot, start_tick, end_tick, stream=Stream.RAW):
    """Wait until the front-end at `address` has served the range, and return its records."""

    async def fetch_chunks():
        chunks, tick = [], start_tick
        async with asyncio.timeout(30):
            with contextlib.closing(await FrontendNetwork([KEY]).connect(address)) as connection:
                while tick < end_tick:
                    reply = await connection.call(ReadRings([RingRead(slot, stream, tick, end_tick, 2**22)]), 10)
                    assert reply.oldest_tick <= tick
                    chunks += reply.results[0]
                    tick = chunks[-1].end_tick if chunks else tick
                    await asyncio.sleep(0.01)
        return chunks

    return list_records(asyncio.run(fetch_chunks()))


def join_payloads(records):
    return b"".join(payload for _, _, payload in records if payload)


def list_gaps(records):
    return [(start, end) for start, end, payload in records if payload is None]
