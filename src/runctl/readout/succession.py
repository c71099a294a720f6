"""Lets a restarted writer resume its predecessor's leases while no controller replaces them.

Invariant: at most one incarnation appends under each epoch (P2). A lease reserves some epochs after its own, and a
successor uses one only after a majority of the nodeset has granted it to this incarnation. A node grants an epoch to
one incarnation, and two majorities share a node. A restarted node votes only after it has merged its peers' grants.
It may have merged them while a claim was under way, so the same boots must grant the epoch in two consecutive rounds.
The voters also pass on the cluster clock.

To the controller and to a fence, the reserved epochs are a part of the lease. They have its nodeset and are retired
with it. The lease's writer has exited, so the next working controller retires it, and the fence finds their data (F6).
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec.structs import replace

from runctl.frontend.clock import ProcessClock, get_monotonic_time
from runctl.log.rejoin import find_node_lease, is_majority
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import Address, Epoch, Incarnation, SlotId, Stream
from runctl.model.leases import Lease, Writer
from runctl.model.ticks import MAX_TICK, MIN_TICK, TickRange, intersect_ranges, merge_ranges
from runctl.node.signals import Broadcast, Signal
from runctl.protocol.leases import AssignedSlot, Assignment
from runctl.protocol.storage import ClaimAnswer, ClaimEpochs, ClaimResult, EpochClaim, LogInventory
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.peers import PeerPool

# Also the delay before the first claim, within which a working controller normally replaces the lease.
CLAIM_INTERVAL_S = 0.5
CLAIM_TIMEOUT_S = 2.0
# A majority suffices after this long. Each further answer shows more ticks that need not be read again.
FULL_ANSWER_TIMEOUT_S = 0.2


def list_replicated_ranges(inventories: Mapping[StorageReplica, LogInventory], replica_count: int) -> list[TickRange]:
    """Return the ticks that are trimmed, or that `replica_count` racks hold from one epoch, and so are saved (F1)."""
    replicated = [(MIN_TICK, log.trimmed_tick) for log in inventories.values()]
    held_ranges: defaultdict[Epoch, defaultdict[str, list[TickRange]]] = defaultdict(lambda: defaultdict(list))
    for replica, log in inventories.items():
        for held in log.held:
            held_ranges[held.epoch][replica.rack].append((held.start_tick, held.end_tick))
    for ranges_by_rack in held_ranges.values():
        # At each index, the ticks that at least that many of the racks so far hold.
        covered: list[list[TickRange]] = [[(MIN_TICK, MAX_TICK)], *([] for _ in range(replica_count))]
        for ranges in ranges_by_rack.values():
            for count in range(replica_count, 0, -1):
                covered[count] = merge_ranges([*covered[count], *intersect_ranges(covered[count - 1], ranges)])
        replicated += covered[replica_count]
    return merge_ranges(replicated)


class InheritedLease:
    """The claim of one of the epochs that `lease` reserves. There is no I/O here."""

    def __init__(self, slot: AssignedSlot, lease: Lease) -> None:
        self.lease = lease
        self.epoch = Epoch(lease.epoch + 1)
        # Whether a majority has granted `epoch`.
        self.is_granted = False
        self._slot = slot
        self._is_retired = False
        # The present round's answers, each under the boot that gave it.
        self._answers: dict[StorageReplica, ClaimAnswer] = {}
        # The boots that granted `epoch` in the previous round.
        self._previous_grants: set[StorageReplica] = set()
        self._saved_ranges: dict[Stream, list[TickRange]] = {}
        self._stored_ranges: dict[Stream, list[TickRange]] = {}

    @property
    def has_ended(self) -> bool:
        """Whether the lease is retired, or has no epoch left."""
        return self._is_retired or self.epoch not in self.lease.epochs

    @property
    def is_decidable(self) -> bool:
        voters = [
            replica.node for replica, answer in self._answers.items() if answer.result is not ClaimResult.REJOINING
        ]
        return self.is_granted or self.has_ended or is_majority(self.lease, voters)

    def build_claim(self) -> EpochClaim:
        """A granted claim is repeated, because nothing else tells an idle writer that its lease is retired."""
        first_ticks = {} if self.is_granted else self._slot.first_ticks
        return EpochClaim(self._slot.spec.slot, self.lease, self.epoch, first_ticks)

    def record_answer(self, replica: StorageReplica, boot_id: Incarnation, answer: ClaimAnswer) -> None:
        """`answer` is the reply of `replica`'s node to the latest `build_claim`."""
        if answer.result is ClaimResult.RETIRED:
            self._is_retired = True
        elif not self.is_granted:
            self._answers[replace(replica, boot_id=boot_id)] = answer

    def decide_claim(self) -> bool:
        """End a round, and return whether the next should follow at once."""
        answers, previous_grants = self._answers, self._previous_grants
        grants = {replica for replica, answer in answers.items() if answer.result is ClaimResult.GRANTED}
        self._answers, self._previous_grants = {}, grants
        if self._is_majority(grants & previous_grants):
            self.is_granted = True
            for stream in self._slot.first_ticks:
                logs = {replica: answer.logs[stream] for replica, answer in answers.items() if answer.logs}
                self._saved_ranges[stream] = list_replicated_ranges(logs, self.lease.replica_count)
                self._stored_ranges[stream] = merge_ranges(
                    [(held.start_tick, held.end_tick) for log in logs.values() for held in log.held]
                )
            return False
        if self._is_majority(grants):
            return not self._is_majority(previous_grants)
        if taken_epochs := [answer.granted_epoch for answer in answers.values() if answer.result is ClaimResult.TAKEN]:
            self.epoch, self._previous_grants = Epoch(max(taken_epochs) + 1), set()
        return bool(taken_epochs)

    def build_slot(self, slot: AssignedSlot, writer: Writer) -> AssignedSlot:
        """Return `slot` with the granted epoch as the lease of `writer`, and with what storage knows to be saved."""
        own_lease = replace(self.lease, epoch=self.epoch, writer=writer, successor_count=0)
        return replace(
            slot,
            leases=[own_lease if lease.epoch == self.lease.epoch else lease for lease in slot.leases],
            saved_ranges={
                stream: [*ranges, *self._saved_ranges.get(stream, [])] for stream, ranges in slot.saved_ranges.items()
            },
            stored_ranges=self._stored_ranges,
        )

    def _is_majority(self, replicas: Iterable[StorageReplica]) -> bool:
        return is_majority(self.lease, [replica.node for replica in replicas])


class LeaseSuccession:
    """Call `run` in a task."""

    def __init__(self, writer: Writer, network: Network, clock: ProcessClock, on_change: Callable[[], None]) -> None:
        """`on_change` is called when an inherited lease has been granted an epoch, or has ended."""
        self._writer = writer
        self._peers = PeerPool(network)
        self._clock = clock
        self._on_change = on_change
        self._addresses: Mapping[str, Address] = {}
        self._inherited: dict[SlotId, InheritedLease] = {}
        self._changed = Signal()

    @property
    def is_active(self) -> bool:
        return bool(self._list_open_leases())

    @property
    def has_resumed(self) -> bool:
        return any(inherited.is_granted for inherited in self._list_open_leases())

    def resolve_assignment(self, assignment: Assignment) -> Assignment:
        """Return the slots of `assignment` in which this incarnation has an epoch, and start to claim the others."""
        previous, self._inherited, self._addresses = self._inherited, {}, assignment.addresses
        slots = []
        for slot in assignment.slots:
            if (lease := find_node_lease(slot, self._writer.node)) is None:
                continue
            if lease.writer == self._writer:
                slots.append(slot)
                continue
            inherited = previous.get(slot.spec.slot)
            if inherited is None or replace(inherited.lease, role=lease.role) != lease:
                inherited = InheritedLease(slot, lease)
                self._changed.notify()
            self._inherited[slot.spec.slot], inherited.lease = inherited, lease
            if inherited.is_granted and not inherited.has_ended:
                slots.append(inherited.build_slot(slot, self._writer))
        return replace(assignment, slots=slots)

    async def run(self) -> None:
        with contextlib.closing(self._peers):
            while True:
                while not self.is_active:
                    await self._changed.wait()
                await asyncio.sleep(CLAIM_INTERVAL_S)
                while await self._claim_epochs(self._list_open_leases()):
                    pass

    def _list_open_leases(self) -> list[InheritedLease]:
        return [inherited for inherited in self._inherited.values() if not inherited.has_ended]

    async def _claim_epochs(self, leases: Sequence[InheritedLease]) -> bool:
        """Send each storage node of `leases` one request. Return whether another round should follow at once."""
        grants = [inherited.is_granted for inherited in leases]
        votes_by_node: defaultdict[str, list[tuple[InheritedLease, StorageReplica]]] = defaultdict(list)
        for inherited in leases:
            for replica in inherited.lease.nodeset:
                votes_by_node[replica.node].append((inherited, replica))
        pending_nodes, call_ended = set(votes_by_node), Broadcast()

        async def call_node(node: str) -> None:
            await self._collect_answers(node, votes_by_node[node])
            pending_nodes.remove(node)
            call_ended.notify()

        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(call_node(node)) for node in votes_by_node]
            await call_ended.wait_until(lambda: not pending_nodes, FULL_ANSWER_TIMEOUT_S)
            await call_ended.wait_until(lambda: not pending_nodes or _are_decidable(leases))
            for task in tasks:
                task.cancel()
        repetitions = [inherited.decide_claim() for inherited in leases]
        if grants != [inherited.is_granted for inherited in leases] or any(lease.has_ended for lease in leases):
            self._on_change()
        return any(repetitions)

    async def _collect_answers(self, node: str, votes: Sequence[tuple[InheritedLease, StorageReplica]]) -> None:
        if node not in self._addresses:
            return
        request = ClaimEpochs(self._writer.incarnation, [inherited.build_claim() for inherited, _ in votes])
        with contextlib.suppress(TransportError):
            request_time = get_monotonic_time()
            reply = await self._peers.call(self._addresses[node], request, CLAIM_TIMEOUT_S)
            if reply.cluster_time and self._clock.state.needs_reference(request_time):
                self._clock.add_reference(reply.cluster_time, request_time)
            for (inherited, replica), answer in zip(votes, reply.answers, strict=True):
                inherited.record_answer(replica, reply.boot_id, answer)


def _are_decidable(leases: Iterable[InheritedLease]) -> bool:
    return all(inherited.is_decidable for inherited in leases)
