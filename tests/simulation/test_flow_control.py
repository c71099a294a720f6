"""A writer with a backlog, on a link of limited bandwidth."""

import asyncio

import pytest

from runctl.log.replication import Replicator
from runctl.log.writer import QueuedChunk, SegmentWriter, WriterState
from runctl.model.chunks import Chunk
from runctl.model.identifiers import Address, Stream
from runctl.model.segments import Segment, SegmentId
from runctl.model.spec import ClusterSpec
from runctl.model.timing import derive_timing
from runctl.protocol.leases import StorageMap, StorageNode
from runctl.protocol.storage import AppendReply, AppendResult, Priority
from tests.simulation.virtual_loop import VirtualLoop

PAYLOAD = bytes(2**20)


class SharedLink:
    """The peer pool and all its connections: messages are sent one at a time, and answered `latency_s` later."""

    def __init__(self, bytes_per_s, latency_s):
        self.bytes_per_s, self.latency_s = bytes_per_s, latency_s
        self.idle_time = 0.0

    def get_connection(self, address):
        return self

    def call(self, request, timeout_s):
        loop = asyncio.get_running_loop()
        size = sum(len(chunk.data) for entry in request.entries for chunk in entry.chunks)
        self.idle_time = max(self.idle_time, loop.time()) + size / self.bytes_per_s
        future, reply = loop.create_future(), AppendReply([AppendResult.SYNCED] * len(request.entries))
        loop.call_at(self.idle_time + self.latency_s, future.set_result, reply)
        return future


class DiscardingObserver:
    def handle_sync(self, writer):
        writer.pop_durable_chunks()


async def measure_drain_rate(link, slot_count, chunk_count):
    nodes = [StorageNode(name, Address(name, 7405), name, None, boot_id=1) for name in "abc"]
    replicator = Replicator(link, lambda: derive_timing(ClusterSpec(name="test")))
    replicator.set_storage_map(StorageMap(nodes, replica_count=2))
    replicas = replicator.selector.selection
    chunks = [QueuedChunk(Chunk(tick, tick + 1, 1, None, 1, 0, PAYLOAD), Priority.DUMP) for tick in range(chunk_count)]
    for slot in range(slot_count):
        writer = SegmentWriter(Segment(SegmentId(slot, Stream.RAW, 1, 0), replicas, 0), chunks)
        writer.state = WriterState.LISTED
        replicator.writers[writer] = DiscardingObserver()
    loop = asyncio.get_running_loop()
    start_time = loop.time()
    replicator.schedule_flush()
    while any(writer.queue for writer in replicator.writers):
        await asyncio.sleep(0.01)
        assert replicator.selector.are_working(replicas), "the writer's own backlog made it suspect a healthy node"
        assert loop.time() - start_time < 60
    return slot_count * chunk_count * len(PAYLOAD) / (loop.time() - start_time)


@pytest.mark.parametrize(
    ("bytes_per_s", "latency_s", "slot_count", "chunk_count"),
    [(200e6, 0.005, 4, 64), (40e6, 0.005, 4, 64), (4e9, 0.02, 1, 4096)],
    ids=["saturated link", "window longer than the base timeout", "high bandwidth-delay product"],
)
def test_backlog_drains_at_link_rate_without_replica_change(bytes_per_s, latency_s, slot_count, chunk_count):
    drain = measure_drain_rate(SharedLink(bytes_per_s, latency_s), slot_count, chunk_count)
    assert VirtualLoop().run_until_complete(drain) > 0.9 * bytes_per_s / 2
