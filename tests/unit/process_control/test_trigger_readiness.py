"""What the states of the API servers and of a required follower's replica mean for supernova live time."""

from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from runctl.config import load_config
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.model.control import PartitionRecord, PartitionState, RunRecord, RunSettings, RunState, SlotGroup
from runctl.model.followers import Checkpoint
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.process_control.trigger_readiness import TriggerReadiness
from runctl.protocol.processes import ProcessState, ProcessStatus
from tests.support.api_server import CONFIG_TEXT

LIVE_CHECKPOINT = Checkpoint(Stream.REDUCED, {}, "{}", True)


def list_states(
    api_state="running",
    replica_state="running",
    replicas=1,
    lag_s=1,
    is_current=True,
    has_reported=True,
    muted_sources=(),
    checkpoint=LIVE_CHECKPOINT,
    run=None,
):
    store, membership, agents, followers = (MagicMock() for _ in range(4))
    store.control.muted_sources = muted_sources
    spec = load_config(CONFIG_TEXT)
    membership.spec = replace(spec, processes=(replace(spec.processes[0], required=True, replicas=replicas),))
    followers.checkpoints.values = {CHECKPOINTS.build_key("dqm", 0): checkpoint}
    store.control.runs = {1: run} if run else {}
    store.control.partitions = {"main": PartitionRecord(state=PartitionState.RUNNING)} if run else {}
    status = ProcessStatus(name="dqm-0", kind=NodeKind.DECLARED, server="s1", state=ProcessState(replica_state))
    agents.get_replica_status.return_value = status
    agents.get_daemon_status.return_value = replace(status, state=ProcessState(api_state))
    agents.has_reported.return_value = has_reported
    followers.find_processed_tick.return_value = to_ticks(100 - lag_s)
    followers.are_checkpoints_current.return_value = is_current
    summary = TriggerReadiness(store, membership, agents, followers).build_summary(to_ticks(100))
    return [finding.state for finding in summary.findings]


@pytest.mark.parametrize(
    ("conditions", "expected_states"),
    [
        ({}, []),
        ({"api_state": "backoff"}, ["api_unavailable"]),
        ({"api_state": "unknown"}, ["unknown"]),
        ({"replica_state": "unknown"}, []),
        ({"replica_state": "unknown", "lag_s": 6}, ["follower_absent"]),
        ({"replica_state": "starting", "has_reported": False}, []),
        ({"lag_s": 6}, ["follower_behind"]),
        ({"lag_s": 6, "is_current": False}, ["unknown"]),
        ({"replicas": 0}, ["follower_absent", "follower_idle"]),
        ({"muted_sources": {"process/dqm-0": "false alerts"}}, ["follower_absent"]),
        ({"muted_sources": {"snews": "false alerts"}}, []),
        ({"replicas": 2}, ["follower_absent"]),
    ],
)
def test_findings_follow_from_the_states_and_the_checkpoints(conditions, expected_states):
    assert list_states(**conditions) == expected_states


@pytest.mark.parametrize(
    ("stream", "slot", "is_raw_run", "expected_states"),
    [
        (Stream.REDUCED, 0, False, []),
        (Stream.RAW, 0, False, ["follower_idle"]),
        (Stream.RAW, 0, True, []),
        (Stream.RAW, 4, False, []),
        (Stream.REDUCED, 8, False, ["follower_idle"]),
    ],
)
def test_follower_of_saved_data_is_idle_unless_a_run_saves_its_stream_on_its_slots(
    stream, slot, is_raw_run, expected_states
):
    run = RunRecord(
        number=1,
        partition="main",
        state=RunState.RUNNING,
        settings=RunSettings(is_raw=is_raw_run),
        start_tick=0,
        slot_groups=(SlotGroup("m1", (Stream.REDUCED, Stream.RAW), "0-3"), SlotGroup("m2", (Stream.REDUCED,), "4-7")),
        pretrigger_ticks=0,
        config_generation=1,
        software_version="",
    )
    assert list_states(checkpoint=Checkpoint(stream, {slot: [(0, MAX_TICK)]}, "{}"), run=run) == expected_states
