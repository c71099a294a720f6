"""The links of a readout process or storage node to its own cell, and to each other cell that uses it."""

import asyncio
from collections.abc import Callable

from runctl.model.identifiers import CellId
from runctl.node.context import NodeContext
from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.protocol.base import Message
from runctl.protocol.membership import JoinCell, LeaveCell
from runctl.transport.connection import Connection, HandlerResult, Router


class CellLinks:
    """Each cell has its own terms, so each has its own ControllerLink. Call `run` in a task; it runs all links."""

    def __init__(self, context: NodeContext, home_link: ControllerLink, router: Router) -> None:
        """`router` is that of `home_link`. It gets the messages of every cell's active controller."""
        home_cell = context.spec.find_node_cell(context.node)
        assert home_cell is not None
        self._context = context
        self._router = router
        self._changed = Signal()
        self.home_cell = home_cell
        self.links = {home_cell: home_link}
        # Called when another cell has stopped using this daemon.
        self.on_leave: Callable[[CellId], None] = lambda cell: None

    async def run(self) -> None:
        tasks: dict[ControllerLink, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                for link in [link for link in tasks if link not in self.links.values()]:
                    tasks.pop(link).cancel()
                for link in self.links.values():
                    if link not in tasks:
                        tasks[link] = group.create_task(link.run())
                await self._changed.wait()

    def find_cell(self, connection: Connection) -> CellId | None:
        """Return the cell whose active controller is the peer of `connection`."""
        return next((cell for cell, link in self.links.items() if link.is_active_connection(connection)), None)

    def broadcast(self, message: Message) -> None:
        for link in self.links.values():
            link.broadcast(message)

    def join_cell(self, _: Connection, request: JoinCell) -> None:
        if request.cell not in self.links:
            self.links[request.cell] = self._create_link(request.cell)
            self._changed.notify()
        if not self.links[request.cell].is_connected:
            self.links[request.cell].addresses = request.controllers

    def _create_link(self, cell: CellId) -> ControllerLink:
        home_link, router = self.links[self.home_cell], _ChainedRouter(self._router)
        router.add(LeaveCell, lambda *_: self._leave_cell(cell))
        link = ControllerLink(self._context, router, is_foreign=True)
        link.on_connect, link.on_leadership = home_link.on_connect, home_link.on_leadership
        link.on_schedule = home_link.accept_direct_schedule
        # A controller that remembers an earlier link of this process would ignore heartbeats that start again from 1.
        link.heartbeat_sequences = home_link.heartbeat_sequences
        link.timing = home_link.timing
        return link

    def _leave_cell(self, cell: CellId) -> None:
        if self.links.pop(cell, None):
            self._changed.notify()
            self.on_leave(cell)


class _ChainedRouter(Router):
    """Passes the messages for which it has no handler to `next_router`."""

    def __init__(self, next_router: Router) -> None:
        super().__init__()
        self._next_router = next_router

    def handle_unrouted(self, connection: Connection, message: Message, /) -> HandlerResult:
        return self._next_router.dispatch_message(connection, message)
