"""Sends each request about slots to the controllers of their cells, and joins the replies.

So a caller sees one cluster, and a cell without a controller fails only the requests that name one of its slots.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from operator import attrgetter
from typing import Any

from msgspec.structs import replace

from runctl.model.health import format_slots
from runctl.model.identifiers import CellId, SlotId
from runctl.model.slot_ranges import expand_slots
from runctl.model.spec import FIRST_CELL, ClusterSpec
from runctl.node.controller_client import DEFAULT_CALL_TIMEOUT_S, ControllerClient
from runctl.protocol.base import Message, ReplyT, Request
from runctl.protocol.cells import CellDirectory, CellRoute
from runctl.protocol.queries import (
    GetLogLayouts,
    GetSlots,
    LogLayoutList,
    MoveSlots,
    RebalanceSlots,
    SlotMove,
    SlotMoveList,
    SlotStatusList,
)
from runctl.transport.connection import INTERNAL_ERROR
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

ControllerCall = Callable[[Request[Any], float], Coroutine[Any, Any, Any]]


def build_cell_directory(spec: ClusterSpec) -> CellDirectory:
    return CellDirectory(
        [
            CellRoute(spec.cells[cell].slot_ranges, [node.address for node in spec.list_controllers(cell)])
            for cell in spec.cell_ids
        ]
    )


class CellClient:
    def __init__(self, peers: PeerPool, spec: ClusterSpec) -> None:
        self._peers = peers
        self._controllers: dict[CellId, ControllerClient] = {}
        self.set_directory(build_cell_directory(spec))

    def set_directory(self, directory: CellDirectory) -> None:
        previous, self._controllers = self._controllers, {}
        self._cells_by_slot: dict[SlotId, CellId] = {}
        for index, route in enumerate(directory.routes):
            cell = CellId(index)
            self._controllers[cell] = previous.get(cell) or ControllerClient(self._peers, [])
            self._controllers[cell].addresses = route.controllers
            self._cells_by_slot |= dict.fromkeys(expand_slots(route.slot_ranges), cell)

    async def call_cell(
        self, cell: CellId, request: Request[ReplyT], timeout_s: float = DEFAULT_CALL_TIMEOUT_S
    ) -> ReplyT:
        return await self._controllers[cell].call(request, timeout_s)

    async def call_all_cells(self, request: Request[ReplyT], timeout_s: float = DEFAULT_CALL_TIMEOUT_S) -> list[ReplyT]:
        return await asyncio.gather(*(self.call_cell(cell, request, timeout_s) for cell in self._controllers))

    async def call_available_cells(
        self,
        cells: Iterable[CellId],
        request: Request[ReplyT],
        timeout_s: float = DEFAULT_CALL_TIMEOUT_S,
        max_timeout_s: float = 0.0,
    ) -> dict[CellId, ReplyT]:
        """Return the replies of those `cells` that answer. The caller must treat the others' slots as unknown."""
        replies: dict[CellId, ReplyT] = {}

        async def fetch_reply(cell: CellId) -> None:
            with contextlib.suppress(TransportError):
                replies[cell] = await self._controllers[cell].call(request, timeout_s, max_timeout_s)

        await asyncio.gather(*map(fetch_reply, cells))
        return replies

    async def get_slots(self, request: GetSlots, timeout_s: float) -> SlotStatusList:
        slots = [status for reply in await self.call_all_cells(request, timeout_s) for status in reply.slots]
        return SlotStatusList(sorted(slots, key=attrgetter("slot")))

    async def get_log_layouts(self, request: GetLogLayouts, timeout_s: float) -> LogLayoutList:
        if request.slots is None:
            replies = await self.call_all_cells(request, timeout_s)
        else:
            groups = self._group_slots(request.slots).items()
            replies = await asyncio.gather(
                *(self.call_cell(cell, replace(request, slots=slots), timeout_s) for cell, slots in groups)
            )
        return LogLayoutList(
            [layout for reply in replies for layout in reply.layouts],
            {node: address for reply in replies for node, address in reply.storage_addresses.items()},
            sorted({node for reply in replies for node in reply.unavailable_nodes}),
        )

    async def move_slots(self, request: MoveSlots | RebalanceSlots, timeout_s: float) -> SlotMoveList:
        requests = dict.fromkeys(self._controllers, request)
        if isinstance(request, MoveSlots):
            requests = {
                cell: replace(
                    request,
                    slots=slots,
                    origins=[origin for origin in request.origins if origin.slot in slots],
                    is_partial=len(slots) < len(request.slots),
                )
                for cell, slots in self._group_slots(request.slots).items()
            }
        moves: list[SlotMove] = []
        errors: list[TransportError] = []

        async def move_in_cell(cell: CellId) -> None:
            try:
                moves.extend((await self.call_cell(cell, requests[cell], timeout_s)).moves)
            except TransportError as error:
                errors.append(error)

        await asyncio.gather(*map(move_in_cell, requests))
        if errors and moves:
            # A plain refusal would tell the operator that nothing has changed.
            moved_slots = format_slots(move.slot for move in moves)
            raise RefusedError(f"only slots {moved_slots} have moved: {errors[0]}", INTERNAL_ERROR)
        if errors:
            raise errors[0]
        return SlotMoveList(sorted(moves, key=attrgetter("slot")))

    def find_cell(self, slot: SlotId) -> CellId:
        return self._cells_by_slot.get(slot, FIRST_CELL)

    def _group_slots(self, slots: Iterable[SlotId]) -> dict[CellId, list[SlotId]]:
        groups: defaultdict[CellId, list[SlotId]] = defaultdict(list)
        for slot in slots:
            groups[self.find_cell(slot)].append(slot)
        return groups


class ControlPlaneClient:
    """Requests about slots go to their cells, and all others to the run controller."""

    def __init__(self, call_run_controller: ControllerCall, cells: CellClient) -> None:
        self._call_run_controller = call_run_controller
        self.cells = cells
        self._cell_calls: dict[type[Message], Callable[[Any, float], Awaitable[Any]]] = {
            GetSlots: cells.get_slots,
            GetLogLayouts: cells.get_log_layouts,
            MoveSlots: cells.move_slots,
            RebalanceSlots: cells.move_slots,
        }

    async def call(self, request: Request[ReplyT], timeout_s: float = DEFAULT_CALL_TIMEOUT_S) -> ReplyT:
        reply: ReplyT = await self._cell_calls.get(type(request), self._call_run_controller)(request, timeout_s)
        return reply
