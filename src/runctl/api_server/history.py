"""Reading the tables whose keys start with a time in microseconds."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Annotated

from fastapi import Depends, Query

from runctl.api.errors import TooLargeError
from runctl.api.schemas.base import RequestTime
from runctl.api.schemas.events import DEFAULT_ROW_LIMIT, MAX_ROW_LIMIT
from runctl.api_server.search import SearchText, matches_search
from runctl.etcd.keys import Table, ValueT
from runctl.etcd.store import Store

_PAGE_SIZE = 2000
# The stored size of the records in one response.
MAX_RESPONSE_BYTES = 64 * 2**20


@dataclass(frozen=True)
class HistoryRange:
    """The newest `limit` records in [since_s, until_s), in seconds since the Unix epoch."""

    since_s: float = 0.0
    until_s: float | None = None
    limit: int = DEFAULT_ROW_LIMIT
    # The ID of a record. Only older records are selected.
    before: str | None = None
    search: str = ""


async def _parse_history_range(
    since: RequestTime | None = None,
    until: RequestTime | None = None,
    limit: Annotated[int | None, Query(ge=1, le=MAX_ROW_LIMIT)] = None,
    before: Annotated[str | None, Query(pattern="^[0-9]{19}/", max_length=500)] = None,
    search: SearchText = "",
) -> HistoryRange:
    limit = limit or (MAX_ROW_LIMIT if since else DEFAULT_ROW_LIMIT)
    return HistoryRange(
        since.timestamp() if since else 0.0, until.timestamp() if until else None, limit, before, search
    )


HistoryQuery = Annotated[HistoryRange, Depends(_parse_history_range)]


async def read_history(
    store: Store, table: Table[ValueT], selection: HistoryRange, predicate: Callable[[ValueT], bool] | None = None
) -> list[ValueT]:
    """Return the selected records that satisfy `predicate`, oldest first."""
    return [record for _, record in await read_history_with_ids(store, table, selection, predicate)]


async def read_history_with_ids(
    store: Store,
    table: Table[ValueT],
    selection: HistoryRange,
    predicate: Callable[[ValueT], bool] | None = None,
    format_record: Callable[[ValueT], str] = str,
) -> list[tuple[str, ValueT]]:
    """`selection.search` applies to a record's UTC time and to the text that `format_record` returns."""

    def is_selected(record_id: str, record: ValueT) -> bool:
        if predicate and not predicate(record):
            return False
        time_s = int(record_id.partition("/")[0]) / 1e6
        return not selection.search or matches_search(selection.search, time_s, format_record(record))

    start_key = table.build_key(int(selection.since_s * 1e6))
    end_key = table.prefix_end if selection.until_s is None else table.build_key(int(selection.until_s * 1e6))
    if selection.before:
        end_key = min(end_key, table.build_key(selection.before))
    records: list[tuple[str, ValueT]] = []
    byte_count = 0
    while len(records) < selection.limit and start_key < end_key:
        page_size = _PAGE_SIZE if predicate or selection.search else min(_PAGE_SIZE, selection.limit)
        entries, _ = await store.get_range(start_key, end_key, limit=page_size, descending=True)
        for key, value, _ in entries:
            if value and len(records) < selection.limit:
                row = key.removeprefix(table.prefix), table.decode(value)
                if is_selected(*row):
                    records.append(row)
                    byte_count += len(value)
        if byte_count > MAX_RESPONSE_BYTES:
            raise TooLargeError(
                f"the selected rows exceed the limit of {MAX_RESPONSE_BYTES} bytes; page with `limit` and `before`"
            )
        if len(entries) < page_size:
            break
        end_key = entries[-1].key
    return records[::-1]
