"""The event log and the logbook."""

import secrets
import time

from fastapi import APIRouter
from msgspec.structs import asdict

from runctl.api.schemas.base import NormalizedName
from runctl.api.schemas.events import AddNoteRequest, EventInfo, LogbookNote
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import Decision, commit_command
from runctl.api_server.context import Context
from runctl.api_server.history import HistoryQuery, read_history_with_ids
from runctl.api_server.run_registry import read_numbered_record
from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import LOGBOOK, LogbookRecord
from runctl.model.events import Event
from runctl.runs.tables import RUNS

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
    rows = await read_history_with_ids(context.store, EVENTS, selection, predicate, _format_event)
    return [EventInfo(id=row_id, **asdict(event)) for row_id, event in rows]


@router.get("/logbook")
async def list_notes(context: Context, _: Viewer, selection: HistoryQuery, run: int | None = None) -> list[LogbookNote]:
    """List logbook notes, oldest first."""
    rows = await read_history_with_ids(
        context.store, LOGBOOK, selection, lambda note: run in (None, note.run_number), _format_note
    )
    return [LogbookNote(id=row_id, **asdict(note)) for row_id, note in rows]


@router.post("/logbook")
async def add_note(context: Context, principal: Operator, request: AddNoteRequest) -> LogbookNote:
    """Add a logbook note. Notes are never changed or deleted."""

    async def decide_note() -> Decision[LogbookNote]:
        if request.run_number is not None:
            await read_numbered_record(context, RUNS, request.run_number)
        note = LogbookRecord(time=time.time(), author=principal.name, text=request.text, run_number=request.run_number)
        key = LOGBOOK.build_key(int(note.time * 1e6), secrets.token_hex(4))
        return Decision(
            LogbookNote(id=key.removeprefix(LOGBOOK.prefix), **asdict(note)), puts={key: LOGBOOK.encode(note)}
        )

    return await commit_command(context, principal, "logbook_note", request, LogbookNote, decide_note)


def _format_event(event: Event) -> str:
    # The console shows a cleared alarm as "Recovered: KEY has cleared".
    kind = "alarm_cleared Recovered: has" if event.kind == "alarm_cleared" else event.kind
    return " ".join([kind, event.actor, event.message, *event.servers])


def _format_note(note: LogbookRecord) -> str:
    return f"{note.author} {note.text} {note.run_number or ''}"
