"""The least that a process claims, however little it has saved recently."""

import pytest

from runctl.log.window import SaveWindow


def get_helped_window(log_count, bytes_per_s, flush_interval_s):
    window = SaveWindow()
    window.set_minimum(log_count, bytes_per_s, flush_interval_s, is_helped=True)
    return window.get_size(now=0.0)


def test_process_with_many_slow_logs_can_claim_seconds_of_each_although_it_is_helped():
    assert get_helped_window(log_count=94, bytes_per_s=170e3, flush_interval_s=0.25) > 3 * 170e3


def test_process_with_fast_logs_claims_one_flush_while_it_is_helped():
    assert get_helped_window(log_count=12, bytes_per_s=10e9, flush_interval_s=0.1) == pytest.approx(1e9)
