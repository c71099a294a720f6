"""Decides whether a dump is in progress, and when it ends, for a server's declared processes. No I/O.

An agent learns of a dump from the schedule, from an alert's direct delivery, or from both. It reads no detector clock,
and its wall clock may be wrong. So it advances the last tick that it was told by its monotonic clock.

A restarted agent restores both sources, so that a dump ends as it would have without the restart. The held alerts come
from the disk. The dump that the monitors were told of replaces the previous agent's schedule until a schedule arrives.
"""

from collections.abc import Iterable

from runctl.agent.monitor_protocol import ActiveDump
from runctl.model.control import Alert
from runctl.model.identifiers import Stream
from runctl.model.schedule import Schedule, Window
from runctl.model.ticks import MIN_TICK, Tick, to_seconds

# Servers agree on the detector time more closely than this. A window that was accepted later came from a wrong clock.
MAX_CLOCK_DIFFERENCE_S = 5.0


def _get_key(window: Window | Alert) -> tuple[Tick, Tick]:
    """The key stays the same when a drill is cancelled."""
    return window.start_tick, window.accepted_tick


def _is_active(window: Window | Alert, present_s: float) -> bool:
    return to_seconds(window.accepted_tick) - MAX_CLOCK_DIFFERENCE_S <= present_s < to_seconds(window.stop_tick)


class DumpTracker:
    def __init__(self) -> None:
        self._alerts: list[Alert] = []
        # A delivery that was delayed can bring a cancelled drill again, so these are kept until their windows end.
        self._forgotten_drills: list[Alert] = []
        # Only those of the latest schedule: an agent can miss the one that shortens a cancelled drill.
        self._schedule_windows: dict[tuple[Tick, Tick], Window] = {}
        # The highest version that this agent or the previous one has seen.
        self._schedule_version = 0
        # The detector time minus the monotonic time.
        self._offset_s: float | None = None
        # The dump that the processes were told of before this agent started.
        self._adopted_windows: list[Window] = []

    def restore_state(self, dump: ActiveDump | None, held_alerts: Iterable[Alert]) -> None:
        """`dump` is the monitors' dump in progress. A held drill that outlasts `dump` was cancelled."""
        stop_tick = dump.stop_tick if dump else MIN_TICK
        self._alerts = [alert for alert in held_alerts if not alert.is_drill or alert.stop_tick <= stop_tick]
        if dump:
            self._offset_s = to_seconds(stop_tick) - dump.end_time
            self._schedule_version = dump.schedule_version
            self._adopted_windows = [
                Window(stream=Stream.RAW, start_tick=dump.start_tick, stop_tick=stop_tick, accepted_tick=MIN_TICK)
            ]

    def observe_clock(self, present_tick: Tick, now: float) -> None:
        self._offset_s = to_seconds(present_tick) - now

    def observe_schedule(self, schedule: Schedule, present_tick: Tick | None, now: float) -> None:
        if present_tick is not None:
            self.observe_clock(present_tick, now)
        self._schedule_windows = {_get_key(window): window for window in schedule.windows if window.is_dump}
        # The first schedule after a restart can come from a sender that is behind the previous agent.
        if schedule.version >= self._schedule_version:
            self._schedule_version, self._adopted_windows = schedule.version, []
        self._drop_shortened_alerts()

    def observe_alert(self, alert: Alert, now: float) -> None:
        """An alert arrives after its acceptance, so a late one can only delay the end that processes are told."""
        offset_s = to_seconds(alert.accepted_tick) - now
        self._offset_s = offset_s if self._offset_s is None else max(self._offset_s, offset_s)
        if not (alert.is_drill and _get_key(alert) in map(_get_key, self._forgotten_drills)):
            self._alerts.append(alert)
        self._drop_shortened_alerts()

    def _drop_shortened_alerts(self) -> None:
        """Any other alert outlasts a schedule that lacks its dump, which may come from an older store."""
        self._alerts = [
            alert
            for alert in self._alerts
            if self._schedule_windows.get(_get_key(alert), alert).stop_tick >= alert.stop_tick
        ]

    def forget_alert(self, alert: Alert) -> None:
        """A schedule merges a further alert into the first window, so it never shortens that alert's own window."""
        self._alerts = [other for other in self._alerts if other != alert]
        if alert.is_drill:
            self._forgotten_drills.append(alert)

    def find_active_dump(self, now: float) -> ActiveDump | None:
        if self._offset_s is None:
            return None
        present_s = now + self._offset_s
        self._alerts = [alert for alert in self._alerts if to_seconds(alert.stop_tick) > present_s]
        self._forgotten_drills = [drill for drill in self._forgotten_drills if to_seconds(drill.stop_tick) > present_s]
        alerts = [alert for alert in self._alerts if _is_active(alert, present_s)]
        scheduled = (*self._schedule_windows.values(), *self._adopted_windows)
        windows: list[Window | Alert] = [*alerts, *(window for window in scheduled if _is_active(window, present_s))]
        if not windows:
            return None
        stop_tick = max(window.stop_tick for window in windows)
        return ActiveDump(
            start_tick=min(window.start_tick for window in windows),
            stop_tick=stop_tick,
            end_time=to_seconds(stop_tick) - self._offset_s,
            schedule_version=self._schedule_version,
            last_alert=max(alerts, key=lambda alert: alert.stop_tick, default=None),
        )
