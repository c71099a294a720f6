"""Scrapes and run commands read only the changes of the loss index, and still see each of them at once."""

import re

import pytest

from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Transaction
from runctl.model.gaps import Gap, GapReason
from runctl.model.ticks import to_ticks
from tests.unit.api.test_run_commands import store_configured_partition


def commit_losses(api, origin_tick, ranges_s, deleted_starts_s=()):
    def build_key(start_s):
        return LOSSES.build_key(0, "raw", origin_tick + to_ticks(start_s))

    puts = {
        build_key(start_s): LOSSES.encode(
            Gap(origin_tick + to_ticks(start_s), origin_tick + to_ticks(end_s), GapReason.FRONTEND_DOWN)
        )
        for start_s, end_s in ranges_s
    }
    api.run_coroutine(api.store.commit(Transaction({}, puts, list(map(build_key, deleted_starts_s)))))


def scrape_lost_seconds(api):
    text = api.create_http_client(api.expert_token).get("/metrics").text
    return float(re.search(r'lost_slot_seconds_total{kind="dump",reason="frontend_down"} (\S+)', text)[1])


def test_old_losses_are_not_read_again(api, monkeypatch):
    commit_losses(api, 0, [(index, index + 0.5) for index in range(1000)])
    store_configured_partition(api)
    api.client.start_run(wait=False)
    scrape_lost_seconds(api)
    decoded_values, decode = [], type(LOSSES).decode

    def record_decoding(table, value):
        decoded_values.extend([value] if table is LOSSES else [])
        return decode(table, value)

    monkeypatch.setattr(type(LOSSES), "decode", record_decoding)
    commit_losses(api, 0, [(2000, 2001)])
    scrape_lost_seconds(api)
    api.client.stop_run(wait=False)
    assert len(decoded_values) == 1


def test_insertion_merge_deletion_and_rollback_show_at_once(api):
    tick = api.client.send_alert().start_tick

    def check_loss(expected_s, peak_s=None):
        assert scrape_lost_seconds(api) == pytest.approx(peak_s or expected_s)
        assert api.client.get_dump(1).lost_ticks == to_ticks(expected_s)

    check_loss(0)
    commit_losses(api, tick, [(0, 1), (2, 3)])
    check_loss(2)
    snapshot = api.store.take_snapshot()
    commit_losses(api, tick, [(0, 3), (4, 4.5)], [2])
    check_loss(3.5)
    commit_losses(api, tick, [], [4])
    check_loss(3, peak_s=3.5)

    async def restore_store():
        api.store.restore_snapshot(snapshot)

    api.run_coroutine(restore_store())
    commit_losses(api, tick, [], [2])
    commit_losses(api, tick, [])
    check_loss(1, peak_s=3.5)
    commit_losses(api, tick, [(1, 4)])
    check_loss(4)


def test_counter_does_not_decrease_across_a_restart(api):
    tick = api.client.send_alert().start_tick
    commit_losses(api, tick, [(0, 1), (2, 3)])
    assert scrape_lost_seconds(api) == 2
    commit_losses(api, tick, [], [2])
    api.endpoint = api.start_server("first")
    assert scrape_lost_seconds(api) == 2
