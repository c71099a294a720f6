import lzma
import struct
import time
from itertools import pairwise

import msgspec
import pytest
from crc32c import crc32c

from runctl.model.chunks import is_chunk_intact, iterate_fragments
from runctl.model.gaps import GapReason
from runctl.model.identifiers import Address, Stream
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.protocol.frontend import RingRead
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.generator import StreamGenerator
from runctl.sim.frontend.ledger import Seek, SessionWriter, read_ledgers
from runctl.sim.frontend.noise import NOISE_PAGE_BYTES, generate_noise
from runctl.sim.frontend.server import Rings
from runctl.sim.frontend.settings import (
    Burst,
    StreamTraffic,
    TrafficError,
    TrafficSettings,
    build_frontend_plans,
    index_traffic,
    parse_traffic_settings,
    prepare_frontends,
    read_plan,
)
from runctl.transport.buffers import get_memory_file
from runctl.transport.codec import encode_value
from runctl.transport.frames import MAX_FRAME_BYTES

ADDRESS = Address("127.0.0.1", 7300)
SPEC = ClusterSpec(
    name="test",
    slots=(
        SlotSpec(slot=0, module="m1", frontend=ADDRESS, reduced_bytes_per_s=15_000, raw_bytes_per_s=20e6),
        SlotSpec(slot=1, module="m1", frontend=ADDRESS, streams=(Stream.REDUCED,), reduced_bytes_per_s=1000),
    ),
)
GRID_TICKS = SPEC.grid_ticks
BOOT_TICK = to_ticks(1_800_000_000)


def compute_tick(elapsed_s):
    return BOOT_TICK + to_ticks(elapsed_s)


def create_generator(bytes_per_s, seed=1, **options):
    return StreamGenerator(
        StreamTraffic(slot=7, stream=Stream.RAW, seed=seed, grid_ticks=GRID_TICKS, bytes_per_s=bytes_per_s, **options)
    )


def generate_fragments(generator, duration_s):
    chunks = generator.build_chunks(BOOT_TICK, compute_tick(duration_s), 2**40)
    assert all(map(is_chunk_intact, chunks))
    return [fragment for chunk in chunks for fragment in iterate_fragments(chunk)]


@pytest.fixture
def rings(tmp_path):
    directory = prepare_frontends(SPEC, TrafficSettings(), tmp_path)[ADDRESS]
    return Rings(read_plan(directory), SessionWriter(directory, BOOT_TICK))


def read_reduced(rings, start_s, present_s):
    read = RingRead(0, Stream.REDUCED, compute_tick(start_s), MAX_TICK, 2**20)
    return rings.read_rings([read], compute_tick(present_s) + 17)


@pytest.mark.parametrize("bytes_per_s", [0, 800, 150_000, 200e6])
def test_fragments_tile_time_within_grid_cells_and_carry_the_prefix(bytes_per_s):
    fragments = generate_fragments(create_generator(bytes_per_s), 0.4)
    assert (fragments[0].start_tick, fragments[-1].end_tick) == (BOOT_TICK, compute_tick(0.4))
    assert all(first.end_tick == second.start_tick for first, second in pairwise(fragments))
    for start_tick, end_tick, checksum, payload in fragments:
        assert start_tick // GRID_TICKS == (end_tick - 1) // GRID_TICKS
        assert checksum == crc32c(payload)
        assert len(payload) <= 2**20
        assert not payload or struct.unpack_from("<IIQ", payload) == (7, 1, start_tick)


@pytest.mark.parametrize("burst", [None, Burst(factor=4, duration_s=0.5, interval_s=5)])
@pytest.mark.parametrize("bytes_per_s", [800, 15_000, 150_000])
def test_mean_rate_matches_the_declared_rate(bytes_per_s, burst):
    fragments = generate_fragments(create_generator(bytes_per_s, burst=burst), 600)
    assert sum(len(fragment.payload) for fragment in fragments) / 600 == pytest.approx(bytes_per_s, rel=0.1)


def test_burst_multiplies_the_rate_for_its_duration():
    generator = create_generator(300_000, burst=Burst(factor=10, duration_s=0.5, interval_s=5))
    sizes = [len(fragment.payload) for fragment in generate_fragments(generator, 100)]
    assert sum(size > 10_000 for size in sizes) / len(sizes) == pytest.approx(0.1, abs=0.01)


def test_quiet_stream_sends_empty_fragments():
    sizes = [len(fragment.payload) for fragment in generate_fragments(create_generator(5000), 10)]
    assert len(sizes) == 500 > sizes.count(0) > 400


def test_payloads_are_incompressible_and_depend_on_the_seed():
    first, repeated, other = (generate_fragments(create_generator(500_000, seed), 2) for seed in (1, 1, 2))
    assert first == repeated != other
    content = b"".join(fragment.payload for fragment in first)
    assert len(lzma.compress(content)) > 0.99 * len(content)


def test_reads_limited_to_one_fragment_return_the_same_fragments():
    generator = create_generator(1e6, max_fragment_bytes=4096)
    fragments, position = [], BOOT_TICK
    while position < compute_tick(0.2):
        [chunk] = generator.build_chunks(position, MAX_TICK, 1)
        [fragment] = iterate_fragments(chunk)
        fragments.append(fragment)
        position = chunk.end_tick
    assert fragments == generate_fragments(generator, 0.2)


def test_ring_overwrites_data_after_its_depth(rings):
    reply = read_reduced(rings, start_s=1, present_s=25)
    [[chunk]] = reply.results
    assert (reply.oldest_tick, reply.newest_tick) == (compute_tick(15), compute_tick(25))
    assert (chunk.start_tick, chunk.end_tick) == (reply.oldest_tick, reply.newest_tick)


def test_ticks_before_the_boot_are_frontend_down(rings):
    [[gap, data]] = read_reduced(rings, start_s=-3, present_s=2).results
    assert (gap.start_tick, gap.end_tick, gap.gap_reason) == (compute_tick(-3), BOOT_TICK, GapReason.FRONTEND_DOWN)
    assert (data.start_tick, data.end_tick, data.gap_reason) == (BOOT_TICK, compute_tick(2), None)


def test_unknown_streams_and_future_ticks_are_distinguished(rings):
    reads = [RingRead(slot, Stream.RAW, compute_tick(9), MAX_TICK, 1000) for slot in (0, 1, 2)]
    assert rings.read_rings(reads, compute_tick(1)).results == [[], None, None]


def test_reply_fits_in_a_frame(rings):
    reply = rings.read_rings([RingRead(0, Stream.RAW, 0, MAX_TICK, 2**40)] * 3, compute_tick(20))
    assert 0 < sum(len(chunk.data) for chunks in reply.results for chunk in chunks) < MAX_FRAME_BYTES


def test_ledger_records_production_and_seeks(rings, tmp_path):
    for start_s, present_s in [(1, 2), (2, 3), (3, 30)]:
        read_reduced(rings, start_s, present_s)
    rings.read_rings([], compute_tick(40))
    [ledger] = read_ledgers(tmp_path)
    [session] = ledger.sessions
    assert (session.start_tick, session.produced_tick) == (BOOT_TICK, compute_tick(40))
    assert session.seeks == [Seek(0, 0, compute_tick(1), BOOT_TICK), Seek(0, 0, compute_tick(20), compute_tick(20))]


def test_wall_clock_step_does_not_change_the_shared_clock(tmp_path, monkeypatch):
    clock = open_clock(tmp_path)
    assert abs(clock.get_present_tick() - to_ticks(time.time())) < to_ticks(10)
    stepped_time_ns = time.time_ns() + 3600 * 10**9
    monkeypatch.setattr(time, "time_ns", lambda: stepped_time_ns)
    assert open_clock(tmp_path) == clock


def test_traffic_classes_override_the_declared_rates():
    classes = [{"name": "typical", "reduced_bytes_per_s": 5}, {"name": "busy", "slots": 1, "reduced_bytes_per_s": 50}]
    traffic = index_traffic(build_frontend_plans(SPEC, parse_traffic_settings({"traffic_classes": classes})))
    assert [traffic[slot, Stream.REDUCED].bytes_per_s for slot in (0, 1)] == [5, 50]


@pytest.mark.parametrize(
    ("section", "expected_message"),
    [
        ({"sede": 1}, "unknown field `sede`"),
        ({"traffic_classes": [{"name": "a", "raw_bytes_per_s": -1}]}, r"traffic_classes\[0\].raw_bytes_per_s"),
        ({"traffic_classes": [{"name": "a", "slots": "x"}]}, "invalid slot list"),
        ({"traffic_classes": [{"name": "a"}, {"name": "b"}]}, "only one traffic class"),
        ({"traffic_classes": [{"name": "a", "slots": "0-1"}, {"name": "b", "slots": "1"}]}, "slot 1 is in"),
    ],
)
def test_invalid_section_is_refused(section, expected_message):
    with pytest.raises(TrafficError, match=expected_message):
        build_frontend_plans(SPEC, parse_traffic_settings(section))


def test_slots_can_be_added_but_recorded_traffic_cannot_change(tmp_path):
    prepare_frontends(msgspec.structs.replace(SPEC, slots=SPEC.slots[:1]), TrafficSettings(seed=1), tmp_path)
    directory = prepare_frontends(SPEC, TrafficSettings(seed=1), tmp_path)[ADDRESS]
    with pytest.raises(TrafficError, match="traffic of slot 0 differs"):
        prepare_frontends(SPEC, TrafficSettings(seed=2), tmp_path)
    assert [traffic.seed for traffic in read_plan(directory).streams] == [1, 1, 1]


@pytest.mark.parametrize("bytes_per_s", [5e6, 100e6])
def test_noise_that_is_generated_on_demand_gives_the_same_chunks(bytes_per_s):
    traffic = StreamTraffic(seed=1, slot=0, stream=Stream.RAW, bytes_per_s=bytes_per_s, grid_ticks=GRID_TICKS)
    chunks = StreamGenerator(traffic, generate_noise).build_chunks(0, 20 * GRID_TICKS, 2**30)
    assert all(map(is_chunk_intact, chunks))
    assert chunks == StreamGenerator(traffic).build_chunks(0, 20 * GRID_TICKS, 2**30)


def test_large_payloads_are_sent_from_a_memory_file():
    chunks = create_generator(1.7e9).build_chunks(BOOT_TICK, MAX_TICK, 16 * 2**20)
    _, buffers = encode_value(chunks)
    file_bytes = sum(len(buffer) for buffer in buffers if get_memory_file(buffer))
    assert file_bytes > 0.99 * sum(len(chunk.data) for chunk in chunks)
    assert b"".join(buffers) == b"".join(chunk.data.view for chunk in chunks)


@pytest.mark.parametrize("bytes_per_s", [20e6, 1.7e9])
def test_large_payloads_repeat_no_bytes_within_64_mib(bytes_per_s):
    """A compressor finds a repetition only in its window, and that of `xz -9` has this size."""
    chunks = create_generator(bytes_per_s).build_chunks(BOOT_TICK, MAX_TICK, 64 * 2**20)
    payloads = [fragment.payload for chunk in chunks for fragment in iterate_fragments(chunk)]
    # The noise is the end of a payload, and is cut at multiples of its page size.
    pages = [
        bytes(payload[end_offset - 16 : end_offset])
        for payload in payloads
        for end_offset in range(len(payload), 32, -NOISE_PAGE_BYTES)
    ]
    assert len(set(pages)) == len(pages) > 16_000
    assert len(lzma.compress(payloads[0])) > len(payloads[0])
