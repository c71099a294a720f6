"""The conditions that follow from the controller's polls of the front-ends' clocks."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass

from runctl.frontend.clock import DetectorClock, get_monotonic_time
from runctl.frontend.cluster_clock import MAX_SAMPLE_AGE_S
from runctl.frontend.streams import FAULT_HOLD_S
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import Address, SlotId
from runctl.model.spec import SlotSpec
from runctl.model.ticks import MAX_TICK, Tick, to_seconds, to_ticks
from runctl.reconciliation.servers.membership import Membership
from runctl.runs.exclusions import collect_slots
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.requests import RequestIndex

# More than a front-end that agrees with the cluster clock can be ahead of it.
MAX_SAVED_LEAD_S = 1.0


@dataclass(eq=False)
class ClockHealth:
    _membership: Membership
    _progress: ProgressTable
    _requests: RequestIndex
    _clock: DetectorClock
    _leading_slots: Mapping[SlotId, Tick]

    def list_conditions(self) -> Iterator[Condition]:
        clock, now = self._clock, get_monotonic_time()

        def build_condition(kind: str, address: Address, cause: str, remedy: str) -> Iterator[Condition]:
            if slots := self._select_included(slot for slot in self._membership.spec.slots if slot.frontend == address):
                yield Condition(
                    key=f"{kind}/{address}",
                    health=Health.AT_RISK,
                    cause=cause,
                    remedy=f"{remedy}, or `runctl exclude` its slots",
                    modules=tuple(sorted({slot.module for slot in slots})),
                    slots=tuple(sorted(slot.slot for slot in slots)),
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
        yield from self._list_repeated_tick_conditions(now)

    def _list_repeated_tick_conditions(self, now: float) -> Iterator[Condition]:
        """After a clock steps back, a slot seems to have nothing to save until the clock reaches its saved tick."""
        if (present_tick := self._clock.get_present_tick()) is None:
            return
        max_tick, errors = present_tick + to_ticks(MAX_SAVED_LEAD_S), self._clock.latest_errors
        # Writers still save from a front-end that leads by less than its ring.
        max_lead_ticks = to_ticks(self._membership.spec.ring_depth_s)
        leading = {
            address
            for address, (time, ticks) in errors.items()
            if 0 < ticks < max_lead_ticks and now - time < MAX_SAMPLE_AGE_S
        }
        slots = [
            spec
            for spec in filter(None, map(self._membership.spec.slots_by_id.get, self._leading_slots))
            if spec.frontend not in leading and self._leading_slots[spec.slot] > max_tick
        ]
        if slots := self._select_included(slots):
            slot_ids = sorted(slot.slot for slot in slots)
            yield Condition(
                key="slots_ahead_of_clock",
                health=Health.DEGRADED,
                cause=f"slots {format_slots(slot_ids)} save nothing, "
                "because they have saved later ticks than the present",
                remedy="restore the clock that stepped back, or wait until it passes their saved_tick",
                modules=tuple(sorted({slot.module for slot in slots})),
                slots=tuple(slot_ids),
            )

    def _select_included(self, slots: Iterable[SlotSpec]) -> list[SlotSpec]:
        exclusions = self._requests.schedule.exclusions
        excluded_slots = collect_slots(exclusion for exclusion in exclusions if exclusion.stop_tick == MAX_TICK)
        return [slot for slot in slots if slot.slot not in excluded_slots]
