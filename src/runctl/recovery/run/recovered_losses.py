"""Raises `data_lost` for the losses that a recovery writes back, because the store has forgotten their alarms too.

AlarmReconciler and RecordCloser do that only for runs and dumps that are not settled.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from dataclasses import dataclass

from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.keys import CELL_RECOVERIES, LOSSES, SPEC, parse_log_key
from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import LIST_TIMEOUT_S, Outcome, StoreUnavailableError, Transaction
from runctl.model.alarms import advance_alarm
from runctl.model.blocks import LogId
from runctl.model.control import CaptureRecord
from runctl.model.gaps import Gap, LogGap, clip_gaps, intersect_gaps
from runctl.model.health import Condition, merge_conditions
from runctl.model.losses import summarize_losses
from runctl.model.run_state_cache import MAX_RECORD_COUNT
from runctl.model.timing import SCAN_INTERVAL_S
from runctl.reconciliation.term_store import TermStore
from runctl.runs.coverage import compute_coverage
from runctl.runs.tables import DUMPS, LOSS_REVIEW, REBUILD, RUNS, LossReview

# Heartbeats are sent between two batches of this many decoded losses.
YIELD_ENTRY_COUNT = 2000

LossesByLog = dict[LogId, list[Gap]]


def list_record_losses(record: CaptureRecord, losses: LossesByLog) -> list[LogGap]:
    found = []
    for (slot, stream), gaps in losses.items():
        overlapping = clip_gaps(gaps, record.start_tick, record.capture_end_tick)
        if overlapping and (coverage := compute_coverage(record, slot).get(stream)):
            found += [LogGap(slot, stream, gap) for gap in intersect_gaps(overlapping, coverage.requested)]
    return found


@dataclass(eq=False)
class RecoveredLossReporter:
    _store: TermStore

    async def run(self) -> None:
        """Read the loss index once after each step that adds to it. A later step can wait for a server for days."""
        mirror, reviewed_steps = self._store.mirror, None
        while review := mirror.get_view(LOSS_REVIEW).get():
            await asyncio.sleep(SCAN_INTERVAL_S)
            steps = [*mirror.get_view(REBUILD).values, *mirror.get_view(ARCHIVE_REBUILD).values]
            if steps != reviewed_steps and not mirror.get_view(CELL_RECOVERIES).values:
                with contextlib.suppress(StoreUnavailableError):
                    if await self._raise_alarms(review, is_final=not steps):
                        reviewed_steps = steps

    async def _raise_alarms(self, review: LossReview, is_final: bool) -> bool:
        store, key = self._store, LOSS_REVIEW.prefix
        compares, puts = {key: store.mirror.get_view(LOSS_REVIEW).get_revision()}, {}
        conditions, revision = await self._list_conditions(review)
        alarms, spec = store.mirror.get_view(ALARMS), store.mirror.get_view(SPEC).get()
        for condition in merge_conditions(conditions):
            old = alarms.get(condition.key)
            new = advance_alarm(old, condition, time.time(), bool(spec and spec.webhooks))
            if new and (old is None or condition.exceeds_condition(old.condition)):
                alarm_key = ALARMS.build_key(condition.key)
                compares[alarm_key], puts[alarm_key] = alarms.get_revision(condition.key), ALARMS.encode(new)
                puts |= store.build_event_put("alarm_raised", f"{condition.key}: {condition.cause}")
        if not is_final:
            puts[key] = LOSS_REVIEW.encode(LossReview(revision))
        return (await store.commit(Transaction(compares, puts, [key] if is_final else []))).outcome is Outcome.APPLIED

    async def _list_conditions(self, review: LossReview) -> tuple[list[Condition], int]:
        """Return those of the recent runs and dumps that `review` selects, and the revision of the loss index."""
        etcd = self._store.etcd
        entries, revision = await etcd.get_range(LOSSES.prefix, LOSSES.prefix_end, timeout_s=LIST_TIMEOUT_S)
        losses: LossesByLog = defaultdict(list)
        new_losses: LossesByLog = defaultdict(list)
        for index, entry in enumerate(entries):
            log, gap = parse_log_key(LOSSES, entry.key), LOSSES.decode(entry.value or b"")
            losses[log].append(gap)
            if entry.revision > review.revision:
                new_losses[log].append(gap)
            if index % YIELD_ENTRY_COUNT == 0:
                await asyncio.sleep(0)
        conditions = []
        if losses:
            for table in (RUNS, DUMPS):
                entries, _ = await etcd.get_range(
                    table.prefix, table.prefix_end, limit=MAX_RECORD_COUNT, descending=True, timeout_s=LIST_TIMEOUT_S
                )
                for key, value, _ in entries:
                    record = table.decode(value or b"")
                    is_selected = record.is_settled and (
                        key in review.record_keys or list_record_losses(record, new_losses)
                    )
                    if is_selected and (record_losses := list_record_losses(record, losses)):
                        conditions.append(summarize_losses(record, record_losses).build_condition())
                    await asyncio.sleep(0)
        return conditions, revision
