"""The alarm for an outage of etcd or of all controllers, which no controller can raise."""

import asyncio
import logging
import time

import msgspec
from msgspec.structs import replace

from runctl.api_server.context import ApiContext
from runctl.api_server.status_cache import StatusCache
from runctl.model.alarms import Alarm, advance_alarm
from runctl.model.health import Condition
from runctl.model.webhooks import Webhook
from runctl.node.files import read_json_file, write_json_file
from runctl.node.webhook import build_alarm_notification, post_notification

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 2.0
STATE_FILE_NAME = "outage-alarms.json"
WRITE_TIMEOUT_S = 1.0


class OutageAlarm:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._alarm: Alarm | None = None
        # By webhook ID and alarm key.
        self._delivered_versions: dict[tuple[str, str], tuple[float, int]] = {}
        self._state_path = context.node_context.directory / STATE_FILE_NAME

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
        """Notify the webhooks of an outage that two consecutive polls have seen, of its escalation and of its end."""
        # By key: the latest state of each outage, until every webhook has accepted its end.
        alarms = await asyncio.to_thread(self._load_alarms)
        current: Alarm | None = None
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            snapshot = await self._context.get_service(StatusCache).get_snapshot()
            previous, current = current, self.update_alarm(snapshot.outage)
            if not (webhooks := self._context.spec.webhooks):
                continue
            old_alarms = dict(alarms)
            for key, alarm in old_alarms.items():
                if alarm.cleared_time is None and not (current and current.condition.key == key):
                    alarms[key] = replace(alarm, cleared_time=time.time(), change_count=alarm.change_count + 1)
            if current and current is previous:
                alarms[current.condition.key] = current
            if alarms != old_alarms:
                await self._save_alarms(alarms)
            for key, alarm in list(alarms.items()):
                results = await asyncio.gather(*(self._deliver_alarm(webhook, alarm) for webhook in webhooks))
                if all(results) and alarm.cleared_time is not None:
                    del alarms[key]
                    await self._save_alarms(alarms)

    async def _deliver_alarm(self, webhook: Webhook, alarm: Alarm) -> bool:
        key, version = (webhook.id, alarm.condition.key), (alarm.raised_time, alarm.change_count)
        if self._delivered_versions.get(key) != version:
            if await post_notification(webhook, self._context.spec.name, build_alarm_notification(alarm)):
                return False
            self._delivered_versions[key] = version
        return True

    def _load_alarms(self) -> dict[str, Alarm]:
        """Return the outages whose end this server's previous process did not deliver."""
        try:
            return msgspec.json.decode(read_json_file(self._state_path), type=dict[str, Alarm])
        except FileNotFoundError:
            return {}
        except (OSError, ValueError) as error:
            logger.warning("cannot read %s, so the end of an earlier outage is not posted: %s", self._state_path, error)
            return {}

    async def _save_alarms(self, alarms: dict[str, Alarm]) -> None:
        """A full or hung disk may be the cause of the outage, so it must not prevent the notification."""
        try:
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                await asyncio.to_thread(write_json_file, self._state_path, msgspec.json.encode(alarms))
        except OSError as error:
            logger.warning("cannot write %s: %r", self._state_path, error)
