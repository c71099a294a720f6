"""The event log and the logbook."""

from datetime import datetime

from pydantic import Field

from runctl.api.schemas.base import CommandRequest, NonBlankText, ResponseModel

DEFAULT_ROW_LIMIT = 1000
MAX_ROW_LIMIT = 100_000


class HistoryRow(ResponseModel):
    # Set in a listing. Pass it as `before` to get the older rows.
    id: str | None = None


class EventInfo(HistoryRow):
    time: datetime
    kind: str
    actor: str
    message: str
    slots: list[int]
    servers: list[str]
    run_number: int | None
    dump_number: int | None
    min_ring_headroom_s: float | None = None


class LogbookNote(HistoryRow):
    time: datetime
    author: str
    text: str
    run_number: int | None


class AddNoteRequest(CommandRequest):
    text: NonBlankText
    run_number: int | None = Field(default=None, ge=1, lt=2**63)
