"""The checker accepts a minimal correct front-end, and names each deliberate violation of the protocol."""

import asyncio
from dataclasses import dataclass

import pytest
from crc32c import crc32c
from msgspec.structs import replace

from runctl.install.doctor import check_clocks
from runctl.install.frontend_check import FrontendChecker, ProtocolViolationError
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.identifiers import Address
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import floor_to_grid, to_ticks
from runctl.model.trigger_streams import assign_trigger_streams
from runctl.model.trigger_types import TriggerTypeSpec
from runctl.protocol.frontend import RingData

SPEC = ClusterSpec(name="test", slots=(SlotSpec(slot=7, module="m1", frontend=Address("127.0.0.1", 7300)),))


@dataclass
class MockFrontendConnection:
    clock_rate: float = 1.0
    ring_depth_s: float = 10.0
    fragment_ticks: int = SPEC.grid_ticks
    slots: range = range(7, 8)
    skipped_ticks: int = 0
    payload_checksum_error: int = 0
    chunk_checksum_error: int = 0
    ignores_max_bytes: bool = False
    changes_payloads: bool = False
    latency_s: float = 0.0
    max_latency_ticks: int | None = None
    read_count: int = 0

    async def call(self, request, timeout_s):
        present_tick = to_ticks(100 + self.clock_rate * asyncio.get_running_loop().time())
        newest_tick = floor_to_grid(present_tick - to_ticks(self.latency_s), SPEC.grid_ticks)
        oldest_tick = newest_tick - to_ticks(self.ring_depth_s)
        results = [self.build_chunks(read, oldest_tick) if read.slot in self.slots else None for read in request.reads]
        return RingData(present_tick, oldest_tick, newest_tick, results, self.max_latency_ticks)

    def build_chunks(self, read, oldest_tick):
        self.read_count += 1
        payload = bytes([self.read_count * self.changes_payloads])
        first_tick = max(read.start_tick, oldest_tick) + self.skipped_ticks
        fragment_count = 2 if read.max_bytes > 1 or self.ignores_max_bytes else 1
        start_ticks = [first_tick + index * self.fragment_ticks for index in range(fragment_count)]
        checksum = crc32c(payload) ^ self.payload_checksum_error
        chunk = build_data_chunk(
            [Fragment(tick, tick + self.fragment_ticks, checksum, payload) for tick in start_ticks]
        )
        return [replace(chunk, checksum=chunk.checksum ^ self.chunk_checksum_error)]


def check_frontend(**faults):
    connection = MockFrontendConnection(**faults)
    asyncio.run(FrontendChecker(connection, SPEC).check_protocol(SPEC.slots))
    return connection


@pytest.mark.parametrize("options", [{}, {"latency_s": 0.3}, {"latency_s": 0.3, "max_latency_ticks": to_ticks(0.3)}])
def test_a_correct_frontend_passes(options):
    assert check_frontend(**options).read_count == 6


@pytest.mark.parametrize(
    ("faults", "expected_message"),
    [
        ({"clock_rate": 0.5}, "must count at 62.5 MHz"),
        ({"ring_depth_s": 9}, "less than ring_depth_s=10"),
        ({"ring_depth_s": 10.001}, "not a multiple of grid_ticks"),
        ({"fragment_ticks": 2 * SPEC.grid_ticks}, "crosses a multiple of grid_ticks"),
        ({"slots": range(3)}, "slot 7, stream reduced: the front-end does not know"),
        ({"slots": range(2**32)}, "unknown slot .* is not nil"),
        ({"skipped_ticks": SPEC.grid_ticks}, "a chunk starts at tick"),
        ({"payload_checksum_error": 1}, "wrong CRC-32C"),
        ({"chunk_checksum_error": 1}, "checksum or index is wrong"),
        ({"ignores_max_bytes": True}, "max_bytes=1 returned 2 fragments"),
        ({"latency_s": 0.3, "max_latency_ticks": 1000}, "more than max_latency_ticks=1000"),
        ({"max_latency_ticks": to_ticks(2)}, "not within 0 to 1 s"),
        ({"changes_payloads": True}, "returned different fragments"),
    ],
)
def test_a_violation_is_named(faults, expected_message):
    with pytest.raises(ProtocolViolationError, match=expected_message):
        check_frontend(**faults)


@pytest.mark.parametrize(
    ("offset_bounds", "expected_result"),
    [([(0, 0.01), (-0.3, 0.3)], "ok"), ([(0, 0.01), (0.5, 0.51)], "failed"), ([(37, 37.01)], "warning")],
)
def test_clock_skew_is_judged_beyond_the_round_trip(offset_bounds, expected_result):
    assert check_clocks(offset_bounds).result == expected_result


def test_frontend_that_cannot_cut_passes_and_gets_no_trigger_request():
    spec = assign_trigger_streams(replace(SPEC, trigger_types=(TriggerTypeSpec(name="beam", before_s=0, after_s=1),)))
    checker = FrontendChecker(connection := MockFrontendConnection(), spec)
    asyncio.run(checker.check_protocol(spec.slots))
    assert (checker.can_cut, connection.read_count) == (False, 6)
