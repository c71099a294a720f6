"""Ends the capture of a proposal whose transaction was refused or lost."""

import asyncio
from contextlib import closing, suppress

from runctl.model.identifiers import NodeKind
from runctl.model.spec import list_server_nodes
from runctl.node.context import NodeContext
from runctl.node.signals import Signal
from runctl.protocol.windows import WithdrawProposals
from runctl.runs.proposals import PROPOSAL_TIMEOUT_S, HeldProposals
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool


async def withdraw_overdue_proposals(context: NodeContext, held: HeldProposals, proposal_added: Signal) -> None:
    """A writer has no connection to the run controller, so its agent passes the request on."""
    [agent] = list_server_nodes(context.node.server, NodeKind.AGENT)
    with closing(PeerPool(context.network)) as peers:
        while True:
            await proposal_added.wait()
            while version := held.proposed_version:
                await asyncio.sleep(PROPOSAL_TIMEOUT_S)
                if held.proposed_version == version:
                    with suppress(TransportError):
                        (await peers.connect(agent.address, PROPOSAL_TIMEOUT_S)).send(WithdrawProposals(version))
