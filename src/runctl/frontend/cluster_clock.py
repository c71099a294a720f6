"""The cluster clock: the last agreed detector time, advanced by the monotonic clock. It does no I/O.

Invariant: once set, the clock's offset from the monotonic clock changes faster than MAX_DRIFT only if most of the
answering front-ends require it, and either a second source confirms them or they have agreed for LASTING_S.
So no front-end, wall clock or controller can move the clock alone in less than LASTING_S.

The monotonic clock itself can be wrong. While chrony corrects a wall clock, the monotonic clock runs up to 8% fast or
slow, and every front-end would seem to drift. Two second sources reveal that before a front-end exceeds the tolerance:
the server's oscillator, which chrony does not adjust, and the other controllers, for an oscillator that is wrong too.
Either one only widens the offset's bounds, and the front-ends then decide where in those bounds the offset is.

A cold start has no agreed time, so a first clock that is ahead of the wall clock is unconfirmed until it has lasted.
One that is behind the wall clock causes no false loss, but until it has lasted it cannot prove that no data is due.
A restarted readout process may read only a wrong front-end, so it gets the time with the grant of its epochs.

Times are seconds on the monotonic clock. An offset is the detector time minus the monotonic time, in ticks.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple, Self

from runctl.model.identifiers import Address
from runctl.model.ticks import MAX_TICK, Tick, to_seconds, to_ticks
from runctl.protocol.clock import ClusterTime

# Two clocks agree if they differ by at most this much beyond the round trip.
TOLERANCE_TICKS = to_ticks(0.25)
WALL_CLOCK_TOLERANCE_TICKS = to_ticks(1.0)
# Twice the most by which the kernel corrects an oscillator's frequency.
MAX_DRIFT = 0.001
# When most front-ends are this far from the clock in one direction, it is compared with the other controllers' clocks.
DRIFT_CHECK_TICKS = to_ticks(0.05)
# How long an offset must be constant before it is adopted, with and without confirmation by the wall clock.
CONFIRMED_S = 2.0
LASTING_S = 30.0
MAX_SAMPLE_AGE_S = 2.0


class OffsetBounds(NamedTuple):
    low: int
    high: int
    time: float

    @classmethod
    def from_round_trip(cls, earliest_tick: int, latest_tick: int, request_time: float, reply_time: float) -> Self:
        return cls(earliest_tick - to_ticks(reply_time), latest_tick - to_ticks(request_time), reply_time)

    def extrapolate_to(self, time: float) -> "OffsetBounds":
        drift_ticks = to_ticks(MAX_DRIFT * abs(time - self.time))
        return OffsetBounds(self.low - drift_ticks, self.high + drift_ticks, time)

    def widen_by(self, change_ticks: int) -> "OffsetBounds":
        """Return the bounds of an offset that may or may not have changed by `change_ticks`."""
        return OffsetBounds(self.low + min(0, change_ticks), self.high + max(0, change_ticks), self.time)

    def measure_lead(self, other: "OffsetBounds") -> int:
        """Return the least by which this offset exceeds `other`: negative if it is lower, and 0 if they overlap."""
        return max(0, self.low - other.high) + min(0, self.high - other.low)

    def agrees_with(self, other: "OffsetBounds", tolerance_ticks: int = TOLERANCE_TICKS) -> bool:
        return abs(self.measure_lead(other)) <= tolerance_ticks


class Sample(NamedTuple):
    latest: OffsetBounds
    # The first of the front-end's consecutive readings that agree with it.
    first: OffsetBounds


class OffsetCandidate(NamedTuple):
    """The median front-end's offset, how many front-ends share it, and for how long all of those have."""

    bounds: OffsetBounds
    vote_count: int
    constant_s: float


class ClockStep(NamedTuple):
    time: float
    step_ticks: int


class ServerDrift(NamedTuple):
    """A period in which this server's monotonic clock ran at a wrong rate."""

    # How much the monotonic clock has gained. It is negative if that clock is slow.
    gain_ticks: int
    latest_time: float


class ClusterClock:
    def __init__(self) -> None:
        # The number of configured front-ends. It is 0 in a process that reads only some, and so takes no vote.
        self.frontend_count = 0
        self.latest_step: ClockStep | None = None
        self.is_confirmed = False
        self._server_drift = ServerDrift(0, -math.inf)
        # The arguments of the latest `record_slew`.
        self._slew_reading: tuple[float, float] | None = None
        self._bounds: OffsetBounds | None = None
        self._start_time = 0.0
        self._samples: dict[Address, Sample] = {}
        self._wall_bounds = OffsetBounds(0, 0, 0.0)
        # The least by which the wall clock has been ahead of this clock since its latest step.
        self._wall_lead_ticks: int = MAX_TICK
        self.has_reference = False
        self._had_majority = False
        self._is_outvoted = False

    def get_present_tick(self, now: float) -> Tick | None:
        """Return an estimate that is not ahead of the front-ends that agree, or None until the clock is set."""
        return Tick(to_ticks(now) + self._bounds.low) if self._bounds else None

    def get_passed_tick(self, now: float) -> Tick | None:
        """Return a tick that the detector time has certainly passed, or None while the clock may be about to step."""
        time = self.get_time(now)
        if time is None or not time.is_confirmed or self._is_outvoted:
            return None
        return Tick(time.earliest_tick - max(TOLERANCE_TICKS, self.get_possible_lead_ticks(now)))

    def get_possible_lead_ticks(self, now: float) -> int:
        """Return the part of a first clock's lead over the wall clock that its confirmation tolerates."""
        if self._bounds is None or now - self._start_time >= LASTING_S:
            return 0
        return min(max(0, self._bounds.measure_lead(self._wall_bounds)), WALL_CLOCK_TOLERANCE_TICKS)

    def get_possible_lag_ticks(self, now: float) -> int:
        """Return how far behind the detector time a cold start may have set this clock, judging by the wall clock."""
        if self._bounds is None or now - self._start_time >= LASTING_S:
            return 0
        lag_ticks = min(self._wall_lead_ticks, self._wall_bounds.measure_lead(self._bounds))
        return lag_ticks if lag_ticks > WALL_CLOCK_TOLERANCE_TICKS else 0

    def get_time(self, now: float) -> ClusterTime | None:
        if self._bounds is None:
            return None
        low, high, _ = self._bounds.extrapolate_to(now)
        return ClusterTime(
            Tick(to_ticks(now) + low), Tick(to_ticks(now) + high), now - self._start_time, self.is_confirmed
        )

    def list_errors(self) -> dict[Address, int]:
        """Return the ticks by which each front-end that disagrees is ahead. They are negative if it is behind."""
        return {
            address: sample.latest.measure_lead(self._bounds)
            for address, sample in self._samples.items()
            if self._bounds and not self._agrees_with(sample.latest)
        }

    def get_server_gain_ticks(self, now: float) -> int:
        """Return how much this server's clock has gained in a drift that is recent and exceeds the tolerance, or 0."""
        gain_ticks, latest_time = self._server_drift
        return gain_ticks if abs(gain_ticks) > TOLERANCE_TICKS and now - latest_time < LASTING_S else 0

    def needs_reference(self, now: float) -> bool:
        time = self.get_time(now)
        if time is None or not time.is_confirmed or (not self.has_reference and time.age_s < LASTING_S):
            return True
        if time.latest_tick - time.earliest_tick > TOLERANCE_TICKS:
            return True
        return bool(self.list_errors() or self._measure_frontend_drift())

    def record_slew(self, slew_s: float, now: float) -> None:
        """`slew_s` is the monotonic time minus the oscillator's time. Only its changes matter."""
        previous_slew_s, previous_time = self._slew_reading or (slew_s, now)
        self._slew_reading = slew_s, now
        gain_s = slew_s - previous_slew_s
        if abs(gain_s) > MAX_DRIFT * (now - previous_time):
            self._allow_server_gain(to_ticks(gain_s), now)

    def set_wall_tick(self, wall_tick: Tick, now: float) -> None:
        self._wall_bounds = OffsetBounds.from_round_trip(wall_tick, wall_tick, now, now)

    def add_sample(self, frontend: Address, present_tick: Tick, request_time: float, reply_time: float) -> None:
        """The sample takes effect in the next `update_offset`."""
        latest = OffsetBounds.from_round_trip(present_tick, present_tick, request_time, reply_time)
        previous = self._samples.get(frontend)
        first = previous.first if previous and previous.first.agrees_with(latest) else latest
        self._samples[frontend] = Sample(latest, first)

    def add_reference(self, reference: ClusterTime, request_time: float, now: float) -> None:
        """Take a controller's clock if this one is newer, or if it has more front-ends and another reason for trust."""
        bounds = OffsetBounds.from_round_trip(reference.earliest_tick, reference.latest_tick, request_time, now)
        is_older = reference.age_s >= min(LASTING_S, now - self._start_time)
        if self._agrees_with(bounds):
            self._check_server_drift(bounds, now)
            self._narrow_bounds(bounds, now)
        elif (
            self._bounds is None
            or (is_older and not self.has_reference)
            or (
                len(self._list_voters(bounds)) > len(self._list_voters(self._bounds))
                and (is_older or self._is_preferred_by_wall_clock(bounds))
            )
        ):
            self._step_clock(bounds, reference.age_s, now)
        self.has_reference = True
        self.is_confirmed |= reference.is_confirmed and self._agrees_with(bounds)

    def copy_reference(self, reference: ClusterTime, request_time: float, now: float) -> None:
        """Replace this clock with a controller's."""
        bounds = OffsetBounds.from_round_trip(reference.earliest_tick, reference.latest_tick, request_time, now)
        if self._agrees_with(bounds):
            self._narrow_bounds(bounds, now)
        else:
            self._step_clock(bounds, reference.age_s, now)
        self.has_reference, self.is_confirmed = True, reference.is_confirmed

    def update_offset(self, now: float) -> None:
        self._count_votes(now)
        self._wall_lead_ticks = self.get_possible_lag_ticks(now)
        if self._bounds and not self.is_confirmed:
            is_undisputed = not self.list_errors() or self._agrees_with(self._find_candidate().bounds)
            self.is_confirmed = is_undisputed and now - self._start_time >= self._compute_confirmation_delay()

    def _compute_confirmation_delay(self) -> float:
        """Return the seconds for which the clock must have run without a step before losses are derived from it."""
        assert self._bounds
        lead_ticks = self._bounds.measure_lead(self._wall_bounds)
        if lead_ticks <= WALL_CLOCK_TOLERANCE_TICKS:
            return 0.0
        # Waiting for longer than the lead could lose more than a wrong clock would.
        if self.frontend_count or self.has_reference:
            return min(LASTING_S, to_seconds(lead_ticks))
        # No vote has chosen this offset, so it is no cluster clock after LASTING_S: its front-ends may be a minority.
        return to_seconds(lead_ticks)

    def _measure_frontend_drift(self) -> int:
        """Return the median front-end's lead over this clock if it exceeds DRIFT_CHECK_TICKS, or else 0."""
        if not (self._bounds and self._samples and self.frontend_count):
            return 0
        leads = sorted(sample.latest.measure_lead(self._bounds) for sample in self._samples.values())
        lead_ticks = min(leads[(len(leads) - 1) // 2], leads[len(leads) // 2], key=abs)
        return lead_ticks if abs(lead_ticks) > DRIFT_CHECK_TICKS else 0

    def _check_server_drift(self, reference: OffsetBounds, now: float) -> None:
        """If another controller has moved away from this clock with most front-ends, this server has drifted."""
        assert self._bounds
        lead_ticks = reference.measure_lead(self._bounds)
        if abs(lead_ticks) > DRIFT_CHECK_TICKS and lead_ticks * self._measure_frontend_drift() > 0:
            self._allow_server_gain(-lead_ticks, now)

    def _allow_server_gain(self, gain_ticks: int, now: float) -> None:
        """The monotonic clock may have gained `gain_ticks`, which lowers every offset that was measured before."""
        if self._bounds:
            self._bounds = self._bounds.widen_by(-gain_ticks)
        for address, (latest, first) in self._samples.items():
            self._samples[address] = Sample(latest.widen_by(-gain_ticks), first.widen_by(-gain_ticks))
        if now - self._server_drift.latest_time < LASTING_S:
            gain_ticks += self._server_drift.gain_ticks
        self._server_drift = ServerDrift(gain_ticks, now)

    def _count_votes(self, now: float) -> None:
        self._samples = {
            key: samples for key, samples in self._samples.items() if now - samples.latest.time < MAX_SAMPLE_AGE_S
        }
        agreeing = [sample.latest for sample in self._samples.values() if self._agrees_with(sample.latest)]
        if agreeing:
            self._narrow_bounds(self._select_median(agreeing), now)
        self._had_majority |= 2 * len(agreeing) > self.frontend_count > 0
        self._is_outvoted = False
        if len(agreeing) == len(self._samples) or self._agrees_with((candidate := self._find_candidate()).bounds):
            return
        if self._should_adopt(candidate, len(agreeing)):
            self._step_clock(candidate.bounds, candidate.constant_s, now)
        else:
            # The offset of a stopped clock is constant only for as long as the tolerance.
            is_running = to_ticks(candidate.constant_s) > TOLERANCE_TICKS
            self._is_outvoted = is_running and candidate.vote_count > len(agreeing)

    def _find_candidate(self) -> OffsetCandidate:
        bounds = self._select_median([sample.latest for sample in self._samples.values()])
        voters = self._list_voters(bounds)
        return OffsetCandidate(bounds, len(voters), min(voter.latest.time - voter.first.time for voter in voters))

    def _should_adopt(self, candidate: OffsetCandidate, agreeing_count: int) -> bool:
        if self._bounds is None:
            return self.frontend_count > 0 or candidate.constant_s >= CONFIRMED_S
        # A process that takes no vote leaves steps to the controllers. Until one has answered, its time is only that of
        # a front-end, which the wall clock may overrule.
        if not self.frontend_count and self.has_reference:
            return False
        if self._is_preferred_by_wall_clock(candidate.bounds):
            # A time that a majority once agreed on has one vote of its own.
            return candidate.constant_s >= CONFIRMED_S and candidate.vote_count >= agreeing_count + self._had_majority
        return candidate.constant_s >= LASTING_S and 2 * candidate.vote_count > self.frontend_count > 0

    def _agrees_with(self, bounds: OffsetBounds) -> bool:
        return self._bounds is not None and self._bounds.extrapolate_to(bounds.time).agrees_with(bounds)

    def is_sample_preferred(self, tick: Tick, request_time: float, now: float) -> bool:
        """Return whether the wall clock agrees with a front-end's `tick`, and not with this clock."""
        return self._is_preferred_by_wall_clock(OffsetBounds.from_round_trip(tick, tick, request_time, now))

    def _is_preferred_by_wall_clock(self, bounds: OffsetBounds) -> bool:
        """The smaller tolerance decides between two offsets that are both within the larger one."""
        return any(
            bounds.agrees_with(self._wall_bounds, tolerance_ticks)
            and not (self._bounds and self._bounds.agrees_with(self._wall_bounds, tolerance_ticks))
            for tolerance_ticks in (TOLERANCE_TICKS, WALL_CLOCK_TOLERANCE_TICKS)
        )

    def _list_voters(self, bounds: OffsetBounds) -> list[Sample]:
        return [sample for sample in self._samples.values() if sample.latest.agrees_with(bounds)]

    def _select_median(self, offsets: Sequence[OffsetBounds]) -> OffsetBounds:
        middle = sorted(offsets)[(len(offsets) - 1) // 2 : len(offsets) // 2 + 1]
        if not middle[0].measure_lead(middle[-1]):
            return middle[-1]
        return min(middle, key=lambda bounds: abs(bounds.measure_lead(self._wall_bounds)))

    def _narrow_bounds(self, bounds: OffsetBounds, now: float) -> None:
        assert self._bounds
        low, high, _ = self._bounds.extrapolate_to(now)
        self._bounds = OffsetBounds(min(max(bounds.low, low), high), max(min(bounds.high, high), low), now)

    def _step_clock(self, bounds: OffsetBounds, age_s: float, now: float) -> None:
        if self._bounds:
            self.latest_step = ClockStep(now, bounds.low - self._bounds.low)
        self._bounds, self._start_time, self.is_confirmed = bounds, now - age_s, False
        self._wall_lead_ticks = MAX_TICK
