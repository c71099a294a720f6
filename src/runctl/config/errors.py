"""Errors in a configuration file."""

from collections.abc import Iterable
from typing import NamedTuple

# Mapping keys and sequence indexes, from the document's root to a value.
KeyPath = tuple[str | int, ...]

MAX_CONFIG_BYTES = 2 * 2**20
MAX_REPORTED_PROBLEMS = 20


class Problem(NamedTuple):
    path: KeyPath
    cause: str


class ConfigError(ValueError):
    """The file is refused as a whole. The message has one "file:line: cause" line per problem."""

    def __init__(self, filename: str, causes_by_line: Iterable[tuple[int | None, str]]) -> None:
        lines = [f"{filename}:{line}: {cause}" if line else f"{filename}: {cause}" for line, cause in causes_by_line]
        if len(lines) > MAX_REPORTED_PROBLEMS:
            lines[MAX_REPORTED_PROBLEMS:] = ["further problems are not shown"]
        super().__init__("\n".join(lines))
