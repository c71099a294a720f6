"""Links and disks of limited rate. One simulated byte stands for BYTE_SCALE, and the daemons' limits shrink alike."""

import asyncio
import re
from collections import defaultdict, deque
from unittest.mock import patch

from runctl.log import batches, completion, copysets, replication, window
from runctl.readout import proxy_service
from runctl.readout.core import groups, planner, proxies, ring_reads
from runctl.sim.frontend import generator
from runctl.storage import copier, group_commit
from runctl.storage.batch import count_payload_bytes
from runctl.storage.log_files import LogFiles
from runctl.storage.records import DataRecord
from runctl.transport.codec import encode_value
from tests.simulation import network

BYTE_SCALE = 512
SCALED_MODULES = (
    *(batches, completion, copysets, replication, window),
    *(groups, planner, proxies, ring_reads, proxy_service),
    *(generator, copier, group_commit),
)
SEGMENT_BYTES = 2**19


class RateLimiter:
    """A FIFO queue in front of one link or disk."""

    def __init__(self, bytes_per_s=float("inf")):
        self.bytes_per_s, self.byte_count, self._idle_time = bytes_per_s, 0, 0.0

    def reserve_bytes(self, byte_count, now):
        """Return the time until `byte_count` bytes have passed."""
        self.byte_count += byte_count
        self._idle_time = max(self._idle_time, now) + byte_count / self.bytes_per_s
        return self._idle_time - now


class LimitedConnection(network.SimulatedConnection):
    """It has one segment in flight, so the connections of a host share its link equally, in both directions."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        # Each has its size, and the frame that it completes, if any.
        self._segments = deque()

    def _enqueue_frame(self, frame):
        was_idle = not self._segments
        byte_count = BYTE_SCALE * sum(map(len, encode_value(frame[2])[1])) if frame else 0
        self._segments += [(SEGMENT_BYTES, [])] * (byte_count // SEGMENT_BYTES)
        self._segments.append((byte_count % SEGMENT_BYTES, [frame]))
        if was_idle:
            self._send_segment()

    def _send_segment(self):
        byte_count, frames = self._segments[0]
        while len(self._segments) > 1 and byte_count + self._segments[1][0] <= SEGMENT_BYTES:
            self._segments.popleft()
            byte_count, frames = byte_count + self._segments[0][0], frames + self._segments[0][1]
        hosts = {self.process.host} ^ {self.peer.process.host}
        delay_s = max(
            [self.fabric.links[host].reserve_bytes(byte_count, self._loop.now) for host in hosts], default=0.0
        )
        self._loop.call_later(delay_s, self._finish_segment, frames, byte_count, context=self.peer.process.context)

    def _finish_segment(self, frames, byte_count):
        self._segments.popleft()
        cpu = self.fabric.cpus[self.peer.process.name]
        cpu.byte_count += byte_count
        if cpu_time_s := byte_count / cpu.bytes_per_s:
            self.peer.process.charge_cpu_time(cpu_time_s)
        if not frames and not self.fabric.cut_counts[self.process.host, self.peer.process.host]:
            self.peer._record_partial_frame()
        for frame in frames:
            super()._enqueue_frame(frame)
        if self._segments and not self.peer.is_closed:
            self._send_segment()


def limit_rates(cluster, links, disks):
    """Patch this process. `links` has a RateLimiter by host, and `disks` by storage node."""
    for module in SCALED_MODULES:
        for name in filter(re.compile(r"[A-Z_]+_BYTES(_PER_S)?").fullmatch, vars(module)):
            if getattr(module, name) > 16 * BYTE_SCALE:
                patch.object(module, name, getattr(module, name) // BYTE_SCALE).start()
    patch.object(generator, "SPARSE_FRAGMENT_BYTES", generator.MIN_PAYLOAD_BYTES).start()
    cluster.fabric.links = defaultdict(RateLimiter, links)
    # By process: the received bytes that it can handle per second.
    cluster.fabric.cpus = defaultdict(RateLimiter)
    patch.object(network, "SimulatedConnection", LimitedConnection).start()
    limiters, write_commit = {cluster.disks[name]: disk for name, disk in disks.items()}, LogFiles.write_commit

    async def write_slowly(log, records):
        sizes = [count_payload_bytes(record.chunks) for record in records if isinstance(record, DataRecord)]
        for remaining_bytes in range(BYTE_SCALE * sum(sizes), 0, -SEGMENT_BYTES):
            await asyncio.sleep(limiters[log.disk].reserve_bytes(min(remaining_bytes, SEGMENT_BYTES), cluster.loop.now))
        await write_commit(log, records)

    patch.object(LogFiles, "write_commit", write_slowly).start()
