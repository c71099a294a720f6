"""The cluster's status."""

from datetime import datetime

from pydantic import Field

from runctl.api.schemas.base import JsonTick, ResponseModel
from runctl.api.schemas.triggers import TriggerStatistics
from runctl.model.health import Health
from runctl.model.identifiers import SlotId


class ConditionInfo(ResponseModel):
    key: str
    health: Health
    cause: str
    remedy: str
    slots: list[SlotId]


class ExclusionStatus(ResponseModel):
    slots: list[SlotId]
    applies_to_dumps: bool
    operator: str
    reason: str


class PartitionStatus(ResponseModel):
    """`state` is "unknown" on an API server that has not reached etcd since it started.

    `triggers` is of the open run, and is a few seconds old. It is absent if the run takes none, or if unknown.
    """

    name: str
    state: str
    health: Health
    run_number: int | None
    modules: list[str]
    triggers: TriggerStatistics | None = Field(default=None, exclude_if=lambda value: value is None)


class OpenDump(ResponseModel):
    """A dump or drill whose window has not ended. `number` is null until etcd records it."""

    number: int | None = None
    is_drill: bool
    start_tick: JsonTick
    stop_tick: JsonTick
    cancelled_by: str = ""


class FollowerInfo(ResponseModel):
    """`lag_s` is the most seconds of saved data that any one of the replica's slots has after its checkpoint."""

    name: str
    process: str
    slot_count: int
    lag_s: float


class ServerRings(ResponseModel):
    """The rings of `slots` are in the memory of `server`, so those slots lose data if it fails."""

    server: str
    slots: list[SlotId]


class ClusterStatus(ResponseModel):
    """`health` is the worst partition's. `reasons` describe the `conditions` that lower it, each after its root cause.

    Figures are null without an active controller. If `is_store_available` is false, run state is the last known.
    `tolerated_rack_loss_count` is 0, 1 or 2: how many more racks may fail together, even without a control plane,
    while every included slot goes on saving.
    """

    name: str
    health: Health
    reasons: list[str]
    conditions: list[ConditionInfo]
    excluded: list[SlotId]
    exclusions: list[ExclusionStatus]
    partitions: list[PartitionStatus]
    dump_number: int | None
    open_dumps: list[OpenDump] = []
    active_controller: str | None
    # For each cell, the server of its active controller.
    cell_controllers: list[str | None] = []
    store_leader: str | None
    is_store_available: bool
    api_server: str
    generation: int
    observed_generation: int | None = None
    term: int | None = None
    present_tick: JsonTick | None = None
    bytes_per_s: float | None = None
    max_unsaved_age_s: float | None = None
    min_ring_headroom_s: float | None = None
    stale_write_count: int | None = None
    tolerated_rack_loss_count: int | None = None
    followers: list[FollowerInfo] = []
    server_rings: list[ServerRings] = []
    unacknowledged_alarm_count: int
    history_position: str | None = None

    def is_dump_in_progress(self, includes_drills: bool = True) -> bool | None:
        """Return None if that is unknown: without etcd, only another API server may know of an alert."""
        dumps = [dump for dump in self.open_dumps if includes_drills or not dump.is_drill]
        if self.is_store_available and all(partition.state != "unknown" for partition in self.partitions):
            return bool(dumps)
        # A recorded dump stays in `open_dumps` until etcd returns, even after its window.
        is_open = any(self.present_tick is None or self.present_tick < dump.stop_tick for dump in dumps)
        return is_open or None


class StatusSample(ResponseModel):
    """`time` and `age_s` are by the detector clock. The headroom is the lowest since the previous sample."""

    time: datetime
    age_s: float
    bytes_per_s: float
    min_ring_headroom_s: float


class ConsoleSettings(ResponseModel):
    endpoints: list[str]
    ring_depth_s: float
    slot_count: int
    replica_count: int
    utc_offset_s: int
