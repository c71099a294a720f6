"""Client methods for servers, slots and their placement."""

from collections.abc import Iterable

from runctl.api.schemas.base import CommandRequest
from runctl.api.schemas.slots import MoveRequest, MoveResult, ServerDescription, ServerInfo, SlotDescription, SlotInfo
from runctl.client.base import ClientBase, build_command, quote_segment
from runctl.model.identifiers import SlotId

# Longer than a change of controller, so that a script rarely gets outdated slots.
SLOT_WAIT_S = 3.0


class SlotMethods(ClientBase):
    def list_servers(self) -> list[ServerInfo]:
        return self.get("/servers", list[ServerInfo])

    def list_slots(self, wait_s: float | None = SLOT_WAIT_S) -> list[SlotInfo]:
        """Each API server waits up to `wait_s` for the controllers. With None, the call takes about a second."""
        return self.get("/slots", list[SlotInfo], {"wait_s": wait_s})

    def describe_server(self, name: str) -> ServerDescription:
        return self.get(f"/servers/{quote_segment(name)}", ServerDescription)

    def describe_slot(self, slot: int) -> SlotDescription:
        return self.get(f"/slots/{slot:d}", SlotDescription, {"wait_s": SLOT_WAIT_S})

    def move_slots(
        self, slots: Iterable[int], target_server: str | None = None, *, request_id: str | None = None
    ) -> MoveResult:
        body = build_command(MoveRequest, request_id, slots=list(map(SlotId, slots)), target_server=target_server)
        return self.post("/slots/move", MoveResult, body)

    def rebalance_slots(self, *, request_id: str | None = None) -> MoveResult:
        return self.post("/slots/rebalance", MoveResult, build_command(CommandRequest, request_id))
