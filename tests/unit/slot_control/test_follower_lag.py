"""The lag of a follower of saved data while archiving trims its log."""

import asyncio
from collections import defaultdict
from unittest.mock import AsyncMock, MagicMock

from runctl.config import load_config
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.model.control import ControlRecord
from runctl.model.extents import Extent
from runctl.model.followers import Checkpoint
from runctl.model.identifiers import Stream
from runctl.model.schedule import Exclusion
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.process_control import followers
from runctl.slot_control.follower_backlogs import FollowerBacklogs
from tests.support.api_server import CONFIG_TEXT


def measure_lags(monkeypatch, steps, change_cluster=lambda store, cells: None):
    """Each step has the trimmed time and the saved ranges, in seconds. The follower stays at 100 s."""
    monkeypatch.setattr(followers, "SCAN_INTERVAL_S", 0)
    store, membership, table, progress, clock = (MagicMock() for _ in range(5))
    membership.spec, membership.clock.time, progress.extents = load_config(CONFIG_TEXT), 0, defaultdict(list)
    checkpoint = Checkpoint(Stream.REDUCED, {0: [(to_ticks(100), MAX_TICK)]}, "{}")
    checkpoints = MagicMock(values={CHECKPOINTS.build_key("dqm", 0): checkpoint})
    store.mirror.get_view().get.return_value, store.control = None, ControlRecord()

    backlogs, cells = FollowerBacklogs(membership, table, progress), MagicMock()
    cells.list_current_summaries.return_value = {0: None}
    cells.client.call_cell = AsyncMock(side_effect=lambda _cell, request, _: backlogs.measure_lags(None, request))

    async def run_steps():
        monitor, lags_s = followers.FollowerMonitor(store, membership, cells, clock, checkpoints), []
        task = asyncio.create_task(monitor.run())
        for trimmed_s, ranges_s in steps:
            table.get_trimmed_tick.return_value = to_ticks(trimmed_s)
            table.extents.list_values.return_value = [Extent(*map(to_ticks, item), 1, ()) for item in ranges_s]
            for _ in range(10):
                await asyncio.sleep(0)
            lags_s.append(monitor.statuses[0].lag_s)
            change_cluster(store, cells)
        task.cancel()
        return lags_s

    return asyncio.run(run_steps())


def test_trimming_past_a_pause_adds_no_lag(monkeypatch):
    assert measure_lags(monkeypatch, [(90, [(90, 101)]), (160, []), (160, [(160, 162)])]) == [1, 1, 3]


def test_data_that_was_archived_before_the_first_scan_counts(monkeypatch):
    assert measure_lags(monkeypatch, [(130, [(130, 140)]), (140, [(140, 150)])]) == [40, 50]


def test_lag_ends_with_the_cell_that_measured_it(monkeypatch):
    def remove_cell(_store, cells):
        cells.list_current_summaries.return_value = {}

    assert measure_lags(monkeypatch, [(90, [(90, 130)])] * 2, remove_cell) == [30, 0]


def test_backlog_of_an_excluded_slot_is_no_lag(monkeypatch):
    def exclude_slot(store, _cells):
        store.control = ControlRecord(exclusions=(Exclusion(slots=frozenset({0}), start_tick=0, operator="admin"),))

    assert measure_lags(monkeypatch, [(90, [(90, 130)])] * 2, exclude_slot) == [30, 0]
