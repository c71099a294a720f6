"""Tells the webhooks of each dump's start and outcome."""

import asyncio
import contextlib
import time

from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.api_server.context import ApiContext
from runctl.api_server.notifications.delivery import deliver_notification
from runctl.api_server.notifications.dumps import (
    DumpEvent,
    DumpOutcome,
    KnownDump,
    add_record,
    add_unrecorded_alert,
    build_dump_notification,
)
from runctl.api_server.notifications.outcomes import OutcomeReader
from runctl.etcd.store import StoreUnavailableError
from runctl.model.control import ControlRecord, DumpRecord
from runctl.model.ticks import to_seconds
from runctl.runs.tables import CONTROL, DUMPS

POLL_INTERVAL_S = 0.1
# While no webhook is configured, or etcd has not answered, or a dump is known to be pending.
SLOW_POLL_INTERVAL_S = 1.0
# An ended dump is announced as pending if it is undecided for this long.
PENDING_DELAY_S = 1.0
# The writers are located this long before the end, so that the look-back is not disturbed.
PREPARATION_S = 3.0
# A server that starts announces only dumps that ended since then, and at most this many.
MAX_DUMP_AGE_S = 3600.0
MAX_DUMP_COUNT = 10


class DumpNotifier:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._outcomes = OutcomeReader(context)
        self._dumps: list[KnownDump] = []
        # Those that have begun since the previous poll. They are announced even if a wrong clock chose their windows.
        self._new_dumps: list[KnownDump] = []
        self._has_mirror = False
        self._tasks = asyncio.TaskGroup()
        context.mirror.get_view(CONTROL).listeners.append(self._observe_control)

    async def run(self) -> None:
        context, followers = self._context, dict[KnownDump, asyncio.Task[None]]()
        async with self._tasks:
            self._tasks.create_task(self._load_recent_dumps())
            while True:
                await asyncio.sleep(POLL_INTERVAL_S if context.spec.webhooks else SLOW_POLL_INTERVAL_S)
                self._has_mirror = context.mirror.revision > 0
                for alert in context.get_service(AlertDispatcher).list_unrecorded_alerts():
                    add_unrecorded_alert(self._dumps, alert)
                followers = {dump: task for dump, task in followers.items() if not task.done()}
                current_dumps, self._new_dumps = {*followers, *self._new_dumps}, []
                self._dumps = [dump for dump in self._dumps if dump in current_dumps or not self._is_old(dump)]
                for dump in self._dumps if context.spec.webhooks else []:
                    if not dump.is_decided and dump not in followers:
                        followers[dump] = self._tasks.create_task(self._follow_dump(dump))

    def _observe_control(self, _key: str, old: ControlRecord | None, control: ControlRecord | None) -> None:
        if not control:
            return
        for record in control.dumps.values():
            dump = add_record(self._dumps, record)
            if self._has_mirror and record.number > (old.last_dump_number if old else 0):
                self._new_dumps.append(dump)

    async def _load_recent_dumps(self) -> None:
        """A dump may have ended, or its notification been refused, before this server started."""
        records: list[DumpRecord] | None = None
        while records is None:
            await asyncio.sleep(SLOW_POLL_INTERVAL_S)
            with contextlib.suppress(StoreUnavailableError):
                store = self._context.store
                entries, _ = await store.get_range(
                    DUMPS.prefix, DUMPS.prefix_end, limit=MAX_DUMP_COUNT, descending=True
                )
                records = [DUMPS.decode(value) for _, value, _ in entries if value]
        known_numbers = {dump.record.number for dump in self._dumps if dump.record}
        for record in records:
            if record.number not in known_numbers:
                add_record(self._dumps, record)

    def _is_old(self, dump: KnownDump) -> bool:
        """A dump that ended before the latest `apply` may be older than its webhooks."""
        spec = self._context.spec
        min_time = self._context.read_cluster_time() - MAX_DUMP_AGE_S
        if not dump.announced_ticks:
            min_time = max(min_time, spec.applied_time)
        return spec.convert_tick_to_time(dump.stop_tick).timestamp() < min_time

    def _measure_remaining_s(self, dump: KnownDump) -> float:
        """Without the detector's clock, a dump has ended when it is closed."""
        if (present_tick := self._context.clock.get_present_tick()) is not None:
            return to_seconds(dump.stop_tick - present_tick)
        return -PENDING_DELAY_S if dump.record and dump.record.is_closed else PREPARATION_S

    async def _follow_dump(self, dump: KnownDump) -> None:
        if not dump.announced_ticks:
            self._announce_event(dump, None)
        while not dump.is_decided:
            stop_tick, remaining_s = dump.stop_tick, self._measure_remaining_s(dump)
            if remaining_s <= 0:
                outcome = await self._outcomes.read_outcome(dump)
                is_due = outcome.event is not DumpEvent.PENDING or self._measure_remaining_s(dump) <= -PENDING_DELAY_S
                if is_due and dump.stop_tick == stop_tick and not dump.has_announced(outcome.event):
                    self._announce_event(dump, outcome)
            elif remaining_s < PREPARATION_S:
                self._outcomes.prepare_reading()
            await asyncio.sleep(SLOW_POLL_INTERVAL_S if dump.has_announced(DumpEvent.PENDING) else POLL_INTERVAL_S)

    def _announce_event(self, dump: KnownDump, outcome: DumpOutcome | None) -> None:
        context = self._context
        dump.announced_ticks[outcome.event if outcome else DumpEvent.STARTED] = dump.stop_tick
        notification = build_dump_notification(context.spec, dump, outcome, time.time())
        has_turns = dump.record is not None
        for webhook in context.spec.webhooks:
            if webhook.accepts_severity(notification.severity):
                self._tasks.create_task(deliver_notification(context, webhook.id, notification, has_turns))
