"""Decides which alarm reports each loss of redundancy, so that one fault raises one alarm. It does no I/O.

A failure in a rack causes shortages of capacity, standbys and copies. Their conditions do not say which failure caused
them, so time decides. Suppose that a server in r1 dies, its alarm is shelved, and r2 fails an hour later:

1. What appears or grows soon after r2's failure goes into r2's alarm. The alarm of r1 keeps what it had, and its shelf.
2. When r2 returns, its etcd member needs a few seconds to vote again. No failure is recent, so that shortage gets an
   alarm of its own, and only if it outlasts an ordinary recovery. Other recoveries are silent in the same way.
3. A shortage that a drain explains gets no alarm.

None of this affects health, and a condition that degrades capture always has its own alarm at once.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from runctl.model.alarms import CONSEQUENCE_KEYS, RACK_KEY_PREFIX, Alarm
from runctl.model.health import Condition, Health, compute_health

# A failure takes new consequences for this long. Missing copies show only once their logs have been committed.
ATTRIBUTION_PERIOD_S = 60.0
UNEXPLAINED_DELAY_S = 10.0
# After a power loss, an etcd member waits up to 15 s for its peers to drop their old connections, and then catches up.
MEMBER_REJOIN_DELAY_S = 30.0


class ConsequenceTracker:
    """The stored alarms hold what has been attributed, so a new controller keeps it. Times are monotonic."""

    def __init__(self) -> None:
        self._failed_nodes: set[str] = set()
        self._newest_failure_keys: set[str] = set()
        self._newest_failure_time = 0.0
        # By key: since when a consequence has exceeded what the alarms report, with no failure or drain to explain it.
        self._unexplained_times: dict[str, float] = {}

    def group_conditions(
        self, conditions: Sequence[Condition], alarms: Iterable[Alarm], draining_servers: Collection[str], now: float
    ) -> list[Condition]:
        """Return one condition for each alarm that should be raised. Call it at every poll."""
        failures = {condition.key: condition for condition in conditions if condition.key.startswith(RACK_KEY_PREFIX)}
        consequences = {condition.key: condition for condition in conditions if _is_consequence(condition)}
        raised = {
            alarm.condition.key: alarm.condition
            for alarm in sorted(alarms, key=Alarm.get_announced_time, reverse=True)
            if alarm.cleared_time is None and (alarm.condition.key in failures or alarm.condition.key in consequences)
        }
        recent_keys = self._update_recent_failures(failures, raised, now)
        planned_keys = _find_planned_keys(consequences, draining_servers)
        previous_times, self._unexplained_times = self._unexplained_times, {}
        consequences_by_alarm: defaultdict[str, list[Condition]] = defaultdict(list)
        for key, consequence in consequences.items():
            reported = _find_reported_versions(key, raised)
            older_versions = [version for alarm_key, version in reported.items() if alarm_key not in recent_keys]
            covering_keys = [name for name, version in reported.items() if not consequence.exceeds_condition(version)]
            if recent_keys and all(_may_have_grown(consequence, version) for version in older_versions):
                reported |= dict.fromkeys(recent_keys, consequence)
            elif covering_keys:
                reported[covering_keys[0]] = consequence
            elif key not in planned_keys:
                self._unexplained_times[key] = previous_times.get(key, now)
                delay_s = MEMBER_REJOIN_DELAY_S if key == "store_members_missing" else UNEXPLAINED_DELAY_S
                if now - self._unexplained_times[key] >= delay_s:
                    reported[key] = consequence
            for alarm_key, version in reported.items():
                consequences_by_alarm[alarm_key].append(version)
        return [
            *(_add_consequences(failure, consequences_by_alarm[key]) for key, failure in failures.items()),
            *(version for key in consequences for version in consequences_by_alarm[key]),
            *(condition for condition in conditions if condition.key not in failures.keys() | consequences.keys()),
        ]

    def _update_recent_failures(
        self, failures: Mapping[str, Condition], raised: Mapping[str, Condition], now: float
    ) -> set[str]:
        """Return the keys of the failures that take new consequences: the newest, until some node returns."""
        failed_nodes = {node for failure in failures.values() for node in failure.subjects}
        has_node_returned = not self._failed_nodes <= failed_nodes
        self._failed_nodes = failed_nodes
        unannounced_keys = {
            key for key, failure in failures.items() if key not in raised or failure.exceeds_condition(raised[key])
        }
        if unannounced_keys:
            self._newest_failure_keys, self._newest_failure_time = unannounced_keys, now
        elif has_node_returned or now - self._newest_failure_time > ATTRIBUTION_PERIOD_S:
            self._newest_failure_keys = set()
        return self._newest_failure_keys & failures.keys()


def _is_consequence(condition: Condition) -> bool:
    return condition.key in CONSEQUENCE_KEYS and condition.health is not Health.DEGRADED


def _find_reported_versions(key: str, raised: Mapping[str, Condition]) -> dict[str, Condition]:
    """Return the consequence `key` as each alarm has stored it, by the alarm's key, in the order of `raised`."""
    return {
        alarm_key: version
        for alarm_key, condition in raised.items()
        for version in (condition, *condition.consequences)
        if version.key == key
    }


def _may_have_grown(consequence: Condition, version: Condition) -> bool:
    """`no_spare_capacity` lists only the kinds of shortage, so only its text shows that one has become worse."""
    return consequence.exceeds_condition(version) or (not consequence.slots and consequence.cause != version.cause)


def _find_planned_keys(consequences: Mapping[str, Condition], draining_servers: Collection[str]) -> set[str]:
    """A failure that adds to a shortage of capacity during a drain raises its own alarm."""
    planned_keys = {
        key
        for key, consequence in consequences.items()
        if consequence.subjects and set(consequence.subjects).issubset(draining_servers)
    }
    if draining_servers and "no_spare_capacity" in consequences:
        planned_keys |= {"no_spare_capacity", "slots_unprotected"}
    return planned_keys


def _add_consequences(failure: Condition, consequences: Sequence[Condition]) -> Condition:
    return replace(
        failure,
        health=compute_health([failure, *consequences]),
        cause="; ".join(condition.cause for condition in (failure, *consequences)),
        consequences=tuple(consequences),
    )
