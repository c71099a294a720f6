"""A seeded network with delay, loss, reordering across connections, and one-way cuts."""

import asyncio
from collections import Counter, deque
from types import SimpleNamespace

from runctl.transport.codec import decode_value, encode_value
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import UnreachableError
from runctl.transport.tcp import CONNECT_TIMEOUT_S

RETRANSMISSION_S = 0.2


class Fabric:
    def __init__(self, random):
        self.random = random
        self.loop = asyncio.get_running_loop()
        self.listeners = {}
        self.datagram_queues = {}
        self.connections = []
        # Keyed by (source host, target host).
        self.cut_counts = Counter()
        self.extra_delays_s = {}
        self.loss_rate = 0.0

    def draw_delay(self, source, target):
        """Return the delay of one packet, or None if it is lost."""
        if self.cut_counts.get((source, target)) or self.random.random() < self.loss_rate:
            return None
        return 0.0001 + self.random.random() * self.extra_delays_s.get((source, target), 0.002)

    def reset_connections(self, process):
        """Do what the kernel does for a killed process. A cut delays it like any other packet."""
        for connection in self.connections:
            if connection.process is process and not connection.is_closed:
                connection._close_channel()


class SimulatedConnection(Connection):
    def __init__(self, fabric, process, router):
        super().__init__(router)
        self.fabric, self.process = fabric, process
        self.peer = None
        self._frames = deque()
        # The frames that have arrived and wait for a poll, and when the latest frame arrived.
        self._unread_frames = deque()
        self._arrival_time = 0.0
        fabric.connections.append(self)

    def set_polling(self, is_polled):
        self.is_polled = is_polled
        if self._unread_frames and not is_polled:
            self._loop.call_soon(self.poll_frames)

    def poll_frames(self):
        while self._unread_frames:
            frame = self._unread_frames.popleft()
            if frame is None:
                self.close("closed by the peer")
            elif not self.is_closed:
                self._receive(*frame)

    def measure_receive_age(self):
        return self._loop.time() - self._arrival_time

    def _transmit(self, kind, call_id, message):
        if message is not None:
            header, buffers = encode_value(message)
            message = decode_value(type(message), header, memoryview(b"".join(buffers)))
        self._enqueue_frame((kind, call_id, message))

    def _close_channel(self):
        self._enqueue_frame(None)

    def _enqueue_frame(self, frame):
        self._frames.append(frame)
        if len(self._frames) == 1:
            self._send_packet()

    def _send_packet(self):
        delay_s = self.fabric.draw_delay(self.process.host, self.peer.process.host)
        context = self.peer.process.context
        if delay_s is not None:
            self._loop.call_later(delay_s, self._deliver_packet, len(self._frames), context=context)
        elif not self.peer.is_closed:
            self._loop.call_later(RETRANSMISSION_S, self._send_packet, context=context)

    def _deliver_packet(self, frame_count):
        frames = [self._frames.popleft() for _ in range(frame_count)]
        if self._frames:
            self._send_packet()
        self.peer._unread_frames += frames
        self.peer._arrival_time = self._loop.time()
        if not self.peer.is_polled or None in frames:
            self.peer.poll_frames()


class SimulatedNetwork:
    def __init__(self, fabric, process):
        self._fabric, self._process = fabric, process

    async def connect(self, address, router=None):
        fabric, host = self._fabric, self._process.host
        delays_s = [fabric.draw_delay(host, address.host), fabric.draw_delay(address.host, host)]
        await asyncio.sleep(CONNECT_TIMEOUT_S if None in delays_s else sum(delays_s))
        process, server_router = fabric.listeners.get(address, (None, None))
        if None in delays_s or process is None or process.is_killed:
            raise UnreachableError(f"cannot connect to {address}")
        client = SimulatedConnection(fabric, self._process, router or Router())
        client.peer = process.context.copy().run(SimulatedConnection, fabric, process, server_router)
        client.peer.peer = client
        return client

    async def listen(self, address, router):
        self._fabric.listeners[address] = (self._process, router)
        return SimpleNamespace(close=lambda: None)

    def listen_datagrams(self, address):
        queue = self._fabric.datagram_queues[address] = []

        def receive_aged_datagrams():
            now = self._fabric.loop.now
            arrived = [(message, now - time) for time, message in queue if time <= now]
            queue[:] = [item for item in queue if item[0] > now]
            return arrived

        return SimpleNamespace(
            receive_datagrams=lambda: [message for message, _ in receive_aged_datagrams()],
            receive_aged_datagrams=receive_aged_datagrams,
            close=lambda: None,
        )

    def send_datagram(self, addresses, message):
        fabric = self._fabric
        for address in addresses:
            delay_s = fabric.draw_delay(self._process.host, address.host)
            if delay_s is not None and address in fabric.datagram_queues:
                fabric.datagram_queues[address].append((fabric.loop.now + delay_s, message))
