"""How much of a fast log's backlog a writer holds and reserves, and when another helps. One fragment has 100 MB."""

import pytest

from runctl.log import window as window_module
from runctl.log.window import MAX_PIPELINED_BYTES, SaveWindow
from runctl.model.ticks import to_seconds, to_ticks
from tests.support.leases import SLOT, STREAM, build_extent
from tests.support.writer_core import OWNER_LEASE, STANDBY_LEASE, ScriptedWriter, build_slot, build_window

PIPELINED_BYTES = 144 * 2**20


@pytest.fixture(autouse=True)
def limit_bytes_in_flight(monkeypatch):
    """The limit is then reached with the second fragment."""
    monkeypatch.setattr(window_module, "MAX_PIPELINED_BYTES", PIPELINED_BYTES)


def create_writer(lease, bytes_per_s=200e6):
    return ScriptedWriter(lease, [build_slot(bytes_per_s=bytes_per_s)], [build_window(95, 100, is_dump=True)])


def get_reading_range(writer):
    return tuple(map(to_seconds, writer.captures[SLOT].logs[STREAM].find_reading_range()))


def report_saved_ticks(owner, standby, saved_s, now):
    """Return the standby's reads."""
    owner.captures[SLOT].writers[STREAM].add_peer_progress([build_extent(to_ticks(95), to_ticks(saved_s))], [])
    owner.report_to(standby, now)
    return standby.run_timer()


@pytest.mark.parametrize(("latency_s", "expected_bytes"), [(0, PIPELINED_BYTES), (0.3, PIPELINED_BYTES + 1.5e9)])
def test_bytes_in_flight_grow_only_with_the_latency(latency_s, expected_bytes):
    window = SaveWindow()
    window.set_latency(latency_s)
    window.set_minimum(1, 10e9, 0.1, is_helped=False)
    assert (window.get_size(0), window.get_memory_limit(0)) == pytest.approx((3e9, expected_bytes))


def test_default_limit_allows_three_fragments_in_flight(monkeypatch):
    monkeypatch.setattr(window_module, "MAX_PIPELINED_BYTES", MAX_PIPELINED_BYTES)
    owner = create_writer(OWNER_LEASE)
    window = owner.core.router.window
    window.record_save(450e6, 101.9)
    assert window.get_memory_limit(101.9) == 288 * 2**20
    assert owner.run_timer(101.9) == [(95, 95.5), (95.5, 96), (96, 96.5)]


def test_writer_reserves_its_whole_window_and_a_helper_starts_after_that():
    owner, standby = create_writer(OWNER_LEASE), create_writer(STANDBY_LEASE)
    owner.core.router.window.record_save(450e6, 101.9)
    assert owner.run_timer(101.9) == [(95, 95.5), (95.5, 96)]
    assert get_reading_range(owner) == (95, 97)
    standby.captures[SLOT].logs[STREAM].measure_backlog_growth(0)
    owner.report_to(standby)
    assert standby.run_timer()[0] == (97, 97.5)


def test_owner_keeps_the_ticks_that_a_helper_has_reserved_too():
    owner, standby = create_writer(OWNER_LEASE), create_writer(STANDBY_LEASE)
    for writer in (owner, standby):
        writer.core.router.window.record_save(450e6, 101.5)
        assert writer.run_timer(101.5) == [(95, 95.5), (95.5, 96)]
    standby.report_to(owner)
    owner.finish_read()
    assert owner.run_timer()[0] == (96, 96.5)


@pytest.mark.parametrize(
    ("bytes_per_s", "saved_s", "is_helped"), [(200e6, 97, False), (200e6, 96, True), (1e6, 97, True)]
)
def test_fast_log_gets_help_only_if_its_backlog_grows(bytes_per_s, saved_s, is_helped):
    owner, standby = create_writer(OWNER_LEASE, bytes_per_s), create_writer(STANDBY_LEASE, bytes_per_s)
    assert report_saved_ticks(owner, standby, 95.5, 100.3) == []
    assert bool(report_saved_ticks(owner, standby, saved_s, 101.9)) is is_helped


def test_writer_reserves_no_ticks_that_have_little_headroom():
    owner = create_writer(OWNER_LEASE)
    owner.core.router.window.record_save(450e6, 103)
    reads = owner.run_timer(103)
    assert get_reading_range(owner) == (95, reads[-1][1])


def test_slow_log_is_read_before_a_fast_backlog_has_taken_every_connection(monkeypatch):
    monkeypatch.setattr(window_module, "MAX_PIPELINED_BYTES", 10**10)
    slow_slot = SLOT + 1
    slots = [build_slot(bytes_per_s=200e6), build_slot(slow_slot, bytes_per_s=1000)]
    owner = ScriptedWriter(OWNER_LEASE, slots, [build_window(95, 100, is_dump=True)])
    owner.core.router.window.record_save(10**10, 100.5)
    read_slots = [slot for slot, _, _ in owner.run_timer(100.5)]
    assert read_slots[:2] == [SLOT, slow_slot]
    owner.requests.reverse()
    owner.finish_read()
    assert owner.run_timer()[0][0] == slow_slot


def test_replies_to_parallel_reads_do_not_repeat_the_read_of_ticks_that_do_not_exist_yet():
    owner = ScriptedWriter(OWNER_LEASE, [build_slot(bytes_per_s=100e6)], [build_window(99, 100, is_dump=True)])
    owner.core.router.window.record_save(450e6, 100.2)
    assert owner.run_timer(100.2) == [(99, 99.5), (99.5, 100), (100, 100.5)]
    owner.requests.insert(0, owner.requests.pop())
    for _ in range(3):
        owner.finish_read()
        assert owner.run_timer() == []
    assert owner.run_timer(100.6)[0][0] == 100
