"""Client methods for alarms."""

from datetime import datetime

from runctl.api.schemas.alarms import AlarmInfo, AlarmRequest, ShelveAlarmRequest
from runctl.client.base import ClientBase, build_command


class AlarmMethods(ClientBase):
    def list_alarms(self) -> list[AlarmInfo]:
        return self.get("/alarms", list[AlarmInfo])

    def list_alarm_history(
        self,
        since: datetime | None = None,
        *,
        limit: int | None = None,
        before: str | None = None,
        search: str | None = None,
    ) -> list[AlarmInfo]:
        selection = {"since": since, "limit": limit, "before": before, "search": search}
        return self.get("/alarms/history", list[AlarmInfo], selection)

    def acknowledge_alarm(self, key: str, *, request_id: str | None = None) -> AlarmInfo:
        body = build_command(AlarmRequest, request_id, key=key)
        return self.post("/alarms/acknowledge", AlarmInfo, body)

    def shelve_alarm(self, key: str, duration_s: float, reason: str, *, request_id: str | None = None) -> AlarmInfo:
        body = build_command(ShelveAlarmRequest, request_id, key=key, duration_s=duration_s, reason=reason)
        return self.post("/alarms/shelve", AlarmInfo, body)

    def unshelve_alarm(self, key: str, *, request_id: str | None = None) -> AlarmInfo:
        body = build_command(AlarmRequest, request_id, key=key)
        return self.post("/alarms/unshelve", AlarmInfo, body)
