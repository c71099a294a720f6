"""Failovers, delays and losses, as the writers and agents remember them."""

from datetime import datetime
from enum import StrEnum

from runctl.api.schemas.base import ResponseModel


class Resource(StrEnum):
    """What failed or was too slow."""

    SERVER = "server"
    PROCESS = "process"
    CPU = "cpu"
    DISK = "disk"
    NETWORK = "network"
    FRONTEND = "frontend"
    STORAGE_SPACE = "storage_space"
    SLOT_CAPACITY = "slot_capacity"
    UNKNOWN = "unknown"


class IncidentCause(ResponseModel):
    resource: Resource
    servers: list[str]
    description: str


class Incident(ResponseModel):
    """Its times are on the API server's clock."""

    # When the oldest affected tick began to wait. The fault came at most one flush interval later.
    fault_time: datetime
    # The seconds from then until the first writer reacted, until every slot that was taken over had been saved once,
    # and until no tick was late any more. Each is null if that has not happened, or if nothing had to be saved.
    detection_s: float | None
    first_save_s: float | None
    catch_up_s: float | None
    end_time: datetime
    is_ongoing: bool
    worst_slot: int | None
    peak_unsaved_age_s: float
    min_ring_headroom_s: float | None
    # That of the first of `causes`.
    limiting_resource: Resource
    causes: list[IncidentCause]
    taken_over_slots: list[int]
    # A writer has recorded a loss for these. Another may have saved those ticks, so `GET /gaps` has the final word.
    overrun_slots: list[int]


class IncidentReport(ResponseModel):
    # Oldest first.
    incidents: list[Incident]
    # Their agents or writers did not answer, so their histories are missing.
    unreachable_servers: list[str]
