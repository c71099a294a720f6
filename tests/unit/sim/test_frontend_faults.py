"""Each front-end fault changes the replies in the way that its name claims."""

import pytest
from crc32c import crc32c

from runctl.model.chunks import is_chunk_intact, iterate_fragments
from runctl.model.identifiers import Address, Stream
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.protocol.frontend import RingData, RingRead
from runctl.sim.faults import build_fault
from runctl.sim.frontend.faults import build_fault_period, build_faulty_reply
from runctl.sim.frontend.ledger import SessionWriter
from runctl.sim.frontend.server import Rings
from runctl.sim.frontend.settings import FrontendPlan, StreamTraffic

GRID_TICKS = to_ticks(0.02)
FAULT_TICK = to_ticks(1_800_000_000)


@pytest.fixture
def read_with_fault(tmp_path):
    traffic = {
        "stream": Stream.RAW,
        "seed": 1,
        "grid_ticks": GRID_TICKS,
        "bytes_per_s": 4e6,
        "max_fragment_bytes": 4096,
    }
    streams = tuple(StreamTraffic(slot=slot, **traffic) for slot in (0, 1))
    plan = FrontendPlan(
        address=Address("host", 1), grid_ticks=GRID_TICKS, ring_depth_ticks=to_ticks(10), streams=streams
    )
    rings = Rings(plan, SessionWriter(tmp_path, 0))

    def read_rings(kind, elapsed_s, **options):
        period = build_fault_period(build_fault(kind, ["all"], options), FAULT_TICK)
        reads = [RingRead(slot, Stream.RAW, FAULT_TICK - GRID_TICKS, MAX_TICK, 2**19) for slot in (0, 1)]
        return build_faulty_reply(rings.read_rings, reads, [period], FAULT_TICK + to_ticks(elapsed_s))

    return read_rings


@pytest.mark.parametrize(
    ("options", "expected_s"),
    [({}, 3602), ({"offset_s": -30}, -28), ({"rate": 0}, 0), ({"rate": 1.5}, 3), ({"duration_s": 1}, 2)],
)
def test_clock_jumps_drifts_or_stops(read_with_fault, options, expected_s):
    reply = read_with_fault("frontend-clock", 2, **options)
    assert reply.present_tick == reply.newest_tick == FAULT_TICK + to_ticks(expected_s)


def test_short_link_outage_is_a_gap_shorter_than_the_grid_in_its_slots_only(read_with_fault):
    unaffected, (before, gap, after) = read_with_fault("frontend-link-down", 1, slots=[1], duration_s=0.003).results
    assert [chunk.gap_reason for chunk in (*unaffected, before, gap, after)] == [None, None, "frontend_down", None]
    assert (before.end_tick, gap.end_tick) == (FAULT_TICK, after.start_tick)
    assert to_ticks(0.003) <= gap.end_tick - gap.start_tick < GRID_TICKS


@pytest.mark.parametrize(
    ("corruption", "expected"), [("payload-checksum", (True, False)), ("chunk-checksum", (False, True))]
)
def test_corruption_changes_one_kind_of_checksum(read_with_fault, corruption, expected):
    (chunk,), _ = read_with_fault("frontend-corrupt", 1, corruption=corruption).results
    are_payloads_intact = all(crc32c(fragment.payload) == fragment.crc32c for fragment in iterate_fragments(chunk))
    assert (is_chunk_intact(chunk), are_payloads_intact) == expected


def test_reply_has_another_type(read_with_fault):
    assert not isinstance(read_with_fault("frontend-corrupt", 1, corruption="reply-type"), RingData)
