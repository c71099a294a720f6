"""Supernova live time between the start of the only API server's hang and its agent's report of it."""

from unittest.mock import MagicMock

import pytest

from runctl.agent.supervised_process import API_CHECK
from runctl.config import load_config
from runctl.model.identifiers import NodeKind
from runctl.model.live_time import LiveState
from runctl.model.ticks import to_ticks
from runctl.process_control.trigger_readiness import TriggerReadiness
from runctl.protocol.processes import ProcessState, ProcessStatus
from runctl.runs.live_time import LiveTimeTracker
from tests.support.api_server import CONFIG_TEXT

HANG_START_S, HANG_END_S = 110, 130
# The shortest time from the start of a hang to the agent's report.
DETECTION_DELAY_S = API_CHECK.failure_threshold * (API_CHECK.timeout_s + API_CHECK.interval_s) - API_CHECK.interval_s


def build_api_status(is_unresponsive):
    state = ProcessState.STARTING if is_unresponsive else ProcessState.RUNNING
    return ProcessStatus(name="api-s1", kind=NodeKind.API, server="s1", state=state, is_unresponsive=is_unresponsive)


@pytest.mark.xfail(
    reason="the finding starts at the agent's report, and the ticks before that are already decided",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the start of the hang counts as live"),
)
def test_hang_of_every_api_server_is_dead_time_from_its_start():
    store, membership, agents, followers = (MagicMock() for _ in range(4))
    membership.spec, followers.checkpoints.values = load_config(CONFIG_TEXT), {}
    readiness, tracker = TriggerReadiness(store, membership, agents, followers), LiveTimeTracker(to_ticks(100))
    segments = []
    for time_s in range(101, 150):
        is_unresponsive = HANG_START_S + DETECTION_DELAY_S <= time_s < HANG_END_S
        agents.get_daemon_status.return_value = build_api_status(is_unresponsive)
        segments += tracker.add_summaries(to_ticks(time_s), [readiness.build_summary(to_ticks(time_s))])

    def find_state(time_s):
        [[state]] = [item.tick_counts for item in segments if item.start_tick <= to_ticks(time_s) < item.end_tick]
        return state

    assert find_state(HANG_START_S - 5).is_live
    assert find_state(HANG_END_S - 5) is LiveState.API_UNAVAILABLE
    assert not find_state(HANG_START_S + 2).is_live, "the start of the hang counts as live"
