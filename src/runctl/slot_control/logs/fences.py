"""Sends the fences of all slots, with one request in flight per storage node, and keeps the confirmed answers.

Invariant: at one instant, all the nodes whose answers `get_answers` returns had their fences in memory (F3). Without
that, a node could answer, restart and rejoin a lease from peers that the fence has not reached yet. So once a set of
answers has arrived, its nodes are asked for their boot IDs, and only the unchanged ones count.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from runctl.log.fencing import FenceAnswer, list_blocking_nodes
from runctl.model.directives import Directives
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Epoch, Incarnation, SlotId
from runctl.model.leases import Lease, SlotRecord, WriterRole
from runctl.model.timing import DISK_CALL_TIMEOUT_S
from runctl.protocol.storage import Fence, FenceEntry, GetBootId
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.transport.errors import TransportError


@dataclass
class SlotFence:
    entry: FenceEntry
    last_epoch: Epoch
    # The leases that must be fenced, and the rack of each of their nodes.
    leases: list[Lease]
    racks: dict[str, str]
    answers: dict[str, FenceAnswer] = field(default_factory=dict)
    # The result of the latest confirmation. It is replaced as a whole, because two results do not add up to one.
    confirmed_answers: dict[str, FenceAnswer] = field(default_factory=dict)
    # Since when each node owes an answer: it was sent the fence then, or was down when the fence was due.
    request_times: dict[str, float] = field(default_factory=dict)

    @property
    def has_new_nodes(self) -> bool:
        return not self.answers.keys() <= self.confirmed_answers.keys()

    def confirm_answers(self, answers: dict[str, FenceAnswer], boot_ids: dict[str, Incarnation]) -> None:
        """`boot_ids` were requested after all `answers` had arrived. A node with no match must answer again."""
        self.confirmed_answers.clear()
        for node, answer in answers.items():
            if boot_ids.get(node) == answer.replica.boot_id:
                self.confirmed_answers[node] = answer
            elif self.answers.get(node) is answer:
                del self.answers[node]

    def list_unanswered_nodes(self) -> list[str]:
        return list(filter(self.lacks_answer, self.racks))

    def lacks_answer(self, node: str) -> bool:
        return node in self.racks and (node not in self.answers or not self._is_current(self.answers[node]))

    def _is_current(self, answer: FenceAnswer) -> bool:
        if answer.fence is self.entry:
            return answer.last_epoch == self.last_epoch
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
        # The slots for the next confirmation, and those with one in flight.
        self._unconfirmed_slots: set[SlotId] = set()
        self._confirming_slots: set[SlotId] = set()

    def is_requested(self, slot: SlotId) -> bool:
        return slot in self._fences

    def get_answers(self, slot: SlotId) -> dict[str, FenceAnswer]:
        return self._fences[slot].confirmed_answers if slot in self._fences else {}

    def is_awaiting_answer(self, slot: SlotId, timeout_s: float) -> bool:
        """Return whether a working node is about to give its first answer for `slot`, and is within `timeout_s`."""
        fence = self._fences.get(slot)
        if fence is None:
            return False
        return fence.has_new_nodes or any(
            node in self._membership.alive_nodes
            and (slot in self._unsent_slots[node] or node in self._send_times)
            and self._measure_wait(fence, node) < timeout_s
            for node in fence.racks.keys() - fence.answers.keys()
        )

    def is_collecting_answers(self, slot: SlotId, lost_nodes: Collection[str]) -> bool:
        """Return whether a node outside `lost_nodes` has not answered for `slot`, and is not overdue yet."""
        fence = self._fences.get(slot)
        if fence is None:
            return False
        return fence.has_new_nodes or any(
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
            fence.confirmed_answers = previous.confirmed_answers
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
        if fences := [fence for fence in requested if fence.lacks_answer(node)]:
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
            self._schedule_confirmations(fence.entry.slot for fence in fences)
        send_time = self._send_times.pop(node)
        if self._clock.time - send_time > self._membership.timing.eviction_timeout_s:
            # The slots that have waited behind this request stay overdue, so health does not recover in between.
            for fence in filter(None, map(self._fences.get, self._unsent_slots[node])):
                fence.request_times.setdefault(node, send_time)
        if self._unsent_slots[node]:
            self._work.add_item(self.send_fences, node, WorkPriority.FENCES)

    def _schedule_confirmations(self, slots: Iterable[SlotId]) -> None:
        """Each further answer needs another confirmation, so a slot waits briefly for its other working nodes."""
        alive_nodes, delay_s = self._membership.alive_nodes.keys(), self._membership.timing.progress_interval_s / 2
        for slot in filter(self.is_requested, slots):
            fence = self._fences[slot]
            if not any(node in alive_nodes and fence.lacks_answer(node) for node in reversed(fence.racks)):
                self._queue_confirmation(slot)
            else:
                self._work.add_delayed_item(self._queue_confirmation, slot, WorkPriority.FENCES, delay_s)

    def _queue_confirmation(self, slot: SlotId) -> None:
        if (fence := self._fences.get(slot)) and fence.answers != fence.confirmed_answers:
            self._unconfirmed_slots.add(slot)
            self._work.add_item(self._start_confirmation, None, WorkPriority.FENCES)

    def _start_confirmation(self, _key: None) -> None:
        slots = self._unconfirmed_slots - self._confirming_slots
        self._unconfirmed_slots -= slots
        if fences := [self._fences[slot] for slot in sorted(slots) if slot in self._fences]:
            self._confirming_slots.update(fence.entry.slot for fence in fences)
            self._work.start_task(self._confirm_answers(fences))

    async def _confirm_answers(self, fences: list[SlotFence]) -> None:
        answer_sets = [dict(fence.answers) for fence in fences]
        boot_ids: dict[str, Incarnation] = {}

        async def fetch_boot_id(node: str) -> None:
            with contextlib.suppress(TransportError):
                boot_ids[node] = (await self._membership.call_member(node, GetBootId(), DISK_CALL_TIMEOUT_S)).boot_id

        nodes = {node for answers in answer_sets for node in answers} & self._membership.alive_nodes.keys()
        await asyncio.gather(*map(fetch_boot_id, sorted(nodes)))
        for fence, answers in zip(fences, answer_sets, strict=True):
            fence.confirm_answers(answers, boot_ids)
        slots = [fence.entry.slot for fence in fences]
        self._confirming_slots.difference_update(slots)
        self._on_answer(filter(self.is_requested, slots))
        if self._unconfirmed_slots:
            self._work.add_item(self._start_confirmation, None, WorkPriority.FENCES)
