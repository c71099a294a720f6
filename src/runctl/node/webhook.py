"""Delivery of one notification to one webhook."""

import asyncio
import importlib
import logging
from typing import Any, NamedTuple

from runctl.model.alarms import Alarm, get_severity
from runctl.model.webhooks import Severity, Webhook

logger = logging.getLogger(__name__)

WEBHOOK_TIMEOUT_S = 5.0
# A webhook that has refused a notification for this long raises an alarm.
UNDELIVERED_ALARM_DELAY_S = 5.0
UNDELIVERED_REMEDY = "check the receiver, the network path to it, and its entry in `notifications`"


class Notification(NamedTuple):
    key: str
    # The one that `min_severity` is compared with.
    severity: Severity
    # The JSON body, without the cluster's name.
    fields: dict[str, Any]
    text: str


def build_alarm_notification(alarm: Alarm) -> Notification:
    condition = alarm.condition
    state = "raised" if alarm.cleared_time is None else "cleared"
    fields = {
        "state": state,
        "severity": get_severity(condition),
        "cause": condition.cause,
        "remedy": condition.remedy,
        "raised_time": alarm.raised_time,
    }
    text = f"{get_severity(condition)} alarm {state}: {condition.cause}"
    if alarm.cleared_time is None:
        text += f"\nRemedy: {condition.remedy}"
    return Notification(condition.key, alarm.get_peak_severity(), fields, text)


async def post_notification(webhook: Webhook, cluster_name: str, notification: Notification) -> str | None:
    """Return why `webhook` did not accept `notification`, or None if it did or is not meant to get it."""
    if not webhook.accepts_severity(notification.severity):
        return None
    text = f"{cluster_name}: {notification.text}"
    body = {"cluster": cluster_name, "key": notification.key, **notification.fields, "text": text}
    # The import would add a third to a controller's start, and block its event loop for 0.1 s here.
    await asyncio.to_thread(importlib.import_module, "aiohttp")
    import aiohttp

    timeout = aiohttp.ClientTimeout(WEBHOOK_TIMEOUT_S)
    try:
        async with aiohttp.request(
            "POST", webhook.url, json=body, headers=webhook.headers, timeout=timeout, allow_redirects=False
        ) as response:
            if response.status < 300:
                return None
            failure = f"HTTP status {response.status}"
    except (aiohttp.ClientError, OSError, ValueError) as error:
        failure = type(error).__name__
    logger.warning("%s did not accept %s: %s", webhook.label, notification.key, failure)
    return failure
