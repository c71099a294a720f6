import itertools
import json

import pytest

from runctl.agent.transition_driver import TransitionDriver, TransitionError
from runctl.model.control import PartitionState, ProcessTarget
from runctl.model.processes import DesiredRunState

IDLE_STATES = [ProcessTarget(state=state) for state in (PartitionState.INITIAL, PartitionState.CONFIGURED)]
RUN_STATES = [
    ProcessTarget(state=state, run_number=number)
    for state in (PartitionState.RUNNING, PartitionState.PAUSED)
    for number in (1, 2)
]
DOCUMENTED_TRANSITIONS = {
    ("initial", "configure", "configured"),
    ("configured", "start", "running"),
    ("running", "pause", "paused"),
    ("paused", "resume", "running"),
    ("running", "stop", "configured"),
    ("paused", "stop", "configured"),
    ("configured", "scrap", "initial"),
}


@pytest.mark.parametrize("targets", list(itertools.product(IDLE_STATES + RUN_STATES, repeat=2)))
def test_any_state_is_reached_from_any_other_by_documented_transitions(targets):
    driver = TransitionDriver(timeout_s=1)
    for target in targets:
        desired = DesiredRunState("main", target)
        while line := driver.build_request(desired, now=0):
            before, request = driver.state, json.loads(line)
            assert driver.build_request(desired, now=0) is None
            driver.accept_reply("ok")
            assert (before.state, request["transition"], driver.state.state) in DOCUMENTED_TRANSITIONS
            assert {before.run_number, driver.state.run_number} <= {None, request["run_number"]}
        assert driver.state == target


def test_an_unsolicited_a_negative_and_a_missing_reply_are_errors():
    driver = TransitionDriver(timeout_s=2)
    with pytest.raises(TransitionError, match="without a request"):
        driver.accept_reply("ok")
    driver.build_request(DesiredRunState("main", RUN_STATES[0]), now=10)
    driver.check_deadline(11.9)
    with pytest.raises(TransitionError, match="configure exceeded transition_timeout_s=2"):
        driver.check_deadline(12)
    with pytest.raises(TransitionError, match="configure failed: no gains"):
        driver.accept_reply("error no gains")
    assert driver.state == IDLE_STATES[0]
