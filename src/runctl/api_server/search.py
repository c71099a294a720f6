"""Searching and paging the lists that grow with time."""

import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Annotated, TypeVar

from fastapi import Depends, Query

from runctl.api.schemas.runs import RecordNumber
from runctl.api_server.context import Context
from runctl.model.control import CaptureRecord, RunRecord
from runctl.model.ticks import to_seconds

RecordT = TypeVar("RecordT", bound=CaptureRecord)

SearchText = Annotated[str, Query(max_length=200, description="Words that must all occur in a row, in any case.")]


def matches_search(search: str, time_s: float, text: str) -> bool:
    """Return whether each word of `search` occurs in `text`, or in `time_s` written as 2030-01-31 08:00:00."""
    row = f"{time.strftime('%Y-%m-%d %H:%M:%S', time.gmtime(time_s))} {text.casefold()}"
    return all(word in row for word in search.casefold().split())


@dataclass(frozen=True)
class RecordSelection:
    """The latest `limit` runs or dumps that match `search` and have a number below `before`."""

    limit: int | None
    before: int | None
    search: str
    utc_offset_s: float

    def select_records(self, records: Sequence[RecordT], notes: Mapping[int, str] | None = None) -> list[RecordT]:
        """`notes` has further text to search, by record number."""
        notes = notes or {}
        selected = (record for record in reversed(records) if self._is_selected(record, notes.get(record.number, "")))
        return list(islice(selected, self.limit))[::-1]

    def _is_selected(self, record: CaptureRecord, note: str) -> bool:
        if self.before is not None and record.number >= self.before:
            return False
        time_s = to_seconds(record.start_tick) - self.utc_offset_s
        return not self.search or matches_search(self.search, time_s, f"{_format_record(record)} {note}")


async def _parse_record_selection(
    context: Context, limit: RecordNumber | None = None, before: RecordNumber | None = None, search: SearchText = ""
) -> RecordSelection:
    return RecordSelection(limit, before, search, context.spec.utc_offset_s)


RecordQuery = Annotated[RecordSelection, Depends(_parse_record_selection)]


def _format_record(record: CaptureRecord) -> str:
    if isinstance(record, RunRecord):
        settings = record.settings
        words = [record.partition, record.state, settings.run_type, settings.operator, settings.comment]
        words += ["raw"] if settings.is_raw else []
    else:
        words = ["drill" if record.is_drill else "dump", *(f"{alert.id} {alert.source}" for alert in record.alerts)]
        words += ["cancelled", record.cancelled_by] if record.cancelled_by else []
    return " ".join([str(record.number), *words])
