"""An alert cannot wait for the clock to be confirmed. If the clock steps during its window, it gets a second one."""

import asyncio
import contextlib
from typing import NamedTuple

from msgspec.structs import replace

from runctl.api.errors import OutcomeUnknownError
from runctl.api_server.alert_dispatch import AlertDispatcher
from runctl.api_server.context import ApiContext
from runctl.frontend.clock import get_monotonic_time
from runctl.model.control import Alert
from runctl.model.ticks import Tick, to_seconds
from runctl.runs.dumps import build_alert

# Every API server derives the same ID, so the second window is recorded once.
ID_SUFFIX = "@clock-step"


class Acceptance(NamedTuple):
    monotonic_time: float
    # The trigger was derived from the clock, instead of being given as a time or a tick.
    is_trigger_relative: bool


class AlertCorrector:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._alerts: dict[Alert, Acceptance] = {}

    def add_alert(self, alert: Alert, is_trigger_relative: bool) -> None:
        self._alerts[alert] = Acceptance(get_monotonic_time(), is_trigger_relative)

    def discard_alert(self, alert: Alert) -> None:
        self._alerts.pop(alert, None)

    async def run(self) -> None:
        clock = self._context.clock
        async with asyncio.TaskGroup() as group:
            while True:
                previous_step = clock.state.latest_step
                await clock.updated.wait()
                step, now = clock.state.latest_step, get_monotonic_time()
                for alert, (accepted_time, is_trigger_relative) in list(self._alerts.items()):
                    if now - accepted_time > to_seconds(alert.stop_tick - alert.accepted_tick):
                        del self._alerts[alert]
                    elif step and step is not previous_step and accepted_time <= step.time:
                        shifted = self._shift_alert(alert, step.step_ticks, is_trigger_relative)
                        self._alerts[shifted] = self._alerts.pop(alert)
                        group.create_task(self._dispatch_alert(shifted))

    def _shift_alert(self, alert: Alert, step_ticks: int, is_trigger_relative: bool) -> Alert:
        trigger_tick = Tick(max(0, alert.trigger_tick + step_ticks)) if is_trigger_relative else alert.trigger_tick
        spec, accepted_tick = self._context.spec, Tick(alert.accepted_tick + step_ticks)
        shifted = build_alert(spec, alert.id + ID_SUFFIX, alert.source, trigger_tick, accepted_tick, alert.is_drill)
        return replace(shifted, request_id=alert.request_id)

    async def _dispatch_alert(self, alert: Alert) -> None:
        # The dispatcher keeps trying after this error.
        with contextlib.suppress(OutcomeUnknownError):
            await self._context.get_service(AlertDispatcher).dispatch_alert(alert, is_admitted=True)
