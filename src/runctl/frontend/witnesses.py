"""Tells a front-end that is down from a writer that is cut off, by asking other servers to poll that front-end."""

import asyncio

from runctl.frontend.clock import POLL_TIMEOUT_S
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import NodeSpec, SlotSpec, select_spread_nodes
from runctl.node.context import NodeContext
from runctl.protocol.clock import PollFrontend
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

# The code of a refused poll if the front-end has answered the witness's own reads, so that its link is only lossy.
RECENTLY_ANSWERED = "recently_answered"
WITNESS_COUNT = 6
WITNESS_TIMEOUT_S = 2 * POLL_TIMEOUT_S


class FrontendWitnesses:
    """A witness is a readout process on another server that is cabled to the slot. No controller takes part."""

    def __init__(self, context: NodeContext) -> None:
        self._spec = context.spec
        self._server = context.node.server
        self._peers = PeerPool(context.network)

    def close(self) -> None:
        self._peers.close()

    async def confirm_outage(self, slot: SlotSpec) -> bool:
        """Return whether no witness reaches the front-end of `slot`, and most racks, with the caller's, say so.

        Racks that are cut off together confirm each other's view. So each rack counts once, half of them do not
        suffice, and neither does the caller's power row alone, which may be behind one switch.
        """
        witnesses = self._select_witnesses(slot)
        results = await asyncio.gather(*(self._poll_through(witness.address, slot.frontend) for witness in witnesses))
        asked = [witness.server for witness in witnesses]
        confirming = [server for server, result in zip(asked, results, strict=True) if result is False]
        if any(results) or (asked and not confirming):
            return False
        racks, confirming_racks = ({server.rack for server in (self._server, *group)} for group in (asked, confirming))
        rows, confirming_rows = ({server.row for server in (self._server, *group)} for group in (asked, confirming))
        return 2 * len(confirming_racks) > len(racks) and len(confirming_rows) >= min(2, len(rows))

    def _select_witnesses(self, slot: SlotSpec) -> list[NodeSpec]:
        nodes = [
            node
            for node in self._spec.list_nodes(NodeKind.READOUT)
            if node.server.name != self._server.name and self._spec.is_cabled(slot.slot, node.server.name)
        ]
        other_racks = [node for node in nodes if node.server.rack != self._server.rack]
        return select_spread_nodes(other_racks or nodes, self._server.name, WITNESS_COUNT)

    async def _poll_through(self, witness: Address, frontend: Address) -> bool | None:
        """Return whether `frontend` answered `witness`, or None if `witness` itself did not answer."""
        try:
            await self._peers.call(witness, PollFrontend(frontend), WITNESS_TIMEOUT_S)
        except RefusedError as error:
            return error.code == RECENTLY_ANSWERED
        except TransportError:
            return None
        return True
