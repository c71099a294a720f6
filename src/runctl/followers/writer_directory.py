"""Finds the writers of slots and asks them what is saved, without a controller or etcd.

Every answer names the slot's other writers, so the directory follows a slot through its moves. Only when none of a
slot's known writers answers for it are all readout processes asked.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Mapping

from runctl.model.blocks import LogId
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.model.ticks import Tick
from runctl.protocol.following import GetLeasedSlots, GetLogTails, LogTail
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

CALL_TIMEOUT_S = 0.5
# A slot that has no writer at all causes one search after another. They ask at most this many processes per second.
SEARCHED_PROCESSES_PER_S = 50
MIN_SEARCH_INTERVAL_S = 1.0

Tails = dict[LogId, list[LogTail]]


class WriterDirectory:
    def __init__(self, get_spec: Callable[[], ClusterSpec], network: Network, peers: PeerPool) -> None:
        self._get_spec = get_spec
        self._network = network
        self._peers = peers
        self._writer_names: defaultdict[SlotId, set[str]] = defaultdict(set)
        # The latest background probe of each writer whose last call failed. No follower waits for those writers.
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._search: asyncio.Task[None] | None = None
        self._next_search_time = -math.inf
        self._has_searched = False

    async def fetch_tails(self, start_ticks: Mapping[LogId, Tick]) -> Tails:
        """Return the answers of each log's writers. A log for which no writer answered is left out."""
        if not self._has_searched:
            await asyncio.shield(self._start_search())
        logs_by_writer: defaultdict[str, list[tuple[SlotId, Stream, Tick]]] = defaultdict(list)
        for (slot, stream), start_tick in start_ticks.items():
            for name in self._writer_names.get(slot, ()):
                logs_by_writer[name].append((slot, stream, start_tick))
        calls = [self._ask_writer(name, GetLogTails(logs)) for name, logs in logs_by_writer.items()]
        tails: Tails = {}
        current_names: defaultdict[SlotId, set[str]] = defaultdict(set)
        for name, answer in zip(logs_by_writer, await asyncio.gather(*calls), strict=True):
            for tail in answer:
                tails.setdefault((tail.slot, tail.stream), []).append(tail)
                current_names[tail.slot].update([name, *tail.peers])
        self._writer_names.update(current_names)
        if len(tails) < len(start_ticks):
            self.request_search()
        return tails

    def request_search(self) -> None:
        """Ask all readout processes for their slots in the background, unless that was done recently."""
        if asyncio.get_running_loop().time() >= self._next_search_time:
            self._start_search()

    async def _ask_writer(self, name: str, request: GetLogTails) -> list[LogTail]:
        node = self._get_spec().nodes_by_name.get(name)
        if node is None:
            return []
        if name not in self._probes:
            with contextlib.suppress(TransportError):
                return (await self._peers.call(node.address, request, CALL_TIMEOUT_S)).tails
        if name not in self._probes or self._probes[name].done():
            self._probes[name] = asyncio.create_task(self._probe_writer(node))
        return []

    async def _probe_writer(self, node: NodeSpec) -> None:
        with contextlib.suppress(TransportError):
            await self._peers.call(node.address, GetLogTails([]), CALL_TIMEOUT_S)
            self._probes.pop(node.name, None)

    def _start_search(self) -> asyncio.Task[None]:
        if self._search is None or self._search.done():
            self._search = asyncio.create_task(self._search_writers())
        return self._search

    async def _search_writers(self) -> None:
        nodes = self._get_spec().list_nodes(NodeKind.READOUT)

        async def record_slots(node: NodeSpec) -> None:
            with contextlib.suppress(TransportError):
                for slot in (await peers.call(node.address, GetLeasedSlots(), timeout_s)).slots:
                    self._writer_names[slot].add(node.name)

        interval_s = max(MIN_SEARCH_INTERVAL_S, len(nodes) / SEARCHED_PROCESSES_PER_S)
        timeout_s = interval_s / 2
        # Most processes may hold no followed slot, so these connections are not kept.
        with contextlib.closing(PeerPool(self._network)) as peers:
            await asyncio.gather(*map(record_slots, nodes))
        self._has_searched = True
        self._next_search_time = asyncio.get_running_loop().time() + interval_s
