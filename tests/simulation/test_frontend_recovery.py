"""A dump's look-back waits in the ring of a front-end whose clock is wrong, and is read when that fault ends."""

import asyncio
from collections import defaultdict
from functools import partial
from typing import NamedTuple

import pytest

from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.model.ticks import count_ticks, floor_to_grid, intersect_ranges, merge_ranges, to_seconds, to_ticks
from runctl.protocol.frontend import PROBE_BYTES, RingData
from tests.simulation.loaded_dump import RING_DEPTH_S, Load
from tests.simulation.shared_dump import record_dump
from tests.simulation.virtual_cluster import GRID_TICKS

FAULTY_HOST = "frontend0"
FAULTY_SLOT_COUNT = 4
OFFSET_S = 30
PRETRIGGER_S = 5.0
# From the alert until the look-back's first tick leaves the ring.
HEADROOM_S = RING_DEPTH_S - PRETRIGGER_S


class ClockFaultResult(NamedTuple):
    # By slot.
    lost_s: dict
    # Slot-seconds that are recorded as lost although the front-end had sent them to a writer.
    discarded_s: float


async def advance_frontend_clock(duration_s, reply_delay_s, world):
    """For `duration_s` from the alert, one front-end is OFFSET_S ahead. Its replies take `reply_delay_s` longer."""
    read_rings, draw_delay, sent_ranges = world._rings.read_rings, world.fabric.draw_delay, defaultdict(list)
    end_tick = world.get_present_tick() + to_ticks(duration_s)

    def read_faulty_rings(reads, present_tick, connection):
        if present_tick < end_tick and connection.process.host == FAULTY_HOST:
            newest_tick = floor_to_grid(faulty_tick := present_tick + to_ticks(OFFSET_S), GRID_TICKS)
            return RingData(faulty_tick, newest_tick - to_ticks(RING_DEPTH_S), newest_tick, [[] for _ in reads])
        reply = read_rings(reads, present_tick, connection)
        for read, chunks in zip(reads, reply.results, strict=True):
            if chunks and read.max_bytes > PROBE_BYTES:
                sent_ranges[read.slot].append((chunks[0].start_tick, chunks[-1].end_tick))
        return reply

    def draw_reply_delay(source, target):
        delay_s = draw_delay(source, target)
        return delay_s + reply_delay_s if source == FAULTY_HOST else delay_s

    world._rings.read_rings = read_faulty_rings
    await asyncio.sleep(duration_s / 2)
    world.fabric.draw_delay = draw_reply_delay
    await asyncio.sleep(duration_s / 2 + 3)
    world.fabric.draw_delay = draw_delay
    while world.read_control().dumps:
        await asyncio.sleep(0.01)
    lost_s, discarded_ticks = defaultdict(float), 0
    for key, loss in world.read_table(LOSSES).items():
        slot, _ = parse_log_key(LOSSES, key)
        lost_s[slot] += to_seconds(loss.end_tick - loss.start_tick)
        lost_range = loss.start_tick, loss.end_tick
        discarded_ticks += count_ticks(intersect_ranges(merge_ranges(sent_ranges[slot]), [lost_range]))
    return ClockFaultResult(dict(lost_s), to_seconds(discarded_ticks))


def record_clock_fault(duration_s, reply_delay_s=0.0, seed=0):
    load = Load(
        offered_bytes_per_s=50e6,
        pretrigger_s=PRETRIGGER_S,
        duration_s=6,
        slot_count=4 * FAULTY_SLOT_COUNT,
        frontend_count=4,
        seed=seed,
    )
    return record_dump(load, partial(advance_frontend_clock, duration_s, reply_delay_s))


def test_clock_fault_that_ends_within_the_headroom_loses_nothing():
    record = record_clock_fault(HEADROOM_S - 0.2)
    assert 0 < record.metrics.min_ring_headroom_s < 0.2
    assert (record.metrics.lost_s, record.metrics.audit_violations) == ({}, [])


def test_clock_fault_that_outlasts_the_headroom_loses_only_the_overwritten_ticks():
    excess_s = 0.2
    record = record_clock_fault(HEADROOM_S + excess_s)
    expected_s = pytest.approx(excess_s + to_seconds(GRID_TICKS) / 2, abs=to_seconds(GRID_TICKS))
    assert record.script_result == (dict.fromkeys(range(FAULTY_SLOT_COUNT), expected_s), 0)
    assert (list(record.metrics.lost_s), record.metrics.audit_violations) == (["frontend_down"], [])


@pytest.mark.parametrize("duration_s", [HEADROOM_S - 1, HEADROOM_S - 0.3])
def test_slow_first_reply_after_a_clock_fault_loses_no_tick_that_it_contains(duration_s):
    """The ticks leave the ring while their reply is in transit. Others do before any read, and those are lost."""
    record = record_clock_fault(duration_s, reply_delay_s=1.2)
    assert record.metrics.saved_bytes > 0
    assert record.script_result.discarded_s == 0, "ticks that a writer has read are recorded as lost"
    assert record.metrics.audit_violations == []
