"""The options and argument formats that several commands share."""

import re
import time
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.api.errors import BadInputError
from runctl.model.ticks import MAX_TICK, Tick, convert_time_to_tick
from runctl.model.times import parse_timestamp

if TYPE_CHECKING:
    from runctl.client.client import Client

_SECONDS_PER_UNIT = {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400}
_NUMBER_PATTERN = r"[0-9]{1,10}(?:\.[0-9]+)?"
_DURATION_TERM_PATTERN = rf"({_NUMBER_PATTERN})(ms|s|m|h|d)"

ConfigFileOption = Annotated[Path, typer.Option("--file", "-f", metavar="FILE", help="The cluster's YAML file.")]
RequestIdOption = Annotated[
    str | None, typer.Option("--request-id", metavar="ID", help="Repeating an ID returns its first result.")
]
SinceOption = Annotated[
    str | None, typer.Option("--since", metavar="T", help="An ISO 8601 time (UTC by default), or an age such as 8h.")
]
UntilOption = Annotated[str | None, typer.Option(metavar="T", help="The end of the range, written like --since.")]
LimitOption = Annotated[int | None, typer.Option("--limit", metavar="N", help="Only the newest N.")]
SearchOption = Annotated[str | None, typer.Option("--search", metavar="TEXT", help="Only those that have every word.")]
BeforeNumberOption = Annotated[int | None, typer.Option("--before", metavar="N", help="Only numbers below N.")]
PartitionOption = Annotated[
    str | None, typer.Option("--partition", metavar="NAME", help="Optional when there is only one partition.")
]


@dataclass
class GlobalOptions:
    config_path: Path | None = None
    is_json: bool = False
    has_sent_command: bool = False


GLOBAL_OPTIONS = GlobalOptions()


def create_client() -> "Client":
    """Return a client for the cluster that `--config` or RUNCTL_CONFIG names."""
    from runctl.client.client import Client

    def record_command() -> None:
        GLOBAL_OPTIONS.has_sent_command = True

    client = Client.from_file(GLOBAL_OPTIONS.config_path)
    client.on_command = record_command
    return client


def check_output_file(path: Path) -> None:
    if path.exists() or not path.parent.is_dir():
        raise BadInputError(f"--output {path} must name a new file in an existing directory")


def parse_duration(text: str) -> float:
    """Return the seconds in `text`, such as "90", "15m" or "1h30m"."""
    if re.fullmatch(_NUMBER_PATTERN, text):
        return float(text)
    if not re.fullmatch(f"(?:{_DURATION_TERM_PATTERN})+", text):
        raise BadInputError(f"invalid duration {text!r}: expected a form such as 90s, 15m, 1h30m or 2d")
    return sum(float(number) * _SECONDS_PER_UNIT[unit] for number, unit in re.findall(_DURATION_TERM_PATTERN, text))


def is_age(text: str) -> bool:
    return text.endswith(tuple(_SECONDS_PER_UNIT))


def parse_time(text: str) -> datetime:
    """Parse an ISO 8601 time (UTC unless it has an offset), Unix seconds, or an age with a unit, such as "2h"."""
    try:
        if re.fullmatch(r"0|[0-9]{9,10}(\.[0-9]+)?", text):
            return datetime.fromtimestamp(float(text), UTC)
        if is_age(text):
            return datetime.fromtimestamp(max(0.0, time.time() - parse_duration(text)), UTC)
        return parse_timestamp(text)
    except (ValueError, BadInputError) as error:
        raise BadInputError(
            f"invalid time {text!r}: expected ISO 8601 (2030-01-31T08:00:00Z), Unix seconds, or an age such as 2h"
        ) from error


def parse_optional_time(text: str | None) -> datetime | None:
    return None if text is None else parse_time(text)


def is_tick(text: str) -> bool:
    """A tick has too many digits to be Unix seconds or microseconds."""
    return bool(re.fullmatch(r"[0-9]{17,19}", text))


def parse_tick(text: str) -> Tick:
    """Parse a tick, or any form of `parse_time`, for which the cluster is asked for its time scale."""
    if is_tick(text):
        return Tick(min(int(text), MAX_TICK))
    return convert_time_to_tick(parse_time(text), create_client().get_clock().utc_offset_s)


def parse_optional_tick(text: str | None) -> Tick | None:
    return None if text is None else parse_tick(text)
