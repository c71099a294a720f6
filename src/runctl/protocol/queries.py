"""Requests to the run controller about health and servers, and to the cells' controllers about slots and logs."""

from bisect import bisect_right
from enum import StrEnum
from operator import itemgetter
from typing import ClassVar

from msgspec import Struct

from runctl.model.extents import Extent
from runctl.model.followers import FollowerStatus
from runctl.model.gaps import Gap
from runctl.model.health import Condition
from runctl.model.identifiers import Address, Epoch, SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange
from runctl.protocol.base import Message, Request
from runctl.protocol.leases import CaptureState


class HealthReport(Message, kw_only=True):
    # A condition can quote the last line of a process's output.
    is_confidential: ClassVar[bool] = True
    controller_server: str
    term: int
    observed_generation: int
    present_tick: Tick | None
    conditions: list[Condition]
    # None while the rate of an included slot is unknown.
    bytes_per_s: float | None
    # Both are None while the lag of any slot is unknown.
    max_unsaved_age_s: float | None
    min_ring_headroom_s: float | None
    # None while any cell has no current summary.
    stale_write_count: int | None
    tolerated_rack_loss_count: int | None = None
    followers: list[FollowerStatus] = []
    # For each cell, the server of its active controller, or None if the cell has no current summary.
    cell_controllers: list[str | None] = []
    # The report was current this long after its request had arrived.
    held_s: float = 0.0


class GetHealth(Request[HealthReport]):
    # The newest version of the schedule that the caller has read from etcd.
    schedule_version: int = 0
    # The same for the configuration. A controller that lacks it does not report `healthy`.
    spec_generation: int = 0


class SlotStatus(Struct, kw_only=True):
    slot: SlotId
    module: str
    epoch: Epoch
    # None if the controller does not hear the slot's writers, but may be at fault itself.
    state: CaptureState | None
    server: str | None
    process: str | None
    pid: int | None
    standby_server: str | None
    auxiliary_server: str | None = None
    move_count: int
    storage_servers: list[str]
    saved_ticks: dict[Stream, Tick]
    final_ticks: dict[Stream, Tick] = {}
    bytes_per_s: dict[Stream, float]
    unsaved_age_s: float | None
    ring_headroom_s: float | None


class SlotStatusList(Message):
    slots: list[SlotStatus]


class GetSlots(Request[SlotStatusList]):
    # None means every slot.
    slot: SlotId | None = None


class ServerState(StrEnum):
    READY = "ready"
    # Usable only when no other server has capacity, because it failed recently.
    PROBATION = "probation"
    DRAINING = "draining"
    DRAINED = "drained"
    # It is drained and does not answer, which is no failure.
    OFF = "off"
    DOWN = "down"
    # The controller does not hear it, but may be at fault itself.
    UNKNOWN = "unknown"


class ServerStatus(Struct, kw_only=True):
    name: str
    site: str
    rack: str
    row: str | None
    roles: list[str]
    state: ServerState
    slot_capacity: int
    slot_count: int
    # False while the server's cell has no current summary.
    is_slot_count_known: bool = True
    is_rebalance_target: bool = False


class ServerStatusList(Message):
    servers: list[ServerStatus]


class GetServers(Request[ServerStatusList]):
    pass


class LogLayout(Struct, kw_only=True):
    """Where one log is stored. An untrimmed tick before `saved_tick` that no field lists is `not_requested`."""

    slot: SlotId
    stream: Stream
    # Ticks before this one have been archived and deleted from the storage nodes.
    trimmed_tick: Tick
    # The end of the last extent or loss. Later requested ticks are pending.
    saved_tick: Tick
    # The committed and the reported extents that overlap the requested range: disjoint, in order, and with the epochs
    # that readers show.
    extents: list[Extent]
    # The losses in the requested range: disjoint and in order. A `storage_lost` one can overlap an extent, and then
    # applies.
    losses: list[Gap]
    # The ranges before `saved_tick` that are neither saved nor decided as gaps, in order.
    pending: list[TickRange] = []
    # If all nodes of one of `extents` are down: the nodes to which a writer may have saved its ticks again.
    fallback_nodes: list[str] = []

    def find_readable_end(self, start_tick: Tick) -> Tick:
        """Return the end of the saved range from `start_tick`. It is not after `start_tick` if that is pending."""
        index = bisect_right(self.pending, start_tick, key=itemgetter(1))
        return min(self.saved_tick, self.pending[index][0]) if index < len(self.pending) else self.saved_tick


class LogLayoutList(Message):
    layouts: list[LogLayout]
    # Both cover only the nodes that `layouts` list.
    storage_addresses: dict[str, Address]
    unavailable_nodes: list[str]


class GetLogLayouts(Request[LogLayoutList], kw_only=True):
    # None means all.
    slots: list[SlotId] | None = None
    stream: Stream | None = None
    start_tick: Tick = MIN_TICK
    end_tick: Tick = MAX_TICK


class SlotMove(Struct):
    slot: SlotId
    source_server: str | None
    target_server: str
    epoch: Epoch


class SlotMoveList(Message):
    moves: list[SlotMove]


class SlotOrigin(Struct):
    slot: SlotId
    server: str | None
    epoch: Epoch


class MoveSlots(Request[SlotMoveList]):
    slots: list[SlotId]
    # None lets placement choose another server.
    target_server: str | None
    operator: str
    excluded_servers: list[str] = []
    # The leases at the request's first attempt. A slot that has a later epoch is not moved again.
    origins: list[SlotOrigin] = []
    # Only check that the slots can move.
    is_dry_run: bool = False
    # The request is refused once the command at this etcd key has finished.
    command_key: str | None = None
    # Other cells receive the command's remaining slots.
    is_partial: bool = False


class RebalanceSlots(Request[SlotMoveList]):
    operator: str
    # The request is refused once the command at this etcd key has finished.
    command_key: str | None = None
