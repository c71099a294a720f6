"""The lag of live followers, and the conditions that follow from it."""

import asyncio
from unittest.mock import MagicMock

from msgspec.structs import replace

from runctl.config import load_config
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.model.control import ControlRecord
from runctl.model.followers import Checkpoint
from runctl.model.health import Condition, Health
from runctl.model.identifiers import Stream
from runctl.model.schedule import Exclusion
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.process_control.followers import FollowerMonitor
from tests.support.api_server import CONFIG_TEXT

TRIGGER_BEHIND = {"follower_behind/trigger": Health.DEGRADED}


def list_conditions(lags_s, control=None, cell_conditions=(), duration_s=1):
    """`lags_s` has, for each process, the lag of each slot. Every follower stores a checkpoint in each second."""
    store, membership, cells, checkpoints = (MagicMock() for _ in range(4))
    clock = MagicMock(invalid_reply_times={}, latest_errors={}, unreachable=set())
    spec = load_config(CONFIG_TEXT)
    processes = tuple(replace(spec.processes[0], name=name, replicas=1, required=name == "trigger") for name in lags_s)
    membership.spec, membership.clock.time = replace(spec, processes=processes), 0
    store.control = control or ControlRecord()
    cells.list_current_summaries.return_value = {0: MagicMock(conditions=cell_conditions)}

    async def run_scans():
        monitor = FollowerMonitor(store, membership, cells, clock, checkpoints)
        for now in range(1000, 1000 + duration_s):
            membership.clock.time, clock.get_present_tick.return_value = now, to_ticks(now)
            checkpoints.values = {}
            for name, slot_lags_s in lags_s.items():
                unread = {slot: [(to_ticks(now - lag_s), MAX_TICK)] for slot, lag_s in enumerate(slot_lags_s)}
                checkpoint = Checkpoint(Stream.REDUCED, unread, "{}", is_live=True, heartbeat_tick=to_ticks(now))
                checkpoints.values[CHECKPOINTS.build_key(name, 0)] = checkpoint
            await monitor._assess_followers()
        return {condition.key: condition.health for condition in monitor.list_conditions()}

    return asyncio.run(run_scans())


def test_lag_is_attributed_to_its_own_process():
    assert list_conditions({"trigger": [30], "waveforms": [0]}) == TRIGGER_BEHIND
    assert list_conditions({"monitor": [30], "trigger": [0]}) == {"follower_behind/monitor": Health.HEALTHY}


def test_excluded_slot_does_not_make_the_trigger_behind():
    control = ControlRecord(exclusions=(Exclusion(slots=frozenset({1}), start_tick=0, operator="admin"),))
    assert list_conditions({"trigger": [0, 10]}, control) == {}
    assert list_conditions({"trigger": [10, 10]}, control) == TRIGGER_BEHIND


def test_only_a_fault_that_blocks_reading_explains_the_lag_of_its_slot():
    for fault, expected in [("chunk_checksum", {}), ("payload_checksum", TRIGGER_BEHIND)]:
        condition = Condition(key=f"slots_frontend_{fault}", health=Health.AT_RISK, cause="", remedy="", slots=(1,))
        assert list_conditions({"trigger": [0, 10]}, cell_conditions=[condition]) == expected


def test_trigger_whose_position_stays_in_the_future_is_behind():
    assert list_conditions({"trigger": [0, -3600]}, duration_s=2) == {}
    assert list_conditions({"trigger": [0, -3600]}, duration_s=12) == TRIGGER_BEHIND
