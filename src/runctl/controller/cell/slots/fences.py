"""Sends the fences of all slots, with one request in flight per storage node, and keeps the answers."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from runctl.controller.servers.membership import Membership
from runctl.controller.work_queue import WorkPriority, WorkQueue
from runctl.log.fencing import FenceAnswer, list_blocking_nodes
from runctl.model.directives import Directives
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.leases import Lease, SlotRecord, WriterRole
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.storage import Fence, FenceEntry
from runctl.transport.errors import TransportError


@dataclass
class SlotFence:
    entry: FenceEntry
    last_epoch: Epoch
    # The leases that must be fenced, and the rack of each of their nodes.
    leases: list[Lease]
    racks: dict[str, str]
    answers: dict[str, FenceAnswer] = field(default_factory=dict)
    # Since when each node owes an answer: it was sent the fence then, or was down when the fence was due.
    request_times: dict[str, float] = field(default_factory=dict)

    def list_unanswered_nodes(self) -> list[str]:
        return [node for node in self.racks if node not in self.answers or not self._is_current(self.answers[node])]

    def _is_current(self, answer: FenceAnswer) -> bool:
        return (answer.last_epoch, answer.fence.retired_epochs) == (self.last_epoch, self.entry.retired_epochs) and all(
            answer.fence.fence_ticks[stream] >= tick for stream, tick in self.entry.fence_ticks.items()
        )


class FenceSender:
    def __init__(
        self,
        membership: Membership,
        work: WorkQueue,
        on_answer: Callable[[Iterable[SlotId]], None],
        get_directives: Callable[[], Directives],
    ) -> None:
        self._get_directives = get_directives
        self._membership = membership
        self._clock = membership.clock
        self._work = work
        self._on_answer = on_answer
        self._fences: dict[SlotId, SlotFence] = {}
        # By node: the slots for its next request, and the time at which its request in flight was sent.
        self._unsent_slots: defaultdict[str, set[SlotId]] = defaultdict(set)
        self._send_times: dict[str, float] = {}

    def is_requested(self, slot: SlotId) -> bool:
        return slot in self._fences

    def get_answers(self, slot: SlotId) -> dict[str, FenceAnswer]:
        return self._fences[slot].answers if slot in self._fences else {}

    def is_awaiting_answer(self, slot: SlotId, timeout_s: float) -> bool:
        """Return whether a working node is about to give its first answer for `slot`, and is within `timeout_s`."""
        fence = self._fences.get(slot)
        return fence is not None and any(
            node in self._membership.alive_nodes
            and (slot in self._unsent_slots[node] or node in self._send_times)
            and self._measure_wait(fence, node) < timeout_s
            for node in fence.racks.keys() - fence.answers.keys()
        )

    def is_collecting_answers(self, slot: SlotId, lost_nodes: Collection[str]) -> bool:
        """Return whether a node outside `lost_nodes` has not answered for `slot`, and is not overdue yet."""
        fence = self._fences.get(slot)
        return fence is not None and any(
            not self._is_overdue(fence, node) for node in fence.racks.keys() - fence.answers.keys() - {*lost_nodes}
        )

    def find_blocking_nodes(self, lost_nodes: Collection[str]) -> dict[SlotId, set[str]]:
        """Return, by slot, the nodes whose answers are overdue and without which its log cannot be decided."""
        blocking_nodes: defaultdict[SlotId, set[str]] = defaultdict(set)
        overdue_time = self._clock.time - self._membership.timing.eviction_timeout_s
        oldest_send_time = min(self._send_times.values(), default=math.inf)
        for slot, fence in self._fences.items():
            # After a stop every slot has a fence, and each summary of the cell asks this.
            if min([oldest_send_time, *fence.request_times.values()]) >= overdue_time:
                continue
            if overdue := [node for node in fence.list_unanswered_nodes() if self._is_overdue(fence, node)]:
                for lease in fence.leases:
                    for node in list_blocking_nodes(lease, fence.answers, overdue, lost_nodes):
                        blocking_nodes[slot].add(node)
        return blocking_nodes

    def discard_answers(self, slot: SlotId) -> None:
        self._fences.pop(slot, None)

    def request_fence(self, record: SlotRecord, entry: FenceEntry) -> None:
        """Ask the nodes that have not answered `entry`. A request that fails is repeated only by another call."""
        closes_gap = any(entry.fence_ticks.values())
        leases = [lease for lease in record.leases if closes_gap or lease.role is WriterRole.RETIRED]
        racks = {replica.node: replica.rack for lease in leases for replica in lease.nodeset}
        fence = SlotFence(entry, record.last_epoch, leases, racks)
        if previous := self._fences.get(record.slot):
            fence.answers, fence.request_times = previous.answers, previous.request_times
        self._fences[record.slot] = fence
        # When a run ends, the checks of many slots are queued together. Their fences follow them, and share a request.
        is_handover = any(lease.role is WriterRole.RETIRED for lease in leases)
        priority = WorkPriority.FENCES if is_handover else WorkPriority.SETTLEMENT
        for node in fence.list_unanswered_nodes():
            if node in self._membership.alive_nodes:
                self._unsent_slots[node].add(record.slot)
                if node not in self._send_times:
                    self._work.add_item(self.send_fences, node, priority)
            else:
                fence.request_times.setdefault(node, self._clock.time)

    def send_fences(self, node: str) -> None:
        if node in self._send_times:
            return
        requested = filter(None, map(self._fences.get, sorted(self._unsent_slots.pop(node, ()))))
        if fences := [fence for fence in requested if node in fence.list_unanswered_nodes()]:
            self._send_times[node] = self._clock.time
            for fence in fences:
                fence.request_times.setdefault(node, self._clock.time)
            self._work.start_task(self._fence_node(node, fences))

    def _measure_wait(self, fence: SlotFence, node: str) -> float:
        """Return for how long `node` has owed an answer. This controller's own delay in asking does not count."""
        now = self._clock.time
        return now - min(fence.request_times.get(node, now), self._send_times.get(node, now))

    def _is_overdue(self, fence: SlotFence, node: str) -> bool:
        return self._measure_wait(fence, node) > self._membership.timing.eviction_timeout_s

    async def _fence_node(self, node: str, fences: list[SlotFence]) -> None:
        with contextlib.suppress(TransportError):
            request = Fence([fence.entry for fence in fences], node in self._get_directives().absent_nodes)
            reply = await self._membership.call_member(node, request, DISK_CALL_TIMEOUT_S)
            for fence, inventories in zip(fences, reply.results, strict=True):
                replica = StorageReplica(node, reply.boot_id, fence.racks[node])
                logs = {log.stream: log for log in inventories}
                fence.answers[node] = FenceAnswer(replica, fence.entry, fence.last_epoch, logs)
                fence.request_times.pop(node, None)
            # If another node is slow to answer, the slot's next timed check uses this answer.
            slots = [fence.entry.slot for fence in fences if fence.entry.slot in self._fences]
            alive_nodes = self._membership.alive_nodes.keys()
            self._on_answer(
                slot for slot in slots if alive_nodes.isdisjoint(self._fences[slot].list_unanswered_nodes())
            )
        send_time = self._send_times.pop(node)
        if self._clock.time - send_time > self._membership.timing.eviction_timeout_s:
            # The slots that have waited behind this request stay overdue, so health does not recover in between.
            for fence in filter(None, map(self._fences.get, self._unsent_slots[node])):
                fence.request_times.setdefault(node, send_time)
        if self._unsent_slots[node]:
            self._work.add_item(self.send_fences, node, WorkPriority.FENCES)
