"""The alarm for an outage of etcd or of all controllers, which no controller can raise."""

import asyncio
import time

from msgspec.structs import replace

from runctl.api_server.context import ApiContext
from runctl.api_server.status_cache import StatusCache
from runctl.model.alarms import Alarm, advance_alarm
from runctl.model.health import Condition
from runctl.node.webhook import post_alarm

POLL_INTERVAL_S = 2.0


class OutageAlarm:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._alarm: Alarm | None = None

    def update_alarm(self, outage: Condition | None) -> Alarm | None:
        """Return the alarm for `outage`, which keeps its raised_time while the outage lasts."""
        if outage is None:
            self._alarm = None
        elif self._alarm is None or self._alarm.condition.key != outage.key:
            self._alarm = Alarm(condition=outage, raised_time=time.time())
        elif outage != self._alarm.condition:
            self._alarm = advance_alarm(self._alarm, outage, time.time(), has_webhook=False)
        return self._alarm

    async def run(self) -> None:
        """Notify the webhook of an outage that two consecutive polls have seen, of its escalation and of its end."""
        notified: Alarm | None = None
        current: Alarm | None = None
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            snapshot = await self._context.get_service(StatusCache).get_snapshot()
            previous, current = current, self.update_alarm(snapshot.outage)
            url, cluster_name = self._context.spec.alarm_webhook_url, self._context.spec.name
            is_same_outage = current and notified and current.raised_time == notified.raised_time
            if url is None:
                continue
            if notified and not is_same_outage:
                if await post_alarm(url, cluster_name, replace(notified, cleared_time=time.time())):
                    notified = None
            elif current and current is previous:
                is_new = notified is None or notified.change_count < current.change_count
                if is_new and await post_alarm(url, cluster_name, current):
                    notified = current
