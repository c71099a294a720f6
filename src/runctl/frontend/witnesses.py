"""Tells a front-end that is down from a writer that is cut off, by asking other servers to poll that front-end."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from enum import IntEnum
from functools import cache, partial

from runctl.frontend.clock import POLL_TIMEOUT_S
from runctl.model.identifiers import Address, NodeKind, SlotId
from runctl.model.spec import ClusterSpec, NodeSpec, ServerSpec, SlotSpec, select_spread_nodes
from runctl.node.context import NodeContext
from runctl.node.signals import Signal
from runctl.protocol.clock import GetWitnesses, PollFrontend, WitnessList
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

# The code of a refused poll if the front-end has answered the witness's own reads, so that its link is only lossy.
RECENTLY_ANSWERED = "recently_answered"
# A round polls through one witness in each rack, and through at least this many.
MIN_POLL_COUNT = 6
WITNESSES_PER_RACK = 3
WITNESS_TIMEOUT_S = 2 * POLL_TIMEOUT_S


class Verdict(IntEnum):
    """What one round of polls shows of a silent front-end, in order of the evidence for an outage."""

    # A witness reaches the front-end, or the caller reaches no witness and so is cut off itself.
    REFUTED = 0
    # No witness that answered reaches it. A rack that did not answer may be down, or may be beyond a partition.
    UNCONFIRMED = 1
    CONFIRMED = 2


def select_witnesses(spec: ClusterSpec, server: ServerSpec, slot: SlotId) -> list[NodeSpec]:
    """Return a few processes of each other rack of the slot's cell, and of some racks of the whole cluster."""
    nodes = [
        node
        for node in spec.list_nodes(NodeKind.READOUT)
        if node.server.name != server.name and spec.is_cabled(slot, node.server.name)
    ]
    nodes = [node for node in nodes if node.server.rack != server.rack] or nodes
    racks = {node.server.rack for node in select_spread_nodes(nodes, server.name, MIN_POLL_COUNT)}
    racks |= {node.server.rack for node in nodes if spec.find_node_cell(node) == spec.find_slot_cell(slot)}
    count = max(MIN_POLL_COUNT, WITNESSES_PER_RACK * len(racks))
    return select_spread_nodes([node for node in nodes if node.server.rack in racks], server.name, count)


def build_witness_list(spec: ClusterSpec, request: GetWitnesses) -> WitnessList:
    server = spec.servers_by_name.get(request.server)
    if server is None or spec.generation <= request.generation:
        return WitnessList(spec.generation, None)
    return WitnessList(spec.generation, select_witnesses(spec, server, request.slot))


def _collect_racks(nodes: list[NodeSpec]) -> set[str]:
    return {node.server.rack for node in nodes}


class FrontendWitnesses:
    """A witness is a readout process on another server that is cabled to the slot. A poll needs no controller."""

    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._server = context.node.server
        self._list_initial_witnesses = cache(partial(select_witnesses, self._spec, self._server))
        self._peers = PeerPool(context.network)
        # The witnesses of a later generation than `_spec`, with which this process started.
        self._updates: dict[SlotId, WitnessList] = {}
        # The witnesses that did not answer their latest poll.
        self._silent_addresses: set[Address] = set()
        self._doubtful_slots: set[SlotId] = set()
        self._refresh_requested = Signal()

    def close(self) -> None:
        self._peers.close()

    async def assess_silence(self, slot: SlotSpec) -> Verdict:
        """Racks that are cut off together confirm each other's view, so an outage needs the answer of every rack."""
        witnesses = self._select_witnesses(slot)
        results = await asyncio.gather(*(self._poll_through(witness.address, slot.frontend) for witness in witnesses))
        answered = [witness for witness, result in zip(witnesses, results, strict=True) if result is not None]
        self._silent_addresses.update(witness.address for witness in witnesses)
        self._silent_addresses.difference_update(witness.address for witness in answered)
        if None in results:
            self._doubtful_slots.add(slot.slot)
            self._refresh_requested.notify()
        if any(results) or (witnesses and not answered):
            return Verdict.REFUTED
        return Verdict.CONFIRMED if _collect_racks(answered) == _collect_racks(witnesses) else Verdict.UNCONFIRMED

    async def follow_controller(self, call: Callable[[GetWitnesses, float], Awaitable[WitnessList]]) -> None:
        """Replace witnesses that did not answer, if the configuration has changed. No confirmation waits for this."""
        while True:
            await self._refresh_requested.wait()
            while self._doubtful_slots:
                slot = self._doubtful_slots.pop()
                generation = self._updates.get(slot, self._spec).generation
                with contextlib.suppress(TransportError):
                    update = await call(GetWitnesses(slot, self._server.name, generation), WITNESS_TIMEOUT_S)
                    if update.nodes is not None:
                        self._updates[slot] = update

    def _select_witnesses(self, slot: SlotSpec) -> list[NodeSpec]:
        """Prefer the witnesses that answer. A rack that has none is asked through all of its witnesses."""
        update = self._updates.get(slot.slot)
        nodes = update.nodes if update and update.nodes is not None else self._list_initial_witnesses(slot.slot)
        answering = [node for node in nodes if node.address not in self._silent_addresses]
        first_by_rack = {node.server.rack: node for node in reversed(answering)}
        selected = [*first_by_rack.values(), *(node for node in nodes if node.server.rack not in first_by_rack)]
        return [*selected, *(node for node in answering if node not in selected)][: max(MIN_POLL_COUNT, len(selected))]

    async def _poll_through(self, witness: Address, frontend: Address) -> bool | None:
        """Return whether `frontend` answered `witness`, or None if `witness` itself did not answer."""
        try:
            await self._peers.call(witness, PollFrontend(frontend), WITNESS_TIMEOUT_S)
        except RefusedError as error:
            return error.code == RECENTLY_ANSWERED
        except TransportError:
            return None
        return True
