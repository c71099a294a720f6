"""Sends the fences of all slots, with one request in flight per storage node, and keeps the answers."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from runctl.controller.servers.membership import Membership
from runctl.log.fencing import FenceAnswer
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.leases import SlotRecord, WriterRole
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.storage import Fence, FenceEntry
from runctl.transport.errors import TransportError


@dataclass
class SlotFence:
    start_time: float
    entry: FenceEntry
    last_epoch: Epoch
    # The rack of each node that must answer.
    racks: dict[str, str]
    answers: dict[str, FenceAnswer] = field(default_factory=dict)

    def list_unanswered_nodes(self) -> list[str]:
        return [node for node in self.racks if node not in self.answers or not self._is_current(self.answers[node])]

    def _is_current(self, answer: FenceAnswer) -> bool:
        return (answer.last_epoch, answer.fence.retired_epochs) == (self.last_epoch, self.entry.retired_epochs) and all(
            answer.fence.fence_ticks[stream] >= tick for stream, tick in self.entry.fence_ticks.items()
        )


class FenceSender:
    def __init__(
        self, membership: Membership, group: asyncio.TaskGroup, on_answer: Callable[[Iterable[SlotId]], None]
    ) -> None:
        self._membership = membership
        self._group = group
        self._on_answer = on_answer
        self._fences: dict[SlotId, SlotFence] = {}
        self._unsent_slots: set[SlotId] = set()
        self._busy_nodes: set[str] = set()

    def is_requested(self, slot: SlotId) -> bool:
        return slot in self._fences

    def is_awaiting_answer(self, slot: SlotId) -> bool:
        """Return whether a working node that has not answered for `slot` is about to."""
        fence = self._fences.get(slot)
        nodes = fence.racks.keys() - fence.answers.keys() if fence else ()
        is_unsent = slot in self._unsent_slots
        return any(node in self._membership.alive_nodes and (is_unsent or node in self._busy_nodes) for node in nodes)

    def get_answers(self, slot: SlotId) -> dict[str, FenceAnswer]:
        return self._fences[slot].answers if slot in self._fences else {}

    def is_collecting_answers(self, slot: SlotId, lost_nodes: Collection[str]) -> bool:
        """Return whether a node outside `lost_nodes` has not answered for `slot`, and is not overdue yet."""
        fence = self._fences.get(slot)
        if fence is None or fence.start_time < self._get_overdue_time():
            return False
        return bool(fence.racks.keys() - fence.answers.keys() - {*lost_nodes})

    def _get_overdue_time(self) -> float:
        return self._membership.clock.time - self._membership.timing.eviction_timeout_s

    def discard_answers(self, slot: SlotId) -> None:
        self._fences.pop(slot, None)

    def request_fence(self, record: SlotRecord, entry: FenceEntry) -> None:
        closes_gap = any(entry.fence_ticks.values())
        leases = [lease for lease in record.leases if closes_gap or lease.role is WriterRole.RETIRED]
        racks = {replica.node: replica.rack for lease in leases for replica in lease.nodeset}
        fence = SlotFence(self._membership.clock.time, entry, record.last_epoch, racks)
        if previous := self._fences.get(record.slot):
            fence.start_time, fence.answers = previous.start_time, previous.answers
        self._fences[record.slot] = fence
        self._unsent_slots.add(record.slot)

    def find_overdue_nodes(self, lost_nodes: Collection[str]) -> dict[SlotId, set[str]]:
        """Return, for each slot whose log has waited for long, the nodes that it waits for."""
        overdue_time = self._get_overdue_time()
        return {
            slot: nodes
            for slot, fence in self._fences.items()
            if fence.start_time < overdue_time and (nodes := fence.racks.keys() - fence.answers.keys() - {*lost_nodes})
        }

    def send_fences(self) -> None:
        fences_by_node: defaultdict[str, list[SlotFence]] = defaultdict(list)
        slots, self._unsent_slots = sorted(self._unsent_slots & self._fences.keys()), set()
        for slot in slots:
            for node in self._fences[slot].list_unanswered_nodes():
                if node in self._busy_nodes:
                    self._unsent_slots.add(slot)
                elif node in self._membership.alive_nodes:
                    fences_by_node[node].append(self._fences[slot])
        for node, fences in fences_by_node.items():
            self._busy_nodes.add(node)
            self._group.create_task(self._fence_node(node, fences))

    async def _fence_node(self, node: str, fences: list[SlotFence]) -> None:
        with contextlib.suppress(TransportError):
            request = Fence([fence.entry for fence in fences])
            reply = await self._membership.call_member(node, request, DISK_CALL_TIMEOUT_S)
            for fence, inventories in zip(fences, reply.results, strict=True):
                replica, logs = (
                    StorageReplica(node, reply.boot_id, fence.racks[node]),
                    {log.stream: log for log in inventories},
                )
                fence.answers[node] = FenceAnswer(replica, fence.entry, fence.last_epoch, logs)
            # If another node is slow to answer, the log reconciler's next scan uses this answer.
            slots = [fence.entry.slot for fence in fences if fence.entry.slot in self._fences]
            alive_nodes = self._membership.alive_nodes.keys()
            self._on_answer(
                slot for slot in slots if alive_nodes.isdisjoint(self._fences[slot].list_unanswered_nodes())
            )
        self._busy_nodes.remove(node)
