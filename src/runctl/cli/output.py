"""Tables for people and JSON for scripts. Users' text is never interpreted as markup or as terminal controls."""

import json
import re
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any, TypeVar

from runctl.cli.options import GLOBAL_OPTIONS
from runctl.model.formatting import format_bytes as format_bytes
from runctl.model.formatting import format_tick, format_time
from runctl.model.ticks import to_seconds

RowT = TypeVar("RowT")
# An attribute's name, or a heading and a function that computes the cell.
Column = str | tuple[str, Callable[[RowT], object]]

# C0 and C1 controls except tab and newline, line separators, bidirectional overrides and surrogates.
_CONTROL_CHARACTERS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")


def remove_color_codes(text: str) -> str:
    return re.sub(r"\x1b\[[0-9;:]*[mK]", "", text)


def escape_controls(text: str) -> str:
    return _CONTROL_CHARACTERS.sub(lambda match: match[0].encode("unicode_escape").decode(), text)


def format_value(value: object) -> str:
    """Return `value` as one line of text."""
    match value:
        case None | "" | []:
            return "-"
        case bool():
            return "yes" if value else "no"
        case float():
            return f"{value:.2f}"
        case datetime():
            return format_time(value)
        case list() | tuple():
            return ",".join(map(format_value, value))
        case dict():
            return format_value(json.dumps(value, ensure_ascii=False, default=str) if value else None)
        case _:
            return escape_controls(str(value)).replace("\n", "\\n").replace("\t", "\\t")


def build_tick_formatter(start_tick: int, start_time: datetime) -> Callable[[int | None], str | None]:
    """Return a function that writes the ticks of a run or dump as times. The record's start gives the UTC offset."""
    utc_offset_s = round(to_seconds(start_tick) - start_time.timestamp())
    return lambda tick: None if tick is None else format_tick(tick, utc_offset_s)


def format_table(rows: Iterable[RowT], columns: Sequence[Column[RowT]]) -> str:
    """Return one line per row. Cells are never wrapped or truncated, so the output can be searched and copied."""
    from rich.cells import cell_len

    lines = [[(column if isinstance(column, str) else column[0]).upper() for column in columns]]
    for row in rows:
        values = (getattr(row, column) if isinstance(column, str) else column[1](row) for column in columns)
        lines.append([format_value(value) for value in values])
    widths = [max(map(cell_len, cells)) for cells in zip(*lines, strict=True)]
    return "\n".join(
        "  ".join(cell + " " * (width - cell_len(cell)) for cell, width in zip(line, widths, strict=True)).rstrip()
        for line in lines
    )


def format_fields(fields: Mapping[str, object]) -> str:
    width = max(map(len, fields), default=0) + 1
    return "\n".join(f"{name + ':':<{width}} {format_value(value)}" for name, value in fields.items())


def print_json(value: Any) -> None:
    """Print pydantic models, msgspec structs, dataclasses and plain values. Only `JsonTick` fields become strings."""
    import msgspec
    from pydantic_core import to_jsonable_python

    plain_value = to_jsonable_python(value, fallback=msgspec.to_builtins, inf_nan_mode="null")
    print(json.dumps(plain_value, indent=2 if sys.stdout.isatty() else None), flush=True)


def print_text(text: str) -> None:
    print(escape_controls(text), flush=True)


def print_notice(text: str) -> None:
    """Print a warning or a progress message to stderr, which keeps stdout valid JSON."""
    print(escape_controls(text), file=sys.stderr, flush=True)


def print_result(value: Any, text: str) -> None:
    """Print `value` with `--json`, and `text` otherwise."""
    if GLOBAL_OPTIONS.is_json:
        print_json(value)
    else:
        print_text(text)


def print_table(rows: Sequence[RowT], columns: Sequence[Column[RowT]]) -> None:
    """Print `rows` in full with `--json`, and their `columns` otherwise."""
    if GLOBAL_OPTIONS.is_json:
        print_json(rows)
    else:
        print_text(format_table(rows, columns))
