"""Commands for servers, slots and their placement."""

from typing import Annotated

import typer

from runctl.api.schemas.slots import MoveResult, ServerInfo, SlotInfo
from runctl.api.targets import parse_slots_argument
from runctl.cli.events import EVENT_COLUMNS
from runctl.cli.options import RequestIdOption, create_client
from runctl.cli.output import Column, format_fields, format_table, print_result, print_table
from runctl.model.formatting import format_bytes
from runctl.model.health import format_slots


def _format_rate(slot: SlotInfo) -> str:
    return f"{format_bytes(sum(slot.bytes_per_s.values()))}/s"


def list_servers() -> None:
    """List the servers."""
    slot_count: Column[ServerInfo] = "slot_count", lambda row: row.slot_count if row.is_slot_count_known else "unknown"
    columns: list[Column[ServerInfo]] = ["name", "site", "rack", "state", slot_count, "slot_capacity", "roles"]
    print_table(create_client().list_servers(), columns)


def list_slots(
    by_rate: Annotated[bool, typer.Option("--by-rate", help="List the busiest slots first.")] = False,
) -> None:
    """List the slots with their owners, progress and rates."""
    slots = create_client().list_slots()
    if by_rate:
        slots.sort(key=lambda slot: sum(slot.bytes_per_s.values()), reverse=True)
    columns: list[Column[SlotInfo]] = [
        "slot",
        "module",
        "state",
        "epoch",
        "server",
        "pid",
        "standby_server",
        "storage_servers",
    ]
    columns += [("rate", _format_rate), "unsaved_age_s", "ring_headroom_s"]
    if any(slot.age_s for slot in slots):
        columns.append("age_s")
    print_table(slots, columns)


def describe_server(name: str) -> None:
    """Show a server with its slots and its latest events."""
    server = create_client().describe_server(name)
    fields = server.model_dump(exclude={"events"}) | {
        "labels": [f"{key}={value}" for key, value in server.labels.items()],
        "owned_slots": format_slots(server.owned_slots),
        "stored_slots": format_slots(server.stored_slots),
    }
    print_result(server, f"{format_fields(fields)}\n\n{format_table(server.events, EVENT_COLUMNS)}")


def describe_slot(number: int) -> None:
    """Show a slot with the latest decisions about it and their reasons."""
    slot = create_client().describe_slot(number)
    fields = slot.model_dump(exclude={"events", "saved_tick", "saved_ticks", "final_ticks", "bytes_per_s"})
    fields |= {f"{stream}_saved_tick": tick for stream, tick in slot.saved_ticks.items()}
    fields |= {f"{stream}_final_tick": tick for stream, tick in slot.final_ticks.items()}
    fields["rate"] = _format_rate(slot)
    print_result(slot, f"{format_fields(fields)}\n\n{format_table(slot.events, EVENT_COLUMNS)}")


def move_slots(
    slots: Annotated[str, typer.Argument(help="Slot numbers and ranges, such as 0-3,7.")],
    target_server: Annotated[
        str | None, typer.Option("--to", metavar="SERVER", help="Default: placement chooses another server.")
    ] = None,
    request_id: RequestIdOption = None,
) -> None:
    """Hand slots over to another server, with no gap."""
    _print_moves(create_client().move_slots(parse_slots_argument(slots), target_server, request_id=request_id))


def rebalance_slots(request_id: RequestIdOption = None) -> None:
    """Spread the slots evenly over the usable servers, with no gap."""
    _print_moves(create_client().rebalance_slots(request_id=request_id))


def _print_moves(result: MoveResult) -> None:
    table = format_table(result.moves, ["slot", "source_server", "target_server", "epoch"])
    print_result(result, table if result.moves else "No slot needed to move.")
