"""Keeps one alarm record per health condition."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.etcd.shift_tables import ALARM_HISTORY, ALARMS
from runctl.etcd.store import Outcome, Transaction
from runctl.health.run.alarm_delivery import AlarmDelivery
from runctl.health.run.unknown_cells import UnknownCells
from runctl.model.alarms import (
    CELL_UNAVAILABLE_KEY,
    ISOLATION_KEY,
    NO_CAPACITY_KEY,
    OUTAGE_KEYS,
    RACK_KEY_PREFIX,
    VISIBILITY_KEYS,
    Alarm,
    advance_alarm,
)
from runctl.model.consequences import ConsequenceTracker
from runctl.model.health import Condition, merge_conditions
from runctl.model.timing import SCAN_INTERVAL_S
from runctl.reconciliation.cells import CellMonitor
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.visibility import RECONNECT_TIMEOUT_S
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.watchdog import Watchdog

# A condition must be present, or absent, in this many consecutive polls. An ordinary handover is shorter.
RAISE_POLL_COUNT = 3
CLEAR_POLL_COUNT = 3
# A cause that contains a changing figure is rewritten only once in this many polls.
TEXT_UPDATE_POLL_COUNT = 10
# While a new cluster boots for the first time, its conditions are not alarms.
FIRST_BOOT_TIMEOUT_S = 60.0


@dataclass(eq=False)
class AlarmReconciler:
    _store: TermStore
    _membership: Membership
    _cells: CellMonitor
    _watchdog: Watchdog
    _list_conditions: Callable[[], list[Condition]]

    def __post_init__(self) -> None:
        self._alarms = self._store.mirror.get_view(ALARMS)
        # For each key, the number of consecutive polls in which the record differed from the condition.
        self._mismatch_counts: dict[str, int] = {}
        # The keys whose difference at the last poll was a raising, a growth or a clearing, and not only another text.
        self._transition_keys: set[str] = set()
        self._delivery = AlarmDelivery(self._store, self._membership)
        self._consequences = ConsequenceTracker()
        self._reconnect_deadline = float("-inf")
        # When each present condition appeared, on the clock of the failure detector.
        self._onset_times: dict[str, float] = {}
        # Each alarm's condition when it was last raised. The history keeps it if the alarm has shrunk since.
        self._raised_conditions: dict[str, Condition] = {}

    async def run(self) -> None:
        await self._wait_for_first_boot()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._delivery.run())
            while True:
                await asyncio.sleep(max(SCAN_INTERVAL_S, self._membership.timing.progress_interval_s))
                with self._watchdog.monitor_pass("alarms"):
                    await self._reconcile_alarms()

    async def _wait_for_first_boot(self) -> None:
        if self._store.term == 1:
            for _ in range(round(FIRST_BOOT_TIMEOUT_S / SCAN_INTERVAL_S)):
                await asyncio.sleep(SCAN_INTERVAL_S)
                summaries = self._cells.list_current_summaries().values()
                if sum(summary.has_all_reports for summary in summaries) == len(self._cells.cell_ids):
                    break

    async def _reconcile_alarms(self) -> None:
        grouped = self._consequences.group_conditions(
            self._list_conditions(),
            self._alarms.values.values(),
            self._store.directives.draining_servers,
            self._membership.clock.time,
        )
        conditions = {condition.key: condition for condition in grouped}
        if conditions.keys() & OUTAGE_KEYS:
            self._reconnect_deadline = self._membership.clock.time + RECONNECT_TIMEOUT_S
        if self._membership.clock.time < self._reconnect_deadline or not self._membership.is_silence_conclusive():
            conditions = self._retain_raised_conditions(conditions)
        else:
            conditions = self._retain_unknown_cells(conditions)
        if shortage := self._find_isolated_shortage(conditions.get(NO_CAPACITY_KEY)):
            conditions[NO_CAPACITY_KEY] = shortage
        conditions |= {condition.key: condition for condition in self._delivery.list_conditions()}
        for condition in self._list_loss_conditions():
            # Health knows of losses that are not committed yet.
            if not conditions.get(condition.key, condition).exceeds_condition(condition):
                conditions[condition.key] = condition
        self._onset_times = {key: self._onset_times.get(key, self._membership.clock.time) for key in conditions}
        keys = sorted(conditions.keys() | {alarm.condition.key for alarm in self._alarms.values.values()})
        self._mismatch_counts = {key: self._mismatch_counts.get(key, 0) + 1 for key in keys}
        if self._store.is_reachable:
            await asyncio.gather(*(self._reconcile_alarm(key, conditions.get(key)) for key in keys))

    def _list_loss_conditions(self) -> list[Condition]:
        """These raise alarms but do not affect health."""
        summaries = self._cells.list_current_summaries().values()
        conditions = merge_conditions(condition for summary in summaries for condition in summary.loss_conditions)
        return [*(losses.build_condition() for losses in self._cells.join_losses().values()), *conditions]

    def _find_isolated_shortage(self, retained: Condition | None) -> Condition | None:
        """A loss is committed only when storage answers. If most servers lose power, only this reports it meanwhile."""
        summaries = self._cells.list_current_summaries().values()
        conditions = [condition for summary in summaries for condition in summary.conditions]
        if not any(condition.key == ISOLATION_KEY for condition in conditions):
            return None
        # The alarm may have slots of a cell without a summary.
        if retained and len(summaries) < len(self._cells.cell_ids):
            conditions.insert(0, retained)
        return next(iter(merge_conditions(item for item in conditions if item.key == NO_CAPACITY_KEY)), None)

    def _retain_unknown_cells(self, conditions: dict[str, Condition]) -> dict[str, Condition]:
        """A cell that cannot judge its servers raises no alarm about them, and its silence clears none."""
        summaries = self._cells.list_current_summaries()
        conclusive = {cell: summary for cell, summary in summaries.items() if summary.is_silence_conclusive}
        if len(conclusive) == len(self._cells.cell_ids):
            return conditions
        doubtful_keys = {condition.key for summary in summaries.values() for condition in summary.conditions}
        doubtful_keys -= {condition.key for summary in conclusive.values() for condition in summary.conditions}
        confirmed = {key: condition for key, condition in conditions.items() if key not in doubtful_keys}
        retained = self._retain_raised_conditions(conditions)
        retained.pop(CELL_UNAVAILABLE_KEY, None)
        if conclusive:
            unknown_cells = UnknownCells(self._membership.spec, set(self._cells.cell_ids) - conclusive.keys())
            retained = {
                key: part
                for key, condition in retained.items()
                if (part := condition if key in VISIBILITY_KEYS else unknown_cells.select_unknown_part(condition))
            }
        for key in retained.keys() & confirmed.keys():
            # Cells share keys, so another cell's slots must not replace those of the unknown cell in an alarm.
            if retained[key].exceeds_condition(confirmed[key]):
                [confirmed[key]] = merge_conditions([retained[key], confirmed[key]])
        return retained | confirmed

    def _retain_raised_conditions(self, conditions: dict[str, Condition]) -> dict[str, Condition]:
        """While the state of the cluster is unknown, only the alarms that say why are raised or cleared."""
        raised = [alarm.condition for alarm in self._alarms.values.values() if alarm.cleared_time is None]
        retained = {condition.key: condition for condition in raised if condition.key not in VISIBILITY_KEYS}
        return retained | {key: conditions[key] for key in VISIBILITY_KEYS if key in conditions}

    async def _reconcile_alarm(self, key: str, condition: Condition | None) -> None:
        now = time.time()
        old = self._alarms.get(key)
        new = advance_alarm(old, condition, now, bool(self._membership.spec.webhooks))
        is_transition = new is not None and (old is None or new.change_count != old.change_count)
        if not is_transition:
            self._transition_keys.discard(key)
        elif key not in self._transition_keys:
            # Polls in which only the text differed must not let a growth of one poll through.
            self._transition_keys.add(key)
            self._mismatch_counts[key] = 1
        required_count = CLEAR_POLL_COUNT
        if condition:
            required_count = RAISE_POLL_COUNT if is_transition else TEXT_UPDATE_POLL_COUNT
            if is_transition and key.startswith(RACK_KEY_PREFIX):
                # Until the agents have timed out, a lost rack looks like a few failed processes.
                duration_s = self._membership.clock.time - self._onset_times[key]
                if duration_s < self._membership.timing.agent_timeout_s:
                    return
        if new == old:
            self._mismatch_counts[key] = 0
        if self._mismatch_counts[key] < required_count:
            return
        history: dict[str, bytes] = {}
        if new and is_transition and not condition:
            raised = self._raised_conditions.pop(key, new.condition)
            past = replace(new, condition=raised) if raised.exceeds_condition(new.condition) else new
            history[ALARM_HISTORY.build_key(int(now * 1e6), key)] = ALARM_HISTORY.encode(past)
        elif condition and is_transition:
            self._raised_conditions[key] = condition
        if new and is_transition:
            kind = "alarm_raised" if condition else "alarm_cleared"
            history |= self._store.build_event_put(kind, f"{key}: {new.condition.cause}")
        if await self._store_alarm(key, new, history):
            self._mismatch_counts[key] = 0

    async def _store_alarm(self, key: str, alarm: Alarm | None, other_puts: dict[str, bytes]) -> bool:
        store_key = ALARMS.build_key(key)
        puts = {store_key: ALARMS.encode(alarm), **other_puts} if alarm else {}
        transaction = Transaction({store_key: self._alarms.get_revision(key)}, puts, [] if alarm else [store_key])
        return (await self._store.commit(transaction)).outcome is Outcome.APPLIED
