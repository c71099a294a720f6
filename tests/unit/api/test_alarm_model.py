"""The life cycle of an alarm record."""

from msgspec.structs import replace

from runctl.model.alarms import CLEARED_RETENTION_S, AlarmState, advance_alarm
from runctl.model.health import Condition, Health


def build_condition(key="key", health=Health.AT_RISK, cause="cause"):
    return Condition(key=key, health=health, cause=cause, remedy="remedy")


RAISED = advance_alarm(None, build_condition(), 1.0, False)


def test_cleared_alarm_stays_until_acknowledged_or_expired():
    cleared = advance_alarm(RAISED, None, 2.0, False)
    assert advance_alarm(cleared, None, 3.0, False).get_state(3.0) is AlarmState.CLEARED
    assert advance_alarm(replace(cleared, acknowledged_by="admin"), None, 3.0, False) is None
    assert advance_alarm(cleared, None, 3.0 + CLEARED_RETENTION_S, False) is None


def test_cleared_alarm_stays_until_the_webhook_has_it():
    cleared = advance_alarm(replace(RAISED, acknowledged_by="admin"), None, 2.0, True)
    assert advance_alarm(cleared, None, 3.0, True) == cleared
    assert advance_alarm(replace(cleared, notified_change_count=cleared.change_count), None, 3.0, True) is None


def test_acknowledgement_survives_new_text_but_not_escalation():
    acknowledged = replace(RAISED, acknowledged_by="admin", notified_change_count=1)
    reworded = advance_alarm(acknowledged, build_condition(cause="other"), 2.0, True)
    assert not reworded.needs_attention(2.0) and not reworded.needs_notification(2.0)
    escalated = advance_alarm(acknowledged, build_condition(health=Health.DEGRADED), 2.0, True)
    assert escalated.needs_attention(2.0) and escalated.needs_notification(2.0)


def test_shelving_covers_recurrences_until_it_expires():
    cleared = advance_alarm(replace(RAISED, shelved_until=10.0, acknowledged_by="admin"), None, 2.0, False)
    recurred = advance_alarm(advance_alarm(cleared, None, 3.0, False), build_condition(), 4.0, False)
    assert recurred.get_state(4.0) is AlarmState.SHELVED and not recurred.needs_notification(4.0)
    assert recurred.get_state(10.0) is AlarmState.ACTIVE and recurred.needs_notification(10.0)


def test_announced_time_changes_with_growth_and_recurrence_but_not_with_new_text_or_clearing():
    reworded = advance_alarm(RAISED, build_condition(cause="other"), 2.0, False)
    grown = advance_alarm(reworded, replace(build_condition(), slots=(1,)), 3.0, False)
    cleared = advance_alarm(grown, None, 4.0, False)
    recurred = advance_alarm(cleared, build_condition(), 5.0, False)
    assert [alarm.get_announced_time() for alarm in (reworded, grown, cleared, recurred)] == [1.0, 3.0, 3.0, 5.0]
