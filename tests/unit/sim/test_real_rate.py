import pytest

from runctl.model.ticks import to_ticks
from runctl.sim.bench.real_rate import check_backlog, compute_backlogs
from runctl.sim.bench.saves import Save


def build_save(slot, time_s, duration_s):
    return Save(time_s, slot, 1, 1, 0, 0.0, 0.0, 0.0, is_lookback=False, tick_count=to_ticks(duration_s))


def test_backlog_is_that_of_the_slowest_listed_slot():
    saves = [build_save(0, 10.5, 2.5), build_save(1, 11.5, 1), build_save(2, 11.5, 9), build_save(1, 12.5, 3)]
    assert compute_backlogs(saves, [0, 1], (8, 12), [10, 11, 12, 13]) == [2, 3, 3, 1.5]
    assert compute_backlogs(saves, [1], (8, 12), [13]) == [0]


@pytest.mark.parametrize(
    ("takeover_backlog_s", "final_backlog_s", "is_violation"), [(5, 4, False), (5, 5.1, True), (0.1, 0.2, False)]
)
def test_backlog_must_shrink_unless_it_is_small(takeover_backlog_s, final_backlog_s, is_violation):
    assert bool(check_backlog(takeover_backlog_s, final_backlog_s)) == is_violation
