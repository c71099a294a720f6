"""The period of the supernova live time, and what counts in it without a record."""

import pytest

from runctl.api.errors import BadInputError
from runctl.api_server.store_restore import decode_restored_values
from runctl.model.live_time import LiveState
from runctl.model.ticks import to_seconds, to_ticks
from runctl.runs.live_time_records import LIVE_TIME
from tests.support.live_time import store_live_time
from tests.support.waiting import wait_until


def test_a_cluster_without_records_has_no_live_time(api):
    report = api.client.report_uptime(api.client.get_status().present_tick - to_ticks(100))
    assert (report.supernova_live_fraction, report.supernova_pending_s) == (0, 0)
    assert report.supernova_dead_s == {"unknown": to_seconds(report.end_tick - report.start_tick)}
    assert api.client.report_uptime().supernova_live_fraction == 0


def test_time_before_the_first_record_is_in_no_period(api):
    start_tick = store_live_time(api, [(LiveState.LIVE, 1000)], age_s=300)
    report = api.client.report_uptime()
    assert (report.start_tick, report.supernova_live_fraction) == (start_tick, 1)
    report = api.client.report_uptime(start_tick - to_ticks(100), start_tick + to_ticks(300))
    assert (report.start_tick, report.supernova_live_fraction, report.supernova_dead_s) == (start_tick, 1, {})
    assert report.detector.downtime_slot_s == {"between_runs": 300 * len(api.spec.slots)}
    with pytest.raises(BadInputError, match="records begin at"):
        api.client.report_uptime(start_tick - to_ticks(100), start_tick - to_ticks(50))


def test_added_slots_and_modules_do_not_change_the_uptime_of_an_earlier_period(api):
    def add_slots(config):
        config["modules"][1]["frontends"][0]["slots"] = "4-16"
        config["modules"].append({"name": "m3", "frontends": [{"address": "127.0.0.1:7399", "slots": "17"}]})

    start_tick = store_live_time(api, [(LiveState.LIVE, 200)], age_s=300)
    period = start_tick, start_tick + to_ticks(100)
    expected = api.client.report_uptime(*period)
    api.apply_edit(add_slots)
    wait_until(lambda: [row.module for row in api.client.report_uptime().modules] == ["m1", "m2", "m3"])
    assert api.client.report_uptime(*period) == expected


def test_the_latest_ticks_are_pending_only_while_the_records_are_current(api):
    store_live_time(api, [(LiveState.LIVE, 99)], age_s=100)
    report = api.client.report_uptime()
    assert (report.supernova_live_fraction, report.supernova_live_s) == (1, 99)
    assert report.supernova_pending_s == pytest.approx(to_seconds(report.end_tick - report.start_tick) - 99)

    start_tick = store_live_time(api, [(LiveState.LIVE, 90)], age_s=100)
    report = api.client.report_uptime(start_tick, start_tick + to_ticks(100))
    assert (report.supernova_live_fraction, report.supernova_pending_s) == (0.9, 0)


def test_records_of_a_clock_that_was_ahead_do_not_make_the_latest_ticks_unknown(api):
    store_live_time(api, [(LiveState.LIVE, 99), (LiveState.UNKNOWN, 500), (LiveState.LIVE, 10)], age_s=100)
    assert api.client.report_uptime().supernova_dead_s == {}


def test_a_year_has_exact_totals_and_a_bounded_list(api):
    states = [(LiveState.LIVE, 21_590), (LiveState.FOLLOWER_ABSENT, 10)] * 4 * 365
    start_tick = store_live_time(api, states, age_s=366 * 86_400)
    report = api.client.report_uptime(start_tick, start_tick + to_ticks(365 * 86_400))
    assert report.supernova_dead_s == {"follower_absent": 14_600}
    assert len(report.supernova_dead_intervals) == 1000
    assert report.supernova_dead_intervals[-1].end_tick == report.end_tick


def test_a_restored_backup_keeps_the_live_time():
    key = LIVE_TIME.build_key(0)
    assert decode_restored_values({key: '[[0,5,{"live":5},""]]'})[key][1][0].tick_counts == {LiveState.LIVE: 5}
