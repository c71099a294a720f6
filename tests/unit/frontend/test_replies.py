"""A checked reply never implies a loss in the future, and names the real cause of what it withholds."""

import pytest
from crc32c import crc32c
from hypothesis import given, strategies
from msgspec.structs import replace

from runctl.frontend.cluster_clock import ClusterClock
from runctl.frontend.replies import ReplyChecker, RingGeometry
from runctl.model.chunks import Fragment, build_data_chunk, build_gap_chunk
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, Stream
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.protocol.base import Done
from runctl.protocol.clock import ClusterTime
from runctl.protocol.frontend import RingData, RingRead

SLOT = SlotSpec(slot=7, module="m1", frontend=Address("frontend", 1), streams=(Stream.RAW,))
GEOMETRY = RingGeometry(to_ticks(10), to_ticks(0.02))
NOW = 100_000


def build_data(*bounds_s, checksum_error=0):
    ticks = list(map(to_ticks, bounds_s))
    checksum = crc32c(b"abc") ^ checksum_error
    return build_data_chunk([Fragment(*ticks[index : index + 2], checksum, b"abc") for index in range(len(ticks) - 1)])


def build_gap(start_s, end_s, reason=GapReason.FRONTEND_DOWN):
    return build_gap_chunk(Gap(to_ticks(start_s), to_ticks(end_s), reason))


def create_checker():
    """The true detector time equals the monotonic time."""
    clock = ClusterClock()
    clock.add_reference(ClusterTime(to_ticks(NOW), to_ticks(NOW), 100, True), NOW, NOW)
    return ReplyChecker(SLOT.frontend, clock)


def check_read(checker, start_s, chunks, now=NOW, error_s=0, **fields):
    present_tick = to_ticks(now + error_s)
    reply = replace(RingData(present_tick, present_tick - GEOMETRY.depth_ticks, present_tick, [chunks]), **fields)
    return checker.check_reply([RingRead(7, Stream.RAW, to_ticks(start_s), MAX_TICK, 2**20)], reply, GEOMETRY, now, now)


@given(strategies.lists(strategies.integers(-20, 20) | strategies.just(86400), min_size=1), strategies.integers(1, 30))
def test_no_clock_error_yields_a_loss_in_the_future(errors_s, backlog_s):
    checker, start_s = create_checker(), NOW - backlog_s
    for now, error_s in enumerate(errors_s, NOW):
        gap = build_gap(max(start_s, now + error_s - 10), now + error_s)
        data = check_read(checker, start_s, [gap], now, error_s)
        assert max([data.oldest_tick, *(chunk.end_tick for chunk in data.results[0])]) <= to_ticks(now)


@pytest.mark.parametrize("error_s", [0, 5, -0.5])
def test_fragments_and_short_gaps_that_continue_a_stream_pass_whatever_the_clock_says(error_s):
    chunks = [build_data(NOW - 1, NOW - 0.995), build_gap(NOW - 0.995, NOW - 0.99), build_data(NOW - 0.99, NOW - 0.98)]
    checker = create_checker()
    assert check_read(checker, NOW - 1, chunks, error_s=error_s).results == [chunks]
    assert checker.get_slot_fault(SLOT, NOW) is None


def test_ring_that_starts_late_is_believed_only_when_waiting_cannot_help():
    checker = create_checker()
    data = check_read(checker, NOW - 9, [build_data(NOW - 7, NOW)], error_s=3)
    assert (data.oldest_tick, data.results) == (to_ticks(NOW - 10), [[]])
    data = check_read(checker, NOW - 9, chunks := [build_data(NOW - 4, NOW)], now=NOW + 3, error_s=3)
    assert (data.oldest_tick, data.results) == (to_ticks(NOW - 4), [chunks])


@pytest.mark.parametrize(
    ("chunk", "expected_fault"),
    [
        (build_data(NOW - 0.5, NOW), "invalid_reply"),
        (build_data(NOW - 1, NOW + 1), "invalid_reply"),
        (build_data(NOW - 1, NOW + 86400, NOW), "invalid_reply"),
        (replace(build_data(NOW - 1, NOW), fragment_count=2), "invalid_reply"),
        (build_gap(NOW - 1, NOW + 86400), "invalid_reply"),
        (build_gap(NOW - 1, NOW, GapReason.NOT_REQUESTED), "invalid_reply"),
        (replace(build_data(NOW - 1, NOW), checksum=1), "chunk_checksum"),
        (build_data(NOW - 1, NOW, checksum_error=1), "payload_checksum"),
    ],
)
def test_faulty_chunk_is_named_and_only_a_wrong_payload_checksum_is_kept(chunk, expected_fault):
    checker, chunks = create_checker(), [build_data(NOW - 2, NOW - 1), chunk]
    expected_chunks = chunks if expected_fault == "payload_checksum" else chunks[:1]
    assert check_read(checker, NOW - 2, chunks).results == [expected_chunks]
    assert checker.get_slot_fault(SLOT, NOW) == expected_fault
    check_read(checker, NOW, [build_data(NOW, NOW + 1)], now=NOW + 6)
    assert checker.get_slot_fault(SLOT, NOW + 6) is None


@pytest.mark.parametrize(
    "reply",
    [Done(), RingData(5, 0, 5, [[]]), RingData(5, 5, 0, []), RingData(5, 0, 10**9, []), RingData(2**63, 0, 5, [])],
)
def test_invalid_reply_is_withheld(reply):
    checker = create_checker()
    assert checker.check_reply([], reply, GEOMETRY, NOW, NOW) is None
    assert checker.get_slot_fault(SLOT, NOW) is FrontendFault.INVALID_REPLY


@pytest.mark.parametrize(("bound_s", "expected_fault"), [(None, None), (0.5, None), (0.1, "latency")])
def test_latency_is_judged_against_the_stated_bound(bound_s, expected_fault):
    checker = create_checker()
    check_read(checker, NOW, [], newest_tick=to_ticks(NOW - 0.5), max_latency_ticks=bound_s and to_ticks(bound_s))
    assert checker.get_slot_fault(SLOT, NOW) == expected_fault


def test_stream_is_probed_unless_it_is_being_read():
    checker = create_checker()
    check_read(checker, NOW, [])
    for start_s, expected_count in [(NOW, 0), (NOW + 60, 1)]:
        reads = [RingRead(7, Stream.RAW, to_ticks(start_s), MAX_TICK, 2**20)]
        assert len(checker.plan_probes([SLOT], reads, GEOMETRY, NOW)) == expected_count


def test_rings_that_stop_under_a_running_clock_are_a_fault():
    checker = create_checker()
    for now, expected_fault in [(NOW, None), (NOW + 1, None), (NOW + 1.1, "clock_stopped")]:
        check_read(checker, NOW, [], now, newest_tick=to_ticks(NOW))
        assert checker.get_slot_fault(SLOT, now) == expected_fault


def test_duration_of_a_previous_clock_error_does_not_confirm_a_smaller_one():
    checker = create_checker()
    check_read(checker, NOW - 9, [], error_s=86400)
    for now, expected_oldest_s in [(NOW + 3, NOW - 7), (NOW + 5, NOW - 3)]:
        assert check_read(checker, NOW - 9, [], now, error_s=2).oldest_tick == to_ticks(expected_oldest_s)
