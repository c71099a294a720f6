"""The figures by which `runctl bench cpu-shortage` judges a trial."""

import itertools

import pytest

from runctl.model.health import Health
from runctl.sim.bench.cpu_shortage import compute_degraded_duration, compute_later_headroom, iterate_core_counts
from runctl.sim.bench.pollers import HealthReply
from runctl.sim.bench.saves import Save


@pytest.mark.parametrize(("mean_count", "expected"), [(1.75, [1, 2, 2, 2]), (3.0, [3] * 4), (0.5, [1] * 4)])
def test_core_counts_have_the_requested_mean_but_at_least_one_core(mean_count, expected):
    assert list(itertools.islice(iterate_core_counts(mean_count), 4)) == expected


@pytest.mark.parametrize(
    ("healths", "expected_s"),
    [
        ({101: Health.DEGRADED, 102: Health.HEALTHY, 103: Health.DEGRADED, 104: Health.AT_RISK}, 4),
        ({99: Health.HEALTHY, 107: Health.HEALTHY, 126: Health.DEGRADED}, 7),
        ({101: Health.HEALTHY, 102: Health.DEGRADED}, 25),
        ({}, 25),
    ],
)
def test_health_counts_as_degraded_until_replies_show_that_it_stays_better(healths, expected_s):
    replies = [HealthReply("main", health, time, time + 0.1) for time, health in healths.items()]
    assert compute_degraded_duration(replies, start_time=100, end_time=125) == expected_s


def test_headroom_counts_only_ticks_that_expire_after_the_given_time():
    def build_save(first_time, last_time, save_time):
        return Save(save_time, 0, 0, 1, 0, last_time, 0.0, first_time + 10 - save_time, False, tick_count=1)

    expired, straddling, late = build_save(80, 81, 101), build_save(90, 93, 101), build_save(93, 94, 103.5)
    assert compute_later_headroom([expired, straddling], first_expiry_time=102, ring_depth_s=10) == 1
    assert compute_later_headroom([expired, straddling, late], first_expiry_time=102, ring_depth_s=10) == -0.5
