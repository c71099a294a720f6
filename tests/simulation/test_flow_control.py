"""A writer with a backlog, on a link of limited bandwidth."""

import asyncio
import copy
from types import SimpleNamespace

import pytest

from runctl.log.batches import queue_parts
from runctl.log.decisions import DecisionRecord
from runctl.log.replication import BatchRouter
from runctl.log.storage_client import StorageClient
from runctl.log.writer import LogWriter
from runctl.model.chunks import Chunk
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Address, Stream
from runctl.model.leases import Lease, WriterRole
from runctl.protocol.storage import AppendReply, AppendResult, Priority
from tests.simulation.virtual_loop import VirtualLoop

PAYLOAD = bytes(2**20)


class SharedLink:
    """The network and all its connections: messages are sent one at a time, and answered `latency_s` later."""

    def __init__(self, bytes_per_s, latency_s):
        self.bytes_per_s, self.latency_s = bytes_per_s, latency_s
        self.idle_time, self.is_closed, self.send_delay_s, self.unsent_bytes = 0.0, False, 0, 0

    async def connect(self, address, router):
        connection = copy.copy(self)
        connection.call = self.call
        return connection

    async def wait_closed(self):
        await asyncio.Event().wait()

    def close(self):
        self.is_closed = True

    def call(self, request, timeout_s):
        loop = asyncio.get_running_loop()
        size = sum(len(chunk.data) for entry in request.entries for chunk in entry.chunks)
        self.idle_time = max(self.idle_time, loop.time()) + size / self.bytes_per_s
        future, reply = loop.create_future(), AppendReply([AppendResult.SYNCED] * len(request.entries), 1, Priority.RUN)
        loop.call_at(self.idle_time + self.latency_s, future.set_result, reply)
        return future


class RouterDriver:
    """A router for the `writers`, on the storage nodes a, b and c."""

    def __init__(self, network, writers):
        self._loop, self._outbox, self._timer = asyncio.get_running_loop(), [], None
        self.router, self.copysets = BatchRouter(self._outbox, DecisionRecord()), set()
        self._client = StorageClient(network, self._handle_event)
        self.set_writers(writers)

    def set_writers(self, writers):
        self.router.set_writers(writers, {name: Address(name, 7405) for name in "abc"}, {}, self._loop.time())
        self.run_due_work()

    def queue_chunk(self, writer, tick):
        queue_parts(writer.build_parts([Chunk(tick, tick + 1, 1, None, 1, 0, PAYLOAD)], Priority.DUMP), 0.0)
        self.router.request_flush()

    def run_due_work(self):
        self.router.run_due_work(self._loop.time())
        while self._outbox:
            self._client.perform_action(self._outbox.pop(0))
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_at(self.router.deadline, self.run_due_work)

    def _handle_event(self, event):
        outcome = self.router.handle_event(event, self._loop.time())
        assert not outcome.stale_parts
        self.copysets.update(tuple(sorted(batch.synced_replicas.values())) for batch in outcome.saved_batches)
        self.run_due_work()


async def measure_drain_rate(link, slot_count, chunk_count):
    lease = Lease(1, WriterRole.OWNER, None, tuple(StorageReplica(name, 1, name) for name in "abc"), 2)
    writers = [LogWriter(slot, Stream.RAW, lease) for slot in range(slot_count)]
    driver = RouterDriver(link, writers)
    await asyncio.sleep(1)
    for writer in writers:
        for tick in range(chunk_count):
            driver.queue_chunk(writer, tick)
    loop = asyncio.get_running_loop()
    start_time = loop.time()
    driver.run_due_work()
    while any(writer.queue for writer in writers):
        await asyncio.sleep(0.01)
        assert driver.copysets <= {lease.nodeset[:2]}, "the writer's own backlog made it suspect a healthy node"
        assert loop.time() - start_time < 60
    driver.set_writers([])
    await asyncio.sleep(0)
    return slot_count * chunk_count * len(PAYLOAD) / (loop.time() - start_time)


@pytest.mark.parametrize(
    ("bytes_per_s", "latency_s", "slot_count", "chunk_count"),
    [(200e6, 0.005, 4, 64), (40e6, 0.005, 4, 64), (4e9, 0.02, 1, 4096)],
    ids=["saturated link", "window longer than the base timeout", "high bandwidth-delay product"],
)
def test_backlog_drains_at_link_rate_without_replica_change(bytes_per_s, latency_s, slot_count, chunk_count):
    drain = measure_drain_rate(SharedLink(bytes_per_s, latency_s), slot_count, chunk_count)
    assert VirtualLoop().run_until_complete(drain) > 0.9 * bytes_per_s / 2


class DelayedNode(SharedLink):
    """It answers probes at once if it is busy, and never otherwise."""

    def __init__(self, latency_s, is_busy):
        super().__init__(1e9, latency_s)
        self.is_busy, self.append_count = is_busy, 0

    def call(self, request, timeout_s):
        self.append_count += bool(request.entries)
        if request.entries:
            return super().call(request, timeout_s)
        future = asyncio.get_running_loop().create_future()
        if self.is_busy or not self.append_count:
            future.set_result(AppendReply([], 1, Priority.RUN, is_busy=self.append_count > 0))
        return future


@pytest.mark.parametrize(("is_busy", "expected_spare_append_count"), [(True, 0), (False, 1)])
def test_large_append_goes_to_the_spare_node_unless_its_node_is_busy(is_busy, expected_spare_append_count):
    nodes = {"a": DelayedNode(0.01, False), "b": DelayedNode(3.0, is_busy), "c": DelayedNode(0.01, False)}

    async def connect(address, router):
        return nodes[address.host]

    async def save_batch():
        lease = Lease(1, WriterRole.OWNER, None, tuple(StorageReplica(name, 1, name) for name in nodes), 2)
        writer = LogWriter(0, Stream.RAW, lease)
        driver = RouterDriver(SimpleNamespace(connect=connect), [writer])
        await asyncio.sleep(1)
        driver.queue_chunk(writer, 0)
        driver.run_due_work()
        for _ in range(10):
            await asyncio.sleep(0.25)
            driver.router.refresh_nodes(asyncio.get_running_loop().time())
            driver.run_due_work()
        assert driver.router.monitor.nodes["b"].is_stalled is not is_busy
        await asyncio.sleep(1)
        assert not writer.queue
        driver.set_writers([])
        await asyncio.sleep(0)

    VirtualLoop().run_until_complete(save_batch())
    assert nodes["c"].append_count == expected_spare_append_count
