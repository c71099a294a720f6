"""Reads a long list in responses of bounded size."""

import sys
from collections.abc import Callable
from typing import TypeVar

RowT = TypeVar("RowT")

PAGE_SIZE = 1000


def collect_pages(read_page: Callable[[int, RowT | None], list[RowT]], limit: int | None) -> list[RowT]:
    """Return the newest `limit` rows, oldest first. `read_page` takes a row count and the oldest row so far."""
    rows: list[RowT] = []
    limit = sys.maxsize if limit is None else limit
    while True:
        page = read_page(min(PAGE_SIZE, limit - len(rows)), rows[0] if rows else None)
        rows[:0] = page
        if len(page) < PAGE_SIZE or len(rows) == limit:
            return rows
