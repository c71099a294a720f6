"""The deadlines of a transition's stages."""

import pytest
from msgspec.structs import replace

from runctl.model.control import PartitionRecord, PartitionState, ProcessTarget
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ProcessSpec
from runctl.process_control.transition_plan import REPORT_DELAY_S, Participant, TransitionPlan
from runctl.protocol.processes import ProcessState, ProcessStatus

TIMEOUT_S = 4.0
CONFIGURED = ProcessTarget(state=PartitionState.CONFIGURED)
PREVIOUS_RUN = ProcessTarget(state=PartitionState.RUNNING, run_number=2)
NEXT_RUN = ProcessTarget(state=PartitionState.RUNNING, run_number=3)


def build_participant(order, run_state):
    process = ProcessSpec(
        name=f"stage{order}", command=("true",), required=True, order=order, transition_timeout_s=TIMEOUT_S
    )
    status = ProcessStatus(
        name=f"{process.name}-0", kind=NodeKind.DECLARED, server="s1", state=ProcessState.RUNNING, run_state=run_state
    )
    return Participant(process, status, is_follower=True)


def test_stage_that_is_repeated_after_an_earlier_one_has_its_own_timeout():
    plan = TransitionPlan(PartitionRecord(state=PartitionState.RUNNING, target=NEXT_RUN, sequence=1))

    def compute_stage(downstream_state, now):
        return plan.compute_stage([build_participant(0, CONFIGURED), build_participant(1, downstream_state)], now)

    # The downstream process reports `configured` until it has finished the `start` of the previous run.
    compute_stage(CONFIGURED, 0.0)
    assert compute_stage(PREVIOUS_RUN, 2.0).targets == {"stage1-0": CONFIGURED}
    deadline = 5.0 + TIMEOUT_S + REPORT_DELAY_S
    for now in (5.0, 8.0):
        stage = compute_stage(CONFIGURED, now)
        assert (stage.targets, stage.deadline) == ({"stage1-0": NEXT_RUN}, deadline)
    assert list(compute_stage(CONFIGURED, deadline).awaited) == ["stage0-0"]


def begin_transition(participant, next_run_state):
    return participant._replace(status=replace(participant.status, next_run_state=next_run_state))


@pytest.mark.parametrize("target", [NEXT_RUN, CONFIGURED])
@pytest.mark.parametrize("fast_order", [0, 1])
def test_start_of_the_previous_plan_ends_before_the_stop_stage_is_timed(target, fast_order):
    plan = TransitionPlan(PartitionRecord(state=target.state, target=target, sequence=1))
    fast = build_participant(fast_order, PREVIOUS_RUN)
    fast = fast._replace(status=replace(fast.status, name="fast-0"))

    stage = plan.compute_stage([begin_transition(build_participant(0, CONFIGURED), PREVIOUS_RUN), fast], 0.0)
    assert (stage.targets, stage.report.pending) == ({"stage0-0": PREVIOUS_RUN}, ["stage0-0"])
    stage = plan.compute_stage([build_participant(0, PREVIOUS_RUN), fast], 3.0)
    assert stage.targets["stage0-0"] == CONFIGURED
    assert ("fast-0" in stage.targets) is (fast_order == 0)
    assert stage.deadline == 3.0 + TIMEOUT_S + REPORT_DELAY_S


def test_transition_of_the_plan_itself_keeps_its_deadline_while_in_flight():
    plan = TransitionPlan(PartitionRecord(state=PartitionState.RUNNING, target=NEXT_RUN, sequence=1))
    participant = build_participant(0, CONFIGURED)
    deadline = plan.compute_stage([participant], 0.0).deadline
    assert plan.compute_stage([begin_transition(participant, NEXT_RUN)], 2.0).deadline == deadline
