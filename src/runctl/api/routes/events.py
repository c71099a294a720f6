"""The event log and the logbook."""

import secrets
import time

from fastapi import APIRouter

from runctl.api.auth import Operator, Viewer
from runctl.api.commands import Decision, commit_command
from runctl.api.context import Context
from runctl.api.history import HistoryQuery, read_history
from runctl.api.schemas.base import NormalizedName
from runctl.api.schemas.events import AddNoteRequest, EventInfo, LogbookNote
from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import LOGBOOK, LogbookRecord
from runctl.model.events import Event

router = APIRouter()


@router.get("/events")
async def list_events(
    context: Context,
    _: Viewer,
    selection: HistoryQuery,
    kind: str | None = None,
    slot: int | None = None,
    server: NormalizedName | None = None,
    run: int | None = None,
) -> list[EventInfo]:
    """List operators' actions and the controller's decisions, oldest first."""

    def matches_filters(event: Event) -> bool:
        return (
            kind in (None, event.kind)
            and run in (None, event.run_number)
            and slot in (None, *event.slots)
            and server in (None, *event.servers)
        )

    predicate = None if {kind, slot, server, run} == {None} else matches_filters
    return list(map(EventInfo.model_validate, await read_history(context.store, EVENTS, selection, predicate)))


@router.get("/logbook")
async def list_notes(context: Context, _: Viewer, selection: HistoryQuery, run: int | None = None) -> list[LogbookNote]:
    """List logbook notes, oldest first."""
    records = await read_history(context.store, LOGBOOK, selection, lambda note: run in (None, note.run_number))
    return list(map(LogbookNote.model_validate, records))


@router.post("/logbook")
async def add_note(context: Context, principal: Operator, request: AddNoteRequest) -> LogbookNote:
    """Add a logbook note. Notes are never changed or deleted."""

    async def decide_note() -> Decision[LogbookNote]:
        note = LogbookRecord(time=time.time(), author=principal.name, text=request.text, run_number=request.run_number)
        key = LOGBOOK.build_key(int(note.time * 1e6), secrets.token_hex(4))
        return Decision(LogbookNote.model_validate(note), puts={key: LOGBOOK.encode(note)})

    return await commit_command(context, principal, "logbook_note", request, LogbookNote, decide_note)
