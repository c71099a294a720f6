"""Delivers a notification that every API server derives for itself, normally from only one of them.

The servers take turns, and each skips what etcd lists as delivered. Without etcd all of them send, so a notification
arrives at least once.
"""

import asyncio
import contextlib
import time

from runctl.api.schemas.base import ResponseModel
from runctl.api.schemas.tokens import Principal, Role
from runctl.api_server.alert_log import commit_once
from runctl.api_server.commands import Decision
from runctl.api_server.context import ApiContext
from runctl.etcd.shift_tables import ALARMS, DELIVERED_NOTIFICATIONS
from runctl.etcd.store import Outcome, StoreUnavailableError, Transaction
from runctl.model.alarms import advance_alarm
from runctl.model.health import Condition, Health
from runctl.model.identifiers import NodeKind
from runctl.model.webhooks import Webhook
from runctl.node.webhook import UNDELIVERED_ALARM_DELAY_S, UNDELIVERED_REMEDY, Notification, post_notification

# The second server waits this long, and all later ones twice as long.
TURN_S = 0.4
LOOKUP_TIMEOUT_S = 0.2
RETRY_INTERVAL_S = 2.0
MAX_RETRY_DURATION_S = 86400.0
MAX_DELIVERED_COUNT = 100


async def deliver_notification(
    context: ApiContext, webhook_id: str, notification: Notification, has_turns: bool
) -> None:
    """`has_turns` says that etcd can probably tell the other servers of a delivery."""
    nodes = context.spec.list_nodes(NodeKind.API)
    preceding_count = sum(node.name < context.node_context.node.name for node in nodes)
    await asyncio.sleep(has_turns * TURN_S * min(preceding_count, 2))
    start_time, has_alarm = time.monotonic(), False
    while time.monotonic() - start_time < MAX_RETRY_DURATION_S:
        webhook = next((webhook for webhook in context.spec.webhooks if webhook.id == webhook_id), None)
        if webhook is None or (has_turns and await _is_delivered(context, webhook, notification)):
            return
        failure = await post_notification(webhook, context.spec.name, notification)
        if failure is None:
            while not await _record_delivery(context, webhook, notification):
                await asyncio.sleep(RETRY_INTERVAL_S)
            return
        if not has_alarm and time.monotonic() - start_time >= UNDELIVERED_ALARM_DELAY_S:
            has_alarm = await _raise_alarm(context, webhook, notification, failure)
        has_turns = True
        await asyncio.sleep(RETRY_INTERVAL_S)


async def _is_delivered(context: ApiContext, webhook: Webhook, notification: Notification) -> bool:
    with contextlib.suppress(StoreUnavailableError):
        keys, _ = await context.read_record(DELIVERED_NOTIFICATIONS, webhook.id, timeout_s=LOOKUP_TIMEOUT_S)
        return notification.key in (keys or ())
    return False


async def _record_delivery(context: ApiContext, webhook: Webhook, notification: Notification) -> bool:
    """Return False if etcd is unavailable."""
    store_key = DELIVERED_NOTIFICATIONS.build_key(webhook.id)
    with contextlib.suppress(StoreUnavailableError):
        while True:
            keys, revision = await context.read_record(DELIVERED_NOTIFICATIONS, webhook.id)
            if notification.key in (keys or ()):
                return True
            value = DELIVERED_NOTIFICATIONS.encode([*(keys or ()), notification.key][-MAX_DELIVERED_COUNT:])
            result = await context.store.commit(Transaction({store_key: revision}, {store_key: value}))
            if result.outcome is Outcome.APPLIED:
                return True
    return False


async def _raise_alarm(context: ApiContext, webhook: Webhook, notification: Notification, failure: str) -> bool:
    condition = Condition(
        key=f"notification_undelivered/{webhook.id}",
        health=Health.AT_RISK,
        cause=f"{webhook.label} did not accept a notification ({failure}): {notification.fields['cause']}",
        remedy=UNDELIVERED_REMEDY,
        subjects=(notification.key,),
        is_latched=True,
    )

    async def decide_alarm() -> Decision[ResponseModel]:
        old, revision = await context.read_record(ALARMS, condition.key)
        alarm = advance_alarm(old, condition, time.time(), has_webhook=True)
        assert alarm
        key = ALARMS.build_key(condition.key)
        return Decision(ResponseModel(), condition.cause, {key: revision}, {key: ALARMS.encode(alarm)})

    actor = Principal(name="api", role=Role.OPERATOR)
    return await commit_once(
        context, actor, "notification_undelivered", f"{webhook.id} {notification.key}", decide_alarm
    )
