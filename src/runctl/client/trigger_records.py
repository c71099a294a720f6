"""Client methods that list and export trigger records."""

import contextlib
import importlib
import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

from runctl.api.errors import NotFoundError, UnavailableError
from runctl.api.schemas.data import DataSelection, ReadPlan
from runctl.api.schemas.trigger_records import (
    RecordExportReport,
    RecordFilter,
    TriggerRecordInfo,
    TriggerRecordPage,
)
from runctl.client.base import ClientBase
from runctl.model.ticks import MAX_TICK, MIN_TICK, to_seconds

# It keeps each reply's share of the API server's event loop short.
_PAGE_RECORD_COUNT = 2000
POLL_INTERVAL_S = 0.25
# An export that was not told to wait allows this much more than the ring's depth for its records to become final.
FINALITY_MARGIN_S = 5.0


class TriggerRecordMethods(ClientBase):
    def list_triggers(
        self, run: int, selection: RecordFilter | None = None, *, limit: int | None = None
    ) -> list[TriggerRecordInfo]:
        """Return the run's trigger records in the order of their ticks and IDs, or the first `limit`."""
        return list(
            islice(self.iterate_triggers(run, selection, min(limit or _PAGE_RECORD_COUNT, _PAGE_RECORD_COUNT)), limit)
        )

    def iterate_triggers(
        self, run: int, selection: RecordFilter | None = None, page_size: int = _PAGE_RECORD_COUNT
    ) -> Iterator[TriggerRecordInfo]:
        """Like `list_triggers`, with one page in memory."""
        selection = selection or RecordFilter()
        while True:
            page = self.get_trigger_page(run, selection, page_size)
            yield from page.records
            if page.next_tick is None:
                return
            selection = selection.model_copy(update={"start_tick": page.next_tick})

    def get_trigger_page(self, run: int, selection: RecordFilter, limit: int = _PAGE_RECORD_COUNT) -> TriggerRecordPage:
        return self.get(f"/runs/{run}/triggers", TriggerRecordPage, selection.model_dump() | {"limit": limit})

    def get_trigger_totals(self, run: int) -> TriggerRecordPage:
        """Return a page without records."""
        return self.get_trigger_page(run, RecordFilter(end_tick=MIN_TICK))

    def export_triggers(
        self,
        run: int,
        output_directory: Path | str,
        selection: RecordFilter | None = None,
        on_progress: Callable[[float, int], None] | None = None,
        *,
        slots: str | None = None,
        module: str | None = None,
        wait: bool = False,
    ) -> RecordExportReport:
        """Write the selected records as one HDF5 file, with only the data of `slots` and `module`.

        It takes the triggers up to the present, and waits for about the ring's depth until they are final. With `wait`,
        it waits without limit, until no further record can be selected.
        """
        selection = selection or RecordFilter()
        with ThreadPoolExecutor(1) as executor:
            executor.submit(importlib.import_module, "runctl.client.export_records")
            # The plan of the run's first ticks has its record and its slots.
            first_ticks = DataSelection(run=run, slots=slots, module=module, first_s=1e-9)
            plan = self.get("/export", ReadPlan, first_ticks.model_dump())
            if not (tail_ticks := plan.record.get("trigger_tail_ticks")):
                raise NotFoundError(f"run {run} took no triggers, because the cluster had no trigger_types")
            page = self.get_trigger_totals(run)
            end_tick = selection.end_tick if wait else min(selection.end_tick, page.present_tick or MAX_TICK)
            deadline = time.monotonic() + (math.inf if wait else to_seconds(tail_ticks) + FINALITY_MARGIN_S)
            while not (is_decided := page.is_decided(end_tick, selection.last_number)) and time.monotonic() < deadline:
                time.sleep(POLL_INTERVAL_S)
                with contextlib.suppress(UnavailableError):
                    page = self.get_trigger_totals(run)
        if selection.needs_number and (selection.first_number or 1) > page.numbered_count:
            suffix = "" if page.is_final else " so far, and the latest have no number yet; use --wait"
            raise NotFoundError(f"no record of run {run} has a selected number; it has {page.record_count}{suffix}")
        is_final = page.is_decided(selection.end_tick, selection.last_number)
        if not is_final:
            selection = selection.model_copy(update={"end_tick": max(selection.start_tick, end_tick)})
        from runctl.client.export_records import RecordExport, build_record_file_name

        name = build_record_file_name(plan, selection, slots is not None or module is not None, is_decided)
        record_count = (
            min(page.record_count, selection.last_number or page.record_count) - (selection.first_number or 1) + 1
        )
        export = RecordExport(self.settings, plan, on_progress, record_count)
        return export.write_file(self.iterate_triggers(run, selection), Path(output_directory) / name, is_final)
