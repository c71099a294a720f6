"""No single front-end, wall clock or controller moves the cluster clock."""

import pytest

from runctl.frontend.cluster_clock import ClusterClock
from runctl.model.ticks import to_seconds, to_ticks
from runctl.protocol.clock import ClusterTime

DAY_S = 86400


class ClockDriver:
    """Every argument and result is a difference from the true time, in seconds."""

    def __init__(self, frontend_count):
        self.clock, self.now = ClusterClock(), 100.0
        self.clock.frontend_count = frontend_count

    def compute_tick(self, error_s=0.0):
        return to_ticks(1_800_000_000) + to_ticks(self.now + error_s)

    def poll_frontends(self, duration_s, *errors_s, wall_error_s=0.0, rate=1.0):
        """Return the cluster clock's error afterwards. None is no answer, and `rate` applies to the first."""
        for index in range(round(2 * duration_s)):
            self.now += 0.5
            for frontend, error_s in enumerate(errors_s):
                if error_s is not None:
                    drift_s = 0 if frontend else (rate - 1) * (index + 1) / 2
                    self.clock.add_sample(frontend, self.compute_tick(error_s + drift_s), self.now - 0.001, self.now)
            self.clock.set_wall_tick(self.compute_tick(wall_error_s), self.now)
            self.clock.update_offset(self.now)
        return self.measure_error()

    def add_reference(self, error_s, age_s):
        tick = self.compute_tick(error_s)
        self.clock.add_reference(ClusterTime(tick, tick, age_s, True), self.now - 0.001, self.now)
        return self.measure_error()

    def measure_error(self):
        return round(to_seconds(self.clock.get_present_tick(self.now) - self.compute_tick()), 1)


def start_clock(frontend_count):
    driver = ClockDriver(frontend_count)
    driver.add_reference(0, age_s=1)
    assert driver.poll_frontends(3, *[0] * frontend_count) == 0
    return driver


@pytest.mark.parametrize("error_s", [DAY_S, 30, 0.5, -0.5, -DAY_S])
@pytest.mark.parametrize("frontend_count", [1, 2])
def test_shared_offset_is_adopted_only_when_it_lasts(frontend_count, error_s):
    driver = start_clock(frontend_count)
    assert driver.poll_frontends(29, *[error_s] * frontend_count) == 0
    assert len(driver.clock.list_errors()) == frontend_count
    assert driver.clock.get_passed_tick(driver.now) is None
    assert driver.poll_frontends(2, *[error_s] * frontend_count) == error_s
    assert to_seconds(driver.clock.latest_step.step_ticks) == pytest.approx(error_s, abs=0.05)
    assert not driver.clock.list_errors()


@pytest.mark.parametrize("wall_error_s", [0, 30, -3600])
@pytest.mark.parametrize("other_error_s", [0, None])
def test_one_of_two_frontends_never_moves_the_clock_alone(wall_error_s, other_error_s):
    driver = start_clock(2)
    is_confirmed = wall_error_s == 30 and other_error_s is None
    assert driver.poll_frontends(100, 30, other_error_s, wall_error_s=wall_error_s) == (30 if is_confirmed else 0)


@pytest.mark.parametrize("rate", [0, 0.9, 1.1])
@pytest.mark.parametrize("frontend_count", [1, 2])
def test_clock_runs_on_while_a_frontend_stops_or_drifts(frontend_count, rate):
    driver = start_clock(frontend_count)
    assert driver.poll_frontends(100, *[0] * frontend_count, rate=rate) == 0
    assert list(driver.clock.list_errors()) == [0]


@pytest.mark.parametrize(("errors_s", "rate"), [([0], 0), ([30, 0], 1), ([-30, 0], 1), ([None], 1), ([0.2], 1)])
def test_passed_tick_keeps_advancing_behind_the_true_time(errors_s, rate):
    driver = start_clock(len(errors_s))
    driver.poll_frontends(300, *errors_s, rate=rate)
    assert driver.compute_tick(-1) < driver.clock.get_passed_tick(driver.now) < driver.compute_tick()


def test_clock_follows_the_ordinary_drift_of_an_oscillator():
    driver = start_clock(1)
    assert driver.poll_frontends(4000, 0, rate=1.0005) == 2
    assert driver.clock.latest_step is None


@pytest.mark.parametrize("errors_s", [(30, 0), (0, -30), (DAY_S, 0, -DAY_S)])
def test_first_vote_takes_the_median_and_the_wall_clock_breaks_a_tie(errors_s):
    assert ClockDriver(len(errors_s)).poll_frontends(0.5, *errors_s, wall_error_s=5) == 0


@pytest.mark.parametrize(("wall_error_s", "expected_delay_s"), [(0, 0), (3600, 0), (-5.2, 5.5), (-3600, 30)])
def test_first_clock_that_is_ahead_of_the_wall_clock_is_confirmed_by_lasting(wall_error_s, expected_delay_s):
    driver = ClockDriver(1)
    for _ in range(round(2 * expected_delay_s) + 1):
        assert driver.clock.get_passed_tick(driver.now) is None
        driver.poll_frontends(0.5, 0, wall_error_s=wall_error_s)
    assert driver.clock.get_passed_tick(driver.now)
    driver.poll_frontends(1, 0, wall_error_s=-3600)
    assert driver.clock.get_passed_tick(driver.now)


def test_wrong_wall_clock_overrules_no_frontend():
    assert ClockDriver(1).poll_frontends(100, 0, wall_error_s=3600) == 0


@pytest.mark.parametrize(("first_errors_s", "later_errors_s"), [([30], [0]), ([30, None], [30, 0])])
def test_clock_that_started_from_a_wrong_frontend_is_corrected(first_errors_s, later_errors_s):
    driver = ClockDriver(len(first_errors_s))
    assert driver.poll_frontends(60, *first_errors_s) == 30
    assert driver.poll_frontends(2.5, *later_errors_s) == 0


def test_new_process_takes_the_time_that_the_cluster_agreed_before():
    driver = ClockDriver(1)
    driver.poll_frontends(0.5, DAY_S)
    assert driver.clock.needs_reference(driver.now)
    assert driver.add_reference(0, age_s=10) == driver.poll_frontends(10, DAY_S) == 0


def test_readout_follows_only_a_lasting_step_that_its_frontend_shares():
    driver = start_clock(0)
    assert driver.add_reference(DAY_S, age_s=100) == 0
    assert driver.poll_frontends(100, DAY_S, wall_error_s=DAY_S) == driver.poll_frontends(1, DAY_S) == 0
    assert driver.add_reference(DAY_S, age_s=1) == 0
    assert driver.add_reference(DAY_S, age_s=30) == DAY_S


def test_delayed_reply_is_no_disagreement():
    driver = start_clock(1)
    driver.clock.add_sample(0, driver.compute_tick(), driver.now, driver.now + 5)
    driver.now += 5
    driver.clock.update_offset(driver.now)
    assert (driver.measure_error(), driver.clock.list_errors()) == (0, {})


@pytest.mark.parametrize(("wall_errors_s", "expected_lag_s"), [([5], 5), ([0.9], 0), ([-5], 0), ([0, 5], 0)])
def test_first_clock_that_is_behind_the_wall_clock_may_lag_until_it_has_lasted(wall_errors_s, expected_lag_s):
    driver = ClockDriver(1)
    for wall_error_s in wall_errors_s:
        driver.poll_frontends(1, 0, wall_error_s=wall_error_s)
    assert to_seconds(driver.clock.get_possible_lag_ticks(driver.now)) == pytest.approx(expected_lag_s, abs=0.01)
    driver.poll_frontends(30, 0, wall_error_s=wall_errors_s[-1])
    assert driver.clock.get_possible_lag_ticks(driver.now) == 0


def test_readout_without_a_reference_confirms_a_lead_after_that_lead():
    driver = ClockDriver(0)
    elapsed_s = 0
    for duration_s in (3, 95, 5, 200):
        driver.poll_frontends(duration_s, 100)
        elapsed_s += duration_s
        assert driver.clock.is_confirmed == (elapsed_s > 100)


def test_copied_clock_follows_a_step_of_its_controller():
    clock = ClusterClock()
    for now, error_s in enumerate([0, 0, DAY_S, -DAY_S]):
        tick = to_ticks(10 * DAY_S + now + error_s)
        clock.copy_reference(ClusterTime(tick, tick, 0.0, True), now, now)
        assert to_seconds(clock.get_present_tick(now) - tick) == pytest.approx(0, abs=0.01)
        assert clock.is_confirmed
