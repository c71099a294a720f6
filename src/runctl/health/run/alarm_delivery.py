"""Delivers the changes of alarms to the webhooks.

An alarm records what all webhooks have accepted, so a successor sends whatever this controller did not. Each webhook
has its own task, so one that is down delays no other.
"""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from runctl.etcd.shift_tables import ALARMS
from runctl.etcd.store import Transaction
from runctl.model.alarms import Alarm
from runctl.model.health import Condition, Health
from runctl.model.timing import SCAN_INTERVAL_S
from runctl.model.webhooks import Webhook
from runctl.node.webhook import (
    UNDELIVERED_ALARM_DELAY_S,
    UNDELIVERED_REMEDY,
    build_alarm_notification,
    post_notification,
)
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore

WEBHOOK_RETRY_INTERVAL_S = 5.0


@dataclass(eq=False)
class WebhookState:
    webhook: Webhook
    # By alarm key: the latest `change_count` that the webhook has accepted in this term.
    change_counts: dict[str, int] = field(default_factory=dict)
    # Why its latest round failed, and since when all rounds have.
    failure: str | None = None
    failure_time: float = 0.0

    def get_change_count(self, alarm: Alarm) -> int:
        return max(alarm.notified_change_count, self.change_counts.get(alarm.condition.key, 0))


class AlarmDelivery:
    def __init__(self, store: TermStore, membership: Membership) -> None:
        self._store = store
        self._membership = membership
        self._alarms = store.mirror.get_view(ALARMS)
        self._states: dict[str, WebhookState] = {}
        self._alarms.listeners.append(self._forget_deleted_alarm)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(SCAN_INTERVAL_S)
                previous, self._states = self._states, {}
                for webhook in self._membership.spec.webhooks:
                    state = self._states[webhook.id] = previous.get(webhook.id) or WebhookState(webhook)
                    state.webhook = webhook
                    if webhook.id not in previous:
                        tasks.create_task(self._serve_webhook(state))
                await self._record_deliveries()

    def list_conditions(self) -> Iterator[Condition]:
        for state in self._states.values():
            if state.failure and self._membership.clock.time - state.failure_time >= UNDELIVERED_ALARM_DELAY_S:
                yield Condition(
                    key=f"alarm_undelivered/{state.webhook.id}",
                    health=Health.AT_RISK,
                    cause=f"{state.webhook.label} does not accept alarms: {state.failure}",
                    remedy=UNDELIVERED_REMEDY,
                )

    def _forget_deleted_alarm(self, _key: str, old: Alarm | None, new: Alarm | None) -> None:
        """The next alarm with the same key counts its changes from 1."""
        if old and new is None:
            for state in self._states.values():
                state.change_counts.pop(old.condition.key, None)

    async def _serve_webhook(self, state: WebhookState) -> None:
        while self._states.get(state.webhook.id) is state:
            start_time, failure = self._membership.clock.time, None
            for alarm in list(self._alarms.values.values()):
                failure = await self._deliver_alarm(state, alarm) or failure
            if state.failure is None:
                state.failure_time = start_time
            state.failure = failure
            await asyncio.sleep(WEBHOOK_RETRY_INTERVAL_S if failure else SCAN_INTERVAL_S)

    async def _deliver_alarm(self, state: WebhookState, alarm: Alarm) -> str | None:
        alarm = replace(alarm, notified_change_count=state.get_change_count(alarm))
        if not alarm.needs_notification(time.time()):
            return None
        change = alarm.build_next_notification()
        failure = await post_notification(state.webhook, self._membership.spec.name, build_alarm_notification(change))
        current = self._alarms.get(alarm.condition.key)
        if failure is None and current and current.change_count >= change.change_count:
            state.change_counts[alarm.condition.key] = change.change_count
        return failure

    async def _record_deliveries(self) -> None:
        for key in [alarm.condition.key for alarm in self._alarms.values.values()] if self._states else []:
            if alarm := self._alarms.get(key):
                change_count = min(state.get_change_count(alarm) for state in self._states.values())
                if change_count > alarm.notified_change_count:
                    store_key = ALARMS.build_key(key)
                    puts = {store_key: ALARMS.encode(replace(alarm, notified_change_count=change_count))}
                    await self._store.commit(Transaction({store_key: self._alarms.get_revision(key)}, puts))
