"""Positions in the store's history of commands, and the request IDs that name one.

A store that has gone back in time is behind the position that daemons remember. A request ID with the position from
before its first attempt shows whether the store would still have its result.
"""

import re
from typing import NamedTuple

# The longest suffix that `join_request_id` adds.
MAX_SUFFIX_LENGTH = 48

# Callers choose their own IDs, such as `scan@1.5`. The word keeps those from being taken for positions.
_REQUEST_ID_PATTERN = re.compile(r"(.+)@history-([0-9]{1,19})\.([0-9]{1,19})", re.DOTALL)


class HistoryPosition(NamedTuple):
    # Each recovery raises it, because the revisions of an older store repeat those of the lost history.
    recovery_count: int = 0
    revision: int = 0

    def __str__(self) -> str:
        return f"history-{self.recovery_count}.{self.revision}"


def join_request_id(request_id: str, position: HistoryPosition | str | None) -> str:
    return request_id if position is None else f"{request_id}@{position}"


def split_request_id(text: str) -> tuple[str, HistoryPosition | None]:
    """Return the ID without its suffix `@history-RECOVERY_COUNT.REVISION`, and the position, if it has one."""
    match = _REQUEST_ID_PATTERN.fullmatch(text)
    return (match[1], HistoryPosition(int(match[2]), int(match[3]))) if match else (text, None)
