import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.log.reader import LogReader, UnreadableRangeError
from runctl.model.chunks import build_gap_chunk
from runctl.model.extents import Extent, StorageReplica
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream
from runctl.protocol.queries import LogLayout, LogLayoutList
from runctl.protocol.storage import LogData
from runctl.transport.errors import UnreachableError
from tests.support.archive import build_chunk

CHUNK = build_chunk(0, 50)
INTACT_REPLY = LogData([CHUNK])
FAILED_REPLIES = {
    "timeout": UnreachableError("no reply"),
    "empty": LogData([]),
    "gap chunk": LogData([build_gap_chunk(Gap(0, 50, GapReason.RING_OVERRUN))]),
    "bad checksum": LogData([replace(CHUNK, checksum=CHUNK.checksum ^ 1)]),
    "hole": LogData([build_chunk(0, 10), build_chunk(20, 30)]),
    "past the extent's end": LogData([build_chunk(0, 150)]),
}


class ScriptedReplicas:
    def __init__(self, **replies):
        self.replies = replies
        self.requests = []
        self.reader = LogReader(self)

    async def connect(self, node, timeout_s):
        async def call(request, timeout_s):
            self.requests.append((node, request))
            if isinstance(self.replies[node], Exception):
                raise self.replies[node]
            return self.replies[node]

        return SimpleNamespace(call=call)

    def read_chunks(self, start_tick=0, losses=(), epoch=1, **fields):
        extent = Extent(0, 100, epoch, tuple(StorageReplica(node, 1, node) for node in self.replies))
        layout = LogLayout(slot=0, stream=Stream.RAW, trimmed_tick=0, saved_tick=100, extents=[extent], losses=losses)
        layout = replace(layout, **fields)
        layouts = LogLayoutList([layout], {node: node for node in self.replies}, [])
        return asyncio.run(self.reader.read_chunks(layouts, layout, start_tick, 200, 2**20))


@pytest.mark.parametrize("failure", FAILED_REPLIES)
def test_other_replica_is_read_after_a_failure(failure):
    assert ScriptedReplicas(a=FAILED_REPLIES[failure], b=INTACT_REPLY).read_chunks() == [CHUNK]


@pytest.mark.parametrize("failure", FAILED_REPLIES)
def test_failure_of_every_replica_is_an_error_and_never_a_gap(failure):
    with pytest.raises(UnreadableRangeError, match=r"slot=0 stream=raw tick=0 \(a: .*; b: "):
        ScriptedReplicas(a=FAILED_REPLIES[failure], b=FAILED_REPLIES[failure]).read_chunks()


def test_unreachable_replica_is_tried_last_afterwards():
    replicas = ScriptedReplicas(a=FAILED_REPLIES["timeout"], b=INTACT_REPLY)
    replicas.read_chunks()
    replicas.read_chunks()
    assert [node for node, _ in replicas.requests] == ["a", "b", "b"]


def test_range_declared_lost_is_read_as_its_gap_record():
    replicas = ScriptedReplicas(a=INTACT_REPLY)
    loss = Gap(50, 80, GapReason.STORAGE_LOST)
    assert replicas.read_chunks(0, [loss]) == [CHUNK]
    assert replicas.read_chunks(50, [loss]) == [build_gap_chunk(loss)]
    assert [request.end_tick for _, request in replicas.requests] == [50]


def test_chunks_have_the_epoch_of_their_extent():
    assert ScriptedReplicas(a=INTACT_REPLY).read_chunks(epoch=7) == [replace(CHUNK, epoch=7)]


def test_unlisted_ticks_are_not_requested_only_where_the_log_is_decided():
    replicas, loss = ScriptedReplicas(a=INTACT_REPLY), Gap(120, 130, GapReason.RING_OVERRUN)
    fields = {"losses": [loss], "pending": [(140, 150)], "saved_tick": 160, "trimmed_tick": 105}
    skipped = [Gap(*ticks, GapReason.NOT_REQUESTED) for ticks in ((105, 120), (130, 140), (150, 160))]
    for gap in [loss, *skipped]:
        assert replicas.read_chunks(gap.start_tick, **fields) == [build_gap_chunk(gap)]
    for tick, state in ((100, "trimmed"), (145, "pending"), (160, "pending")):
        with pytest.raises(UnreadableRangeError, match=f"tick={tick} is {state}"):
            replicas.read_chunks(tick, **fields)
