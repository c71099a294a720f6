"""Client methods for the event log, incidents and the logbook."""

from datetime import datetime

from runctl.api.schemas.events import DEFAULT_ROW_LIMIT, AddNoteRequest, EventInfo, LogbookNote
from runctl.api.schemas.incidents import IncidentReport
from runctl.client.base import ClientBase, build_command
from runctl.client.paging import collect_pages


class EventMethods(ClientBase):
    def list_events(
        self,
        since: datetime | None = None,
        *,
        until: datetime | None = None,
        limit: int | None = None,
        kind: str | None = None,
        slot: int | None = None,
        server: str | None = None,
        run_number: int | None = None,
        before: str | None = None,
        search: str | None = None,
    ) -> list[EventInfo]:
        """Return the newest `limit` events, oldest first. The default is all since `since`, or else 1,000."""
        filters = {"kind": kind, "slot": slot, "server": server, "run": run_number, "search": search}

        def read_page(row_count: int, oldest: EventInfo | None) -> list[EventInfo]:
            page = {"since": since, "until": until, "limit": row_count, "before": oldest.id if oldest else before}
            return self.get("/events", list[EventInfo], {**page, **filters})

        return collect_pages(read_page, DEFAULT_ROW_LIMIT if limit is None and since is None else limit)

    def report_incidents(self, since: datetime | None = None, until: datetime | None = None) -> IncidentReport:
        """Explain the failovers, delays and losses that the running writers remember, without a control plane."""
        return self.get("/incidents", IncidentReport, {"since": since, "until": until})

    def list_notes(
        self,
        since: datetime | None = None,
        *,
        limit: int | None = None,
        run_number: int | None = None,
        before: str | None = None,
        search: str | None = None,
    ) -> list[LogbookNote]:
        filters = {"run": run_number, "before": before, "search": search}
        return self.get("/logbook", list[LogbookNote], {"since": since, "limit": limit, **filters})

    def add_note(self, text: str, *, run_number: int | None = None, request_id: str | None = None) -> LogbookNote:
        body = build_command(AddNoteRequest, request_id, text=text, run_number=run_number)
        return self.post("/logbook", LogbookNote, body)
