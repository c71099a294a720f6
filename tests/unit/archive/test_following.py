"""Followers behind a pending range, through a real API server."""

import contextlib
import itertools

import pytest

from runctl.api.schemas.replicas import FollowRequest
from runctl.client import data
from runctl.model.extents import Extent, StorageReplica
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.model.ticks import MAX_TICK
from runctl.protocol.queries import GetLogLayouts, LogLayout, LogLayoutList
from runctl.protocol.storage import LogData, ReadLog
from tests.support.api_server import CONTROLLER_ADDRESS, ApiHarness
from tests.support.archive import build_chunk
from tests.support.memory_store import MemoryStore

PENDING = Gap(5, 10, GapReason.PENDING)


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with contextlib.closing(ApiHarness(tmp_path_factory.mktemp("api"), MemoryStore())) as harness:
        harness.router.add(GetLogLayouts, lambda *_: next(harness.layouts))
        harness.router.add(ReadLog, lambda _, request: LogData([build_chunk(request.start_tick, request.end_tick)]))
        yield harness


def build_layouts(epochs, pending=()):
    """`epochs` maps the start tick of each saved fragment to its epoch."""
    extents = [Extent(tick, tick + 5, epoch, (StorageReplica("node", 1, "r1"),)) for tick, epoch in epochs.items()]
    layout = LogLayout(
        slot=0,
        stream=Stream.REDUCED,
        trimmed_tick=0,
        saved_tick=extents[-1].end_tick,
        extents=extents,
        losses=[],
        pending=list(pending),
    )
    return LogLayoutList([layout], {"node": CONTROLLER_ADDRESS}, [])


def follow_past_hole(harness, **options):
    """Return the first two records. Tick 5 is the saved tick at the start, and then pending for three queries."""
    harness.layouts = itertools.chain(
        [build_layouts({0: 1})],
        3 * [build_layouts({0: 1, 10: 2}, [(5, 10)])],
        itertools.repeat(build_layouts({0: 1, 5: 1, 10: 2})),
    )
    records = itertools.islice(harness.client.follow_slot(0, **options), 2)
    return [record if isinstance(record, Gap) else record.start_tick for record in records]


def test_live_follower_waits_for_a_range_that_is_briefly_pending(harness):
    assert follow_past_hole(harness) == [5, 10]


def test_only_a_live_follower_skips_a_pending_range_by_default(harness, monkeypatch):
    monkeypatch.setattr(data, "_LIVE_PENDING_TIMEOUT_S", 0)
    assert follow_past_hole(harness) == [PENDING, 10]
    assert follow_past_hole(harness, start_tick=0) == [0, 5]
    assert follow_past_hole(harness, start_tick=0, pending_timeout_s=0) == [0, PENDING]


def test_followed_epochs_never_decrease(harness):
    harness.layouts = itertools.repeat(build_layouts({0: 2}))
    follower = harness.client.follow_slot(0, start_tick=0)
    assert next(follower).epoch == 2
    harness.layouts = itertools.repeat(build_layouts({0: 1, 5: 1}))
    assert next(follower)[:3] == (5, 10, 2)


def test_batch_skips_a_pending_range_and_returns_it_once_it_is_saved(harness):
    def read_start_ticks(unread):
        blocks = harness.client.read_unread_ranges(FollowRequest(unread={0: unread, 1: unread}, wait_s=5))
        return [block.start_tick for block in blocks]

    harness.layouts = itertools.repeat(build_layouts({0: 1, 10: 2}, [(5, 10)]))
    assert read_start_ticks([(0, MAX_TICK)]) == [0, 10]
    harness.layouts = itertools.repeat(build_layouts({0: 1, 5: 1, 10: 2}))
    assert read_start_ticks([(5, 10), (15, MAX_TICK)]) == [5]
