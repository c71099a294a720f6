"""An alarm: the record of one health condition, and of what the crew did about it.

A cleared alarm stays listed until it is acknowledged, so a fault that healed while nobody watched is still seen.
Times are seconds since the Unix epoch. They affect only what is displayed and notified.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.health import Condition, Health, compute_health
from runctl.model.webhooks import Severity

# An unacknowledged alarm leaves the list this long after it cleared. It stays in the history.
CLEARED_RETENTION_S = 86400.0
RACK_KEY_PREFIX = "rack_down/"
OUTAGE_KEYS = ("store_unavailable", "controller_unavailable")
ISOLATION_KEY = "controller_isolated"
STARVATION_KEY = "controller_starved"
CELL_UNAVAILABLE_KEY = "cell_unavailable"
CONTROLLER_BEHIND_KEY = "controller_behind"
NO_CAPACITY_KEY = "slots_no_capacity"
# Each says why the active controller does not know the state of some servers.
VISIBILITY_KEYS = (ISOLATION_KEY, STARVATION_KEY)
CONSEQUENCE_KEYS = (
    "no_spare_capacity",
    "slots_recovering",
    "slots_unprotected",
    "storage_copy_missing",
    "store_members_missing",
    "archive_copy_unreachable",
)
# A failure in a rack can cause these too, but they keep their own alarms.
SEPARATE_CONSEQUENCE_KEYS = (NO_CAPACITY_KEY, "slots_unowned", "storage_insufficient", "storage_unreadable")
_SEVERITIES = {Health.HEALTHY: Severity.NOTICE, Health.AT_RISK: Severity.WARNING, Health.DEGRADED: Severity.CRITICAL}


class AlarmState(StrEnum):
    ACTIVE = "active"
    ACKNOWLEDGED = "acknowledged"
    SHELVED = "shelved"
    CLEARED = "cleared"


class Alarm(Struct, frozen=True, kw_only=True, omit_defaults=True):
    condition: Condition
    raised_time: float
    # When it last recurred, grew or left its shelf.
    renewed_time: float | None = None
    cleared_time: float | None = None
    acknowledged_by: str | None = None
    shelved_by: str | None = None
    shelved_until: float | None = None
    shelve_reason: str = ""
    # What the operator saw when shelving it. The shelving covers nothing beyond that.
    shelved_condition: Condition | None = None
    # Counts raisings, escalations and clearings. Every webhook has the state at `notified_change_count`.
    change_count: int = 1
    notified_change_count: int = 0
    # The highest severity since it was raised, if that is higher than the condition's.
    peak_severity: Severity | None = None

    def get_peak_severity(self) -> Severity:
        """A webhook that got the raising must get the clearing, even if the alarm has become less severe."""
        return self.peak_severity or get_severity(self.condition)

    def get_announced_time(self) -> float:
        """Return when it last became new to the crew."""
        return self.raised_time if self.renewed_time is None else self.renewed_time

    def is_shelved(self, now: float) -> bool:
        return self.shelved_until is not None and now < self.shelved_until

    def needs_attention(self, now: float) -> bool:
        return not self.acknowledged_by and not self.is_shelved(now)

    def needs_notification(self, now: float) -> bool:
        return self.notified_change_count < self.change_count and not self.is_shelved(now)

    def build_next_notification(self) -> "Alarm":
        """Return the state that the webhook gets next: a raising or growth that it has missed precedes the clearing."""
        has_missed_raising = self.cleared_time is not None and self.notified_change_count < self.change_count - 1
        if has_missed_raising and self.shelved_until is None:
            return replace(self, cleared_time=None, change_count=self.change_count - 1)
        return self

    def get_state(self, now: float) -> AlarmState:
        if self.is_shelved(now):
            return AlarmState.SHELVED
        if self.cleared_time is not None:
            return AlarmState.CLEARED
        return AlarmState.ACKNOWLEDGED if self.acknowledged_by else AlarmState.ACTIVE


def advance_alarm(alarm: Alarm | None, condition: Condition | None, now: float, has_webhook: bool) -> Alarm | None:
    """Return the record that follows `alarm` while `condition` holds, or None to delete it."""
    if alarm is None:
        return Alarm(condition=condition, raised_time=now) if condition else None
    exceeds_shelving = condition and condition.exceeds_condition(alarm.shelved_condition or alarm.condition)
    if exceeds_shelving or not alarm.is_shelved(now):
        alarm = end_shelving(alarm, now)
    if condition:
        if alarm.cleared_time is not None:
            return _renew_alarm(
                replace(alarm, condition=condition, raised_time=now, cleared_time=None, peak_severity=None), now
            )
        peak_severity = alarm.get_peak_severity()
        alarm = replace(
            alarm, peak_severity=peak_severity if peak_severity.level > get_severity(condition).level else None
        )
        if not condition.exceeds_condition(alarm.condition):
            return replace(alarm, condition=condition)
        return _renew_alarm(replace(alarm, condition=condition), now)
    if alarm.condition.is_latched and alarm.cleared_time is None and not alarm.acknowledged_by:
        return alarm
    if alarm.cleared_time is None:
        return replace(alarm, cleared_time=now, change_count=alarm.change_count + 1)
    is_handled = alarm.acknowledged_by and not (has_webhook and alarm.needs_notification(now))
    is_expired = now - alarm.cleared_time > CLEARED_RETENTION_S
    return None if (is_handled or is_expired) and not alarm.is_shelved(now) else alarm


def end_shelving(alarm: Alarm, now: float) -> Alarm:
    """An alarm that was shelved and has not cleared is new again."""
    if alarm.shelved_until is None:
        return alarm
    alarm = replace(alarm, shelved_by=None, shelved_until=None, shelve_reason="", shelved_condition=None)
    if alarm.cleared_time is None:
        return _renew_alarm(alarm, now)
    # The webhook gets only the clearing, and no raising that the shelving has suppressed.
    return replace(alarm, notified_change_count=max(alarm.notified_change_count, alarm.change_count - 1))


def _renew_alarm(alarm: Alarm, now: float) -> Alarm:
    return replace(alarm, acknowledged_by=None, renewed_time=now, change_count=alarm.change_count + 1)


def get_severity(condition: Condition) -> Severity:
    return _SEVERITIES[condition.health]


def sort_conditions(conditions: Collection[Condition], alarms: Iterable[Alarm], now: float) -> list[Condition]:
    """Put the most severe first, except that each root cause precedes the conditions that it can explain.

    Among equals, the newest comes first, and one whose alarm is shelved comes last.
    """
    raised = {alarm.condition.key: alarm for alarm in alarms if alarm.cleared_time is None}
    consequences = [condition for condition in conditions if condition.key in CONSEQUENCE_KEYS]
    separate_consequences = [condition for condition in conditions if condition.key in SEPARATE_CONSEQUENCE_KEYS]

    def compute_rank(condition: Condition) -> tuple[bool, int, bool, bool, float]:
        alarm = raised.get(condition.key)
        if alarm is None or condition.exceeds_condition(alarm.condition):
            # It is so new that its alarm does not have it yet.
            alarm = Alarm(condition=replace(condition, consequences=tuple(consequences)), raised_time=math.inf)
        is_rack_failure = condition.key.startswith(RACK_KEY_PREFIX)
        health = condition.health
        if is_rack_failure:
            own_keys = {consequence.key for consequence in alarm.condition.consequences}
            own_consequences = [consequence for consequence in consequences if consequence.key in own_keys]
            health = compute_health([condition, *own_consequences, *separate_consequences])
        is_unshelved = not alarm.is_shelved(now)
        return condition.key in OUTAGE_KEYS, health.level, is_rack_failure, is_unshelved, alarm.get_announced_time()

    return sorted(conditions, key=compute_rank, reverse=True)


def sort_alarms(alarms: Iterable[Alarm], now: float) -> list[Alarm]:
    """Put those that hold and are not shelved first: an outage, then by severity, then the newest."""

    def compute_rank(alarm: Alarm) -> tuple[bool, bool, bool, int, float]:
        is_outage, level = alarm.condition.key in OUTAGE_KEYS, alarm.condition.health.level
        return not alarm.is_shelved(now), alarm.cleared_time is None, is_outage, level, alarm.get_announced_time()

    return sorted(alarms, key=compute_rank, reverse=True)


def list_reasons(sorted_conditions: Sequence[Condition]) -> list[str]:
    """Return a sentence for each condition that lowers health, and for each root cause that precedes one."""
    indexes = [index for index, condition in enumerate(sorted_conditions) if condition.health is not Health.HEALTHY]
    return [
        f"{condition.cause}; remedy: {condition.remedy}"
        for condition in sorted_conditions[: max(indexes, default=-1) + 1]
    ]
