"""The tags of runs. They are stored apart from the run records, which never change once settled."""

import sys
from collections.abc import Mapping, Sequence

from runctl.api.schemas.runs import RunInfo
from runctl.api_server.context import ApiContext
from runctl.api_server.history import HistoryRange, read_history_with_ids
from runctl.etcd.keys import EVENTS
from runctl.etcd.shift_tables import RUN_TAGS, RunTagRecord
from runctl.etcd.store import LIST_TIMEOUT_S, Store
from runctl.model.control import RunRecord
from runctl.model.events import Event

TAG_EVENT_KIND = "run_tagged"


async def read_tags(context: ApiContext, runs: Sequence[RunRecord]) -> dict[int, RunTagRecord]:
    """Return the tags by run number. `runs` must be sorted by number."""
    if not runs:
        return {}
    keys = RUN_TAGS.build_key(runs[0].number), RUN_TAGS.build_key(runs[-1].number + 1)
    entries, _ = await context.store.get_range(*keys, timeout_s=LIST_TIMEOUT_S)
    return {int(key.removeprefix(RUN_TAGS.prefix)): RUN_TAGS.decode(value) for key, value, _ in entries if value}


def describe_tag_removal(run_number: int) -> str:
    """Return the start of the event's message. Earlier releases wrote the same, so it must not change."""
    return f"removed the tag of run {run_number}: "


async def find_untagged_runs(store: Store, unstored_events: Mapping[str, Event]) -> set[int]:
    """Return the runs whose latest tag event is a removal. Releases up to 0.3.0 kept no other record of one."""
    rows = await read_history_with_ids(store, EVENTS, HistoryRange(limit=sys.maxsize), _is_tag_event)
    events = {EVENTS.prefix + event_id: event for event_id, event in rows} | dict(unstored_events)
    messages = {event.run_number: event.message for _, event in sorted(events.items()) if _is_tag_event(event)}
    return {number for number, text in messages.items() if number and text.startswith(describe_tag_removal(number))}


def _is_tag_event(event: Event) -> bool:
    return event.kind == TAG_EVENT_KIND


def add_tag(run: RunInfo, tags: Mapping[int, RunTagRecord]) -> RunInfo:
    if record := tags.get(run.number):
        run.tag, run.tag_reason, run.tagged_by = record.tag, record.reason, record.operator
    return run
