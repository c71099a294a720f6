"""Errors in a configuration file."""

from collections.abc import Iterable
from typing import NamedTuple

# Mapping keys and sequence indexes, from the document's root to a value.
KeyPath = tuple[str | int, ...]

MAX_CONFIG_BYTES = 2 * 2**20
_MAX_REPORTED_PROBLEMS = 20


class Problem(NamedTuple):
    path: KeyPath
    cause: str


class ConfigError(ValueError):
    """The file is refused as a whole. The message has one "file:line: cause" line per problem."""

    def __init__(self, filename: str, causes_by_line: Iterable[tuple[int, str]]) -> None:
        lines = [f"{filename}:{line_number}: {cause}" for line_number, cause in causes_by_line]
        if len(lines) > _MAX_REPORTED_PROBLEMS:
            lines[_MAX_REPORTED_PROBLEMS:] = [f"and {len(lines) - _MAX_REPORTED_PROBLEMS} more problems"]
        super().__init__("\n".join(lines))
