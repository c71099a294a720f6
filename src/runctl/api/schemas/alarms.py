"""Alarms."""

from datetime import datetime

from pydantic import Field

from runctl.api.schemas.base import CommandRequest, NonBlankText
from runctl.api.schemas.events import HistoryRow
from runctl.model.identifiers import SlotId

MAX_SHELVE_DURATION_S = 30 * 86400


class AlarmInfo(HistoryRow):
    """`state` is active, acknowledged, shelved or cleared. `severity` is notice, warning or critical."""

    key: str
    state: str
    severity: str
    cause: str
    remedy: str
    slots: list[SlotId]
    # All affected servers, processes or files, of which `cause` may name only the first few.
    subjects: list[str] = []
    raised_time: datetime
    # When it was last raised, grew or left its shelf. A client that alerts people does so whenever this changes.
    announced_time: datetime
    cleared_time: datetime | None
    acknowledged_by: str | None
    shelved_by: str | None
    shelved_until: datetime | None
    shelve_reason: str


class AlarmRequest(CommandRequest):
    key: NonBlankText


class ShelveAlarmRequest(AlarmRequest):
    duration_s: float = Field(gt=0, le=MAX_SHELVE_DURATION_S)
    reason: NonBlankText
