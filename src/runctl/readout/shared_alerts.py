"""The alerts that a writer holds independently of its agent, and passes on to its peers. There is no I/O here.

An owner that lacks a window still precedes its standby, which then saves the window only with capacity to spare. So a
confirmation by either writer is true only if the other one gets the window too.
"""

from collections.abc import Iterable
from enum import Enum, auto

from runctl.model.control import Alert, ControlRecord
from runctl.model.ticks import MIN_TICK, Tick
from runctl.runs.covering import select_covering_alerts
from runctl.runs.dumps import covers_alert


class AlertState(Enum):
    UNRECORDED = auto()
    RECORDED = auto()
    # Its dump is cancelled or settled. It is remembered, because a peer with an older schedule may send it again.
    ENDED = auto()


class SharedAlerts:
    def __init__(self) -> None:
        self._states: dict[Alert, AlertState] = {}
        self._control = ControlRecord()
        self._oldest_tick = MIN_TICK

    def add_alerts(self, alerts: Iterable[Alert]) -> list[Alert]:
        """Return those of `alerts` that are new and must be captured. Those that others cover are dropped."""
        new_alerts = [alert for alert in alerts if alert not in self._states and not self._is_expired(alert)]
        if not new_alerts:
            return []
        self._states |= {alert: self._derive_state(alert, AlertState.UNRECORDED) for alert in new_alerts}
        covering_alerts = select_covering_alerts(self.list_alerts())
        for alert in set(self.list_alerts()).difference(covering_alerts):
            del self._states[alert]
        return [alert for alert in new_alerts if alert in covering_alerts]

    def list_alerts(self) -> list[Alert]:
        return [alert for alert, state in self._states.items() if state is not AlertState.ENDED]

    def set_control(self, control: ControlRecord) -> None:
        self._control = control
        self._states = {alert: self._derive_state(alert, state) for alert, state in self._states.items()}

    def expire_alerts(self, oldest_tick: Tick) -> None:
        """`oldest_tick` is the oldest one that the rings can hold."""
        self._oldest_tick = oldest_tick
        self._states = {alert: state for alert, state in self._states.items() if not self._is_expired(alert)}

    def _is_expired(self, alert: Alert) -> bool:
        """A provisional alert is replaced within seconds, unless it is a duplicate whose window nobody requests."""
        return (alert.accepted_tick if alert.is_provisional else alert.stop_tick) < self._oldest_tick

    def _derive_state(self, alert: Alert, state: AlertState) -> AlertState:
        """A dump lists only its first alerts, so its ticks decide."""
        dumps = [dump for dump in self._control.dumps.values() if dump.is_drill == alert.is_drill]
        if any(not dump.cancelled_by and covers_alert(dump, alert) for dump in dumps):
            return AlertState.RECORDED
        is_cancelled = any(dump.cancelled_by and other.key == alert.key for dump in dumps for other in dump.alerts)
        return AlertState.ENDED if is_cancelled or state is AlertState.RECORDED else state
