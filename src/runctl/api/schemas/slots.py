"""Servers, slots and their placement."""

from pydantic import Field

from runctl.api.schemas.base import CommandRequest, JsonTick, ResponseModel
from runctl.api.schemas.events import EventInfo
from runctl.model.identifiers import SlotId, Stream
from runctl.model.names import MAX_SLOT_COUNT


class ServerInfo(ResponseModel):
    """`state` is ready, probation, draining, drained, off (drained and silent), down, or unknown if nobody can tell."""

    name: str
    site: str
    rack: str
    row: str | None
    roles: list[str]
    state: str
    slot_capacity: int
    slot_count: int
    # False while the server's cell has no active controller. Earlier clients cannot read a null `slot_count`.
    is_slot_count_known: bool = True
    # It is ready and has no slot, although it is cabled to one whose server has several.
    is_rebalance_target: bool = False


class ServerDescription(ServerInfo):
    host: str
    base_port: int
    labels: dict[str, str]
    owned_slots: list[SlotId]
    stored_slots: list[SlotId]
    events: list[EventInfo]


class SlotInfo(ResponseModel):
    """`saved_tick` is the highest of `saved_ticks`. `server`, `process` and `pid` are null while it is unowned.
    `pid` is null too while a restarted owner saves under a reserved epoch.

    Below a stream's entry in `final_ticks`, no range is pending and no fragment's epoch changes.
    """

    slot: SlotId
    module: str
    epoch: int
    state: str
    server: str | None
    process: str | None
    pid: int | None
    standby_server: str | None
    auxiliary_server: str | None = None
    move_count: int
    storage_servers: list[str]
    saved_tick: JsonTick
    saved_ticks: dict[Stream, JsonTick]
    final_ticks: dict[Stream, JsonTick]
    bytes_per_s: dict[Stream, float]
    # Both are null while the controller has no report that it can confirm.
    unsaved_age_s: float | None
    ring_headroom_s: float | None
    # Above 0 if no controller has answered in time. `state` is then unknown, and the other fields are up to this old.
    age_s: int = 0


class SlotDescription(SlotInfo):
    frontend: str
    events: list[EventInfo]


class SlotMoveInfo(ResponseModel):
    slot: SlotId
    source_server: str | None
    target_server: str
    epoch: int


class MoveResult(ResponseModel):
    moves: list[SlotMoveInfo]


class MoveRequest(CommandRequest):
    """Without `target_server`, placement chooses another server."""

    slots: list[SlotId] = Field(min_length=1, max_length=MAX_SLOT_COUNT)
    target_server: str | None = None
