"""An alarm: the record of one health condition, and of what the crew did about it.

A cleared alarm stays listed until it is acknowledged, so a fault that healed while nobody watched is still seen.
Times are seconds since the Unix epoch. They affect only what is displayed and notified.
"""

from collections.abc import Collection, Sequence
from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

from runctl.model.health import Condition, Health, compute_health

# An unacknowledged alarm leaves the list this long after it cleared. It stays in the history.
CLEARED_RETENTION_S = 86400.0
RACK_KEY_PREFIX = "rack_down/"
OUTAGE_KEYS = ("store_unavailable", "controller_unavailable")
ISOLATION_KEY = "controller_isolated"
STARVATION_KEY = "controller_starved"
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
SEPARATE_CONSEQUENCE_KEYS = ("slots_no_capacity", "slots_unowned", "storage_insufficient", "storage_unreadable")


class AlarmState(StrEnum):
    ACTIVE = "active"
    ACKNOWLEDGED = "acknowledged"
    SHELVED = "shelved"
    CLEARED = "cleared"


class Alarm(Struct, frozen=True, kw_only=True, omit_defaults=True):
    condition: Condition
    raised_time: float
    cleared_time: float | None = None
    acknowledged_by: str | None = None
    shelved_by: str | None = None
    shelved_until: float | None = None
    shelve_reason: str = ""
    # What the operator saw when shelving it. The shelving covers nothing beyond that.
    shelved_condition: Condition | None = None
    # Counts raisings, escalations and clearings. The webhook has been sent the state at `notified_change_count`.
    change_count: int = 1
    notified_change_count: int = 0

    def is_shelved(self, now: float) -> bool:
        return self.shelved_until is not None and now < self.shelved_until

    def needs_attention(self, now: float) -> bool:
        return not self.acknowledged_by and not self.is_shelved(now)

    def needs_notification(self, now: float) -> bool:
        return self.notified_change_count < self.change_count and not self.is_shelved(now)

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
        alarm = end_shelving(alarm)
    if condition:
        if alarm.cleared_time is not None:
            alarm = replace(alarm, raised_time=now, cleared_time=None)
        elif not condition.exceeds_condition(alarm.condition):
            return replace(alarm, condition=condition)
        return _renew_alarm(replace(alarm, condition=condition))
    if alarm.condition.is_latched and alarm.cleared_time is None and not alarm.acknowledged_by:
        return alarm
    if alarm.cleared_time is None:
        return replace(alarm, cleared_time=now, change_count=alarm.change_count + 1)
    is_handled = alarm.acknowledged_by and not (has_webhook and alarm.needs_notification(now))
    is_expired = now - alarm.cleared_time > CLEARED_RETENTION_S
    return None if (is_handled or is_expired) and not alarm.is_shelved(now) else alarm


def end_shelving(alarm: Alarm) -> Alarm:
    """An alarm that was shelved and has not cleared is new again."""
    if alarm.shelved_until is None:
        return alarm
    alarm = replace(alarm, shelved_by=None, shelved_until=None, shelve_reason="", shelved_condition=None)
    return _renew_alarm(alarm) if alarm.cleared_time is None else alarm


def _renew_alarm(alarm: Alarm) -> Alarm:
    return replace(alarm, acknowledged_by=None, change_count=alarm.change_count + 1)


def get_severity(condition: Condition) -> str:
    return {Health.HEALTHY: "notice", Health.AT_RISK: "warning", Health.DEGRADED: "critical"}[condition.health]


def sort_conditions(conditions: Collection[Condition]) -> list[Condition]:
    """Put the most severe first, except that each root cause precedes the conditions that it can explain."""
    consequences = [
        condition for condition in conditions if condition.key in CONSEQUENCE_KEYS + SEPARATE_CONSEQUENCE_KEYS
    ]

    def compute_rank(condition: Condition) -> tuple[bool, int, bool]:
        is_rack_failure = condition.key.startswith(RACK_KEY_PREFIX)
        health = compute_health([condition, *(consequences if is_rack_failure else ())])
        return condition.key in OUTAGE_KEYS, health.level, is_rack_failure

    return sorted(conditions, key=compute_rank, reverse=True)


def list_reasons(sorted_conditions: Sequence[Condition]) -> list[str]:
    """Return a sentence for each condition that lowers health, and for each root cause that precedes one."""
    indexes = [index for index, condition in enumerate(sorted_conditions) if condition.health is not Health.HEALTHY]
    return [
        f"{condition.cause}; remedy: {condition.remedy}"
        for condition in sorted_conditions[: max(indexes, default=-1) + 1]
    ]


def group_conditions(conditions: Sequence[Condition]) -> list[Condition]:
    """Fold the loss of redundancy that follows from a failure in a rack into that rack's condition.

    A condition that degrades capture always keeps its own alarm.
    """
    causes = [condition for condition in conditions if condition.key.startswith(RACK_KEY_PREFIX)]
    consequences = [
        condition
        for condition in conditions
        if causes and condition.health is not Health.DEGRADED and condition.key in CONSEQUENCE_KEYS
    ]
    grouped = [
        replace(
            condition,
            health=compute_health([condition, *consequences]),
            cause="; ".join(related.cause for related in (condition, *consequences)),
        )
        for condition in causes
    ]
    return grouped + [condition for condition in conditions if condition not in causes + consequences]
