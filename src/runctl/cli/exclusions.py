"""Commands that exclude and include slots."""

from typing import Annotated

import typer

from runctl.api.schemas.runs import ExclusionInfo
from runctl.api.targets import parse_slots_argument
from runctl.cli.options import RequestIdOption, create_client
from runctl.cli.output import Column, print_table
from runctl.model.health import format_slots

EXCLUSION_COLUMNS: list[Column[ExclusionInfo]] = [
    ("slots", lambda exclusion: format_slots(exclusion.slots)),
    ("excluded_from", lambda exclusion: "runs,dumps" if exclusion.applies_to_dumps else "runs"),
    ("start_tick", lambda exclusion: "after the dump" if exclusion.start_tick is None else exclusion.start_tick),
    "stop_tick",
    "operator",
    "reason",
]

SlotsArgument = Annotated[str | None, typer.Argument(help="Slot numbers and ranges, such as 0-3,7.")]
ModuleOption = Annotated[str | None, typer.Option(metavar="NAME", help="Every slot of a module, instead of SLOTS.")]
ReasonOption = Annotated[str, typer.Option(help="Recorded with your name.")]


def list_exclusions() -> None:
    """List the excluded slots, with who excluded them and why."""
    print_table(create_client().list_exclusions(), EXCLUSION_COLUMNS)


def exclude_slots(
    slots: SlotsArgument = None,
    module: ModuleOption = None,
    reason: ReasonOption = "no reason given",
    keep_in_dumps: Annotated[bool, typer.Option("--keep-in-dumps", help="Exclude from runs only.")] = False,
    request_id: RequestIdOption = None,
) -> None:
    """Stop capturing slots. During a dump, the exclusion starts when the dump ends."""
    slot_ids = [] if slots is None else parse_slots_argument(slots)
    exclusions = create_client().exclude_slots(
        slot_ids, reason, module=module, applies_to_dumps=not keep_in_dumps, request_id=request_id
    )
    print_table(exclusions, EXCLUSION_COLUMNS)


def include_slots(
    slots: SlotsArgument = None,
    module: ModuleOption = None,
    reason: ReasonOption = "",
    request_id: RequestIdOption = None,
) -> None:
    """Capture excluded slots again, and list the remaining exclusions."""
    slot_ids = [] if slots is None else parse_slots_argument(slots)
    exclusions = create_client().include_slots(slot_ids, reason, module=module, request_id=request_id)
    print_table(exclusions, EXCLUSION_COLUMNS)
