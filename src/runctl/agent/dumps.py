"""Decides whether a dump is in progress, and when it ends, for a server's declared processes. No I/O.

An agent learns of a dump from the schedule, from an alert's direct delivery, or from both. It reads no detector clock,
and its wall clock may be wrong. So it advances the last tick that it was told by its monotonic clock.
"""

from runctl.agent.monitor_protocol import ActiveDump
from runctl.model.schedule import Schedule, Window
from runctl.model.ticks import Tick, to_seconds

# Servers agree on the detector time more closely than this. A window that was accepted later came from a wrong clock.
MAX_CLOCK_DIFFERENCE_S = 5.0


def _get_key(window: Window) -> tuple[Tick, Tick]:
    return window.start_tick, window.accepted_tick


class DumpTracker:
    def __init__(self) -> None:
        # Keyed by start tick and accepted tick, which stay the same when a drill is cancelled.
        self._alert_windows: dict[tuple[Tick, Tick], Window] = {}
        # Only those of the latest schedule: an agent can miss the one that shortens a cancelled drill.
        self._schedule_windows: dict[tuple[Tick, Tick], Window] = {}
        # The detector time minus the monotonic time.
        self._offset_s: float | None = None
        # The dump that the processes were told of before this agent started.
        self._adopted: ActiveDump | None = None

    def adopt_dump(self, dump: ActiveDump) -> None:
        """Without the control plane nothing repeats an alert, and a process that restarts must be told of it again."""
        if self._adopted is None or dump.end_time > self._adopted.end_time:
            self._adopted = dump

    def observe_schedule(self, schedule: Schedule, present_tick: Tick | None, now: float) -> None:
        if present_tick is not None:
            self._offset_s = to_seconds(present_tick) - now
        self._schedule_windows = {_get_key(window): window for window in schedule.windows if window.is_dump}
        for window in self._schedule_windows.values():
            # The schedule knows more about this dump, such as that it was a drill and has been cancelled.
            if self._adopted and self._adopted.start_tick == window.start_tick:
                self._adopted = None
        self._drop_shortened_alerts()

    def observe_alert(self, window: Window, now: float) -> None:
        """An alert arrives after its acceptance, so a late one can only delay the end that processes are told."""
        offset_s = to_seconds(window.accepted_tick) - now
        self._offset_s = offset_s if self._offset_s is None else max(self._offset_s, offset_s)
        self._alert_windows.setdefault(_get_key(window), window)
        self._drop_shortened_alerts()

    def _drop_shortened_alerts(self) -> None:
        """Any other alert outlasts a schedule that lacks its dump, which may come from an older store."""
        for key, window in list(self._alert_windows.items()):
            if self._schedule_windows.get(key, window).stop_tick < window.stop_tick:
                del self._alert_windows[key]

    def forget_alert(self, window: Window) -> None:
        """A schedule merges a further alert into the first window, so it never shortens that alert's own window."""
        self._alert_windows.pop(_get_key(window), None)

    def find_active_dump(self, now: float) -> ActiveDump | None:
        dumps = [dump for dump in (self._find_observed_dump(now), self._adopted) if dump and now < dump.end_time]
        return max(dumps, key=lambda dump: dump.end_time, default=None)

    def _find_observed_dump(self, now: float) -> ActiveDump | None:
        if self._offset_s is None:
            return None
        present_s = now + self._offset_s
        self._alert_windows = {
            key: window for key, window in self._alert_windows.items() if to_seconds(window.stop_tick) > present_s
        }
        windows = [
            window
            for window in (*self._alert_windows.values(), *self._schedule_windows.values())
            if to_seconds(window.accepted_tick) - MAX_CLOCK_DIFFERENCE_S <= present_s < to_seconds(window.stop_tick)
        ]
        if not windows:
            return None
        stop_tick = max(window.stop_tick for window in windows)
        start_tick = min(window.start_tick for window in windows)
        return ActiveDump(start_tick, stop_tick, end_time=to_seconds(stop_tick) - self._offset_s)
