"""The lines of processes' output, with their times."""

import heapq
import re
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime

from runctl.api.schemas.base import ResponseModel

# A cursor of no server starts at the oldest retained byte.
OLDEST_OUTPUT_CURSOR = "-/0:0"
# The retained output has at most half as many pages. A process that prints all the time has no last one.
MAX_OUTPUT_PAGE_COUNT = 50
_TIME_PATTERN = re.compile(r"\[?(\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d(?:[.,]\d+)?(?:Z|[+-]\d\d:?\d\d)?)")
_MIN_TIME = datetime.min.replace(tzinfo=UTC)


class OutputLine(ResponseModel):
    process: str
    # The ISO 8601 time with which the line starts, or else that of the previous line. Without a zone, it is UTC.
    time: datetime | None
    text: str


def parse_output_lines(process: str, output: str) -> list[OutputLine]:
    lines, time = [], None
    if output:
        for text in output.removesuffix("\n").split("\n"):
            if match := _TIME_PATTERN.match(text):
                with suppress(ValueError, OverflowError):
                    parsed = datetime.fromisoformat(match[1])
                    time = parsed.astimezone(UTC) if parsed.tzinfo else parsed.replace(tzinfo=UTC)
            lines.append(OutputLine(process=process, time=time, text=text))
    return lines


def merge_output_lines(
    outputs: Iterable[list[OutputLine]], since: datetime | None, until: datetime | None
) -> list[OutputLine]:
    """Each process's lines keep their order, even if its clock has stepped back."""
    return [
        line
        for line in heapq.merge(*outputs, key=_get_time)
        if (since is None or _get_time(line) >= since) and (until is None or _get_time(line) <= until)
    ]


def _get_time(line: OutputLine) -> datetime:
    return line.time or _MIN_TIME
