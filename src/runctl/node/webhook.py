"""Delivery of an alarm to the configured webhook."""

import logging

import aiohttp

from runctl.model.alarms import Alarm, get_severity

logger = logging.getLogger(__name__)

WEBHOOK_TIMEOUT_S = 5.0


async def post_alarm(url: str, cluster_name: str, alarm: Alarm) -> bool:
    """Return whether the receiver accepted `alarm`. `url` may hold a secret, so it is never logged."""
    condition = alarm.condition
    state = "raised" if alarm.cleared_time is None else "cleared"
    text = f"{cluster_name}: {get_severity(condition)} alarm {state}: {condition.cause}"
    body = {
        "cluster": cluster_name,
        "key": condition.key,
        "state": state,
        "severity": get_severity(condition),
        "cause": condition.cause,
        "remedy": condition.remedy,
        "raised_time": alarm.raised_time,
        "text": f"{text}\nRemedy: {condition.remedy}" if alarm.cleared_time is None else text,
    }
    timeout = aiohttp.ClientTimeout(WEBHOOK_TIMEOUT_S)
    try:
        async with aiohttp.request("POST", url, json=body, timeout=timeout, allow_redirects=False) as response:
            if response.status < 300:
                return True
            failure = f"HTTP status {response.status}"
    except (aiohttp.ClientError, OSError, ValueError) as error:
        failure = type(error).__name__
    logger.warning("the webhook did not accept alarm %s: %s", condition.key, failure)
    return False
