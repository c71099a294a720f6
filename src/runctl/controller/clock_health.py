"""The conditions that follow from the controller's polls of the front-ends' clocks."""

from collections.abc import Iterator

from runctl.controller.context import ActiveContext
from runctl.frontend.clock import get_monotonic_time
from runctl.frontend.cluster_clock import ClusterClock
from runctl.frontend.streams import FAULT_HOLD_S
from runctl.model.health import Condition, Health
from runctl.model.identifiers import Address
from runctl.model.ticks import MAX_TICK, to_seconds
from runctl.runs.exclusions import collect_slots

STEP_NOTICE_S = 600.0


def list_clock_conditions(context: ActiveContext) -> Iterator[Condition]:
    clock, now = context.clock, get_monotonic_time()

    def build_condition(kind: str, address: Address, cause: str, remedy: str) -> Iterator[Condition]:
        exclusions = context.schedule.exclusions if context.schedule else ()
        excluded_slots = collect_slots(exclusion for exclusion in exclusions if exclusion.stop_tick == MAX_TICK)
        if slots := [
            slot for slot in context.spec.slots if slot.frontend == address and slot.slot not in excluded_slots
        ]:
            yield Condition(
                key=f"{kind}/{address}",
                health=Health.AT_RISK,
                cause=cause,
                remedy=f"{remedy}, or `runctl exclude` its slots",
                modules=tuple(sorted({slot.module for slot in slots})),
                slots=tuple(slot.slot for slot in slots),
            )

    for address, (time, error_ticks) in clock.latest_errors.items():
        if now - time < FAULT_HOLD_S:
            error = f"{abs(to_seconds(error_ticks)):.1f} s {'ahead of' if error_ticks > 0 else 'behind'}"
            cause = f"the clock of front-end {address} was measured {error} the cluster clock"
            yield from build_condition("frontend_clock", address, cause, "check the front-end's timing link")
    for address, time in clock.invalid_reply_times.items():
        if now - time < FAULT_HOLD_S:
            cause = f"front-end {address} answered a clock request with a reply that violates the protocol"
            yield from build_condition("frontend_reply", address, cause, "check the front-end with `runctl doctor`")
    yield from _list_step_conditions(clock.state, now)


def _list_step_conditions(clock: ClusterClock, now: float) -> Iterator[Condition]:
    if (step := clock.latest_step) is None:
        return
    is_repeating_ticks = (clock.get_present_tick(now) or 0) < step.previous_tick
    if is_repeating_ticks or now - step.time < STEP_NOTICE_S:
        cause = f"the cluster clock stepped by {to_seconds(step.step_ticks):+.1f} s to follow the front-ends"
        if is_repeating_ticks:
            cause += f"; ticks before {step.previous_tick} are occurring again, and cannot be saved twice"
        health = Health.DEGRADED if is_repeating_ticks else Health.HEALTHY
        yield Condition(key="clock_step", health=health, cause=cause, remedy="check the detector's timing system")
