"""Tells a front-end that is down from a writer that is cut off, by asking other servers to poll that front-end."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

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
WITNESS_COUNT = 6
WITNESS_TIMEOUT_S = 2 * POLL_TIMEOUT_S


def select_witnesses(spec: ClusterSpec, server: ServerSpec, slot: SlotId) -> list[NodeSpec]:
    nodes = [
        node
        for node in spec.list_nodes(NodeKind.READOUT)
        if node.server.name != server.name and spec.is_cabled(slot, node.server.name)
    ]
    other_racks = [node for node in nodes if node.server.rack != server.rack]
    return select_spread_nodes(other_racks or nodes, server.name, WITNESS_COUNT)


def build_witness_list(spec: ClusterSpec, request: GetWitnesses) -> WitnessList:
    server = spec.servers_by_name.get(request.server)
    if server is None or spec.generation <= request.generation:
        return WitnessList(spec.generation, None)
    return WitnessList(spec.generation, select_witnesses(spec, server, request.slot))


class FrontendWitnesses:
    """A witness is a readout process on another server that is cabled to the slot. A poll needs no controller."""

    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._server = context.node.server
        self._peers = PeerPool(context.network)
        # The witnesses of a later generation than `_spec`, with which this process started.
        self._updates: dict[SlotId, WitnessList] = {}
        self._doubtful_slots: set[SlotId] = set()
        self._refresh_requested = Signal()

    def close(self) -> None:
        self._peers.close()

    async def confirm_outage(self, slot: SlotSpec) -> bool:
        """Return whether no witness reaches the front-end of `slot`, and most racks, with the caller's, say so.

        Racks that are cut off together confirm each other's view. So each rack counts once, half of them do not
        suffice, and neither does the caller's power row alone, which may be behind one switch.
        """
        witnesses = self._select_witnesses(slot)
        results = await asyncio.gather(*(self._poll_through(witness.address, slot.frontend) for witness in witnesses))
        if None in results:
            self._doubtful_slots.add(slot.slot)
            self._refresh_requested.notify()
        asked = [witness.server for witness in witnesses]
        confirming = [server for server, result in zip(asked, results, strict=True) if result is False]
        if any(results) or (asked and not confirming):
            return False
        racks, confirming_racks = ({server.rack for server in (self._server, *group)} for group in (asked, confirming))
        rows, confirming_rows = ({server.row for server in (self._server, *group)} for group in (asked, confirming))
        return 2 * len(confirming_racks) > len(racks) and len(confirming_rows) >= min(2, len(rows))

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
        if (update := self._updates.get(slot.slot)) and update.nodes is not None:
            return update.nodes
        return select_witnesses(self._spec, self._server, slot.slot)

    async def _poll_through(self, witness: Address, frontend: Address) -> bool | None:
        """Return whether `frontend` answered `witness`, or None if `witness` itself did not answer."""
        try:
            await self._peers.call(witness, PollFrontend(frontend), WITNESS_TIMEOUT_S)
        except RefusedError as error:
            return error.code == RECENTLY_ANSWERED
        except TransportError:
            return None
        return True
