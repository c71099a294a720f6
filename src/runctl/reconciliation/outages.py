"""Records each outage of the control plane, during which nothing could be recorded.

The active controller stores the time every second. If the stored time is much older than that, the same transaction
adds an event and a past alarm. So an outage is recorded exactly once, whichever controller survives it.
"""

import asyncio
import time
from collections.abc import Mapping
from dataclasses import dataclass

from runctl.etcd.keys import EVENTS, build_event_key
from runctl.etcd.shift_tables import ALARM_HISTORY, CONTROLLER_TICK
from runctl.frontend.clock import DetectorClock
from runctl.model.alarms import Alarm
from runctl.model.events import Event
from runctl.model.formatting import format_duration, format_tick
from runctl.model.health import Condition, Health
from runctl.model.ticks import Tick, to_seconds, to_ticks
from runctl.reconciliation.periodic_records import COMMIT_INTERVAL_S, RecordUpdate
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.runs.tables import REBUILD

# Longer than two commit intervals and an ordinary change of controller together.
MIN_OUTAGE_S = 4.0
OUTAGE_KEY = "control_plane_outage"


@dataclass(eq=False)
class OutageRecorder:
    _store: TermStore
    _membership: Membership
    _clock: DetectorClock

    def __post_init__(self) -> None:
        # The latest tick that this term has tried to store, and the monotonic time of that attempt.
        self._sent_tick: Tick | None = None
        self._send_time = 0.0
        # Without the detector time, a controller can store no tick, but it is not down.
        self._clockless_s = 0.0
        # The last tick at which an earlier term is known to have worked. It is None until the store has been read.
        self.previous_term_tick: Tick | None = None

    def list_keys(self) -> list[str]:
        return [CONTROLLER_TICK.prefix, REBUILD.prefix]

    def build_update(self, values: Mapping[str, bytes | None]) -> RecordUpdate | None:
        now, tick = asyncio.get_running_loop().time(), self._clock.get_confirmed_tick()
        if tick is None:
            self._clockless_s += COMMIT_INTERVAL_S
            return None
        stored_value = values[CONTROLLER_TICK.prefix]
        start_tick = CONTROLLER_TICK.decode(stored_value) if stored_value else tick
        if start_tick == self._sent_tick:
            # The monotonic clock does not take a step of the detector time for an outage.
            start_tick = Tick(tick - to_ticks(now - self._send_time))
        elif values[REBUILD.prefix]:
            # The store was rolled back, so its tick gives the age of the copy. The recovery has its own events.
            start_tick = tick
        if self.previous_term_tick is None:
            self.previous_term_tick = start_tick
        puts = self._build_records(start_tick, Tick(tick - to_ticks(self._clockless_s)))
        puts[CONTROLLER_TICK.prefix] = CONTROLLER_TICK.encode(tick)
        self._sent_tick, self._send_time = tick, now
        return RecordUpdate(puts, self._reset_clockless_time)

    def _reset_clockless_time(self) -> None:
        self._clockless_s = 0.0

    def _build_records(self, start_tick: Tick, end_tick: Tick) -> dict[str, bytes]:
        spec, duration_s = self._membership.spec, to_seconds(end_tick - start_tick)
        if duration_s < MIN_OUTAGE_S:
            return {}
        condition = Condition(
            key=OUTAGE_KEY,
            health=Health.DEGRADED,
            cause=f"etcd or all controllers were down, cut off or overloaded for {format_duration(duration_s)}, "
            f"from {format_tick(start_tick, spec.utc_offset_s)}",
            remedy="`runctl get gaps` shows whether anything was lost meanwhile",
        )
        start_time, end_time = spec.convert_tick_to_time(start_tick), spec.convert_tick_to_time(end_tick)
        alarm = Alarm(condition=condition, raised_time=start_time.timestamp(), cleared_time=end_time.timestamp())
        event = Event(time=time.time(), kind=OUTAGE_KEY, actor=self._store.controller_name, message=condition.cause)
        return {
            ALARM_HISTORY.build_key(int(event.time * 1e6), OUTAGE_KEY): ALARM_HISTORY.encode(alarm),
            build_event_key(event): EVENTS.encode(event),
        }
