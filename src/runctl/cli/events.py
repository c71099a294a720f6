"""Commands for the event log and the logbook."""

from typing import Annotated

import typer

from runctl.api.schemas.events import DEFAULT_ROW_LIMIT
from runctl.cli.options import (
    LimitOption,
    RequestIdOption,
    SearchOption,
    SinceOption,
    UntilOption,
    create_client,
    parse_optional_time,
)
from runctl.cli.output import print_notice, print_result, print_table

EVENT_COLUMNS = ("time", "kind", "actor", "message")
NOTE_COLUMNS = ("time", "author", "run_number", "text")

_RunFilter = Annotated[int | None, typer.Option("--run", metavar="N", help="Only those about this run.")]


def list_events(
    since: SinceOption = None,
    until: UntilOption = None,
    limit: LimitOption = None,
    kind: Annotated[str | None, typer.Option(help="Only events of this kind.")] = None,
    run_number: _RunFilter = None,
    search: SearchOption = None,
) -> None:
    """List who did what, and what the controller decided."""
    events = create_client().list_events(
        parse_optional_time(since),
        until=parse_optional_time(until),
        limit=limit,
        kind=kind,
        run_number=run_number,
        search=search,
    )
    print_table(events, EVENT_COLUMNS)
    if not (since or limit) and len(events) == DEFAULT_ROW_LIMIT:
        print_notice(f"These are the newest {DEFAULT_ROW_LIMIT} events; use --since or --limit for older ones.")


def list_notes(
    since: SinceOption = None, limit: LimitOption = None, run_number: _RunFilter = None, search: SearchOption = None
) -> None:
    """Show the logbook."""
    print_table(
        create_client().list_notes(parse_optional_time(since), limit=limit, run_number=run_number, search=search),
        NOTE_COLUMNS,
    )


def add_note(
    text: str,
    run_number: Annotated[int | None, typer.Option("--run", metavar="N", help="The run that it is about.")] = None,
    request_id: RequestIdOption = None,
) -> None:
    """Add a note to the logbook."""
    print_result(create_client().add_note(text, run_number=run_number, request_id=request_id), "Added the note.")
