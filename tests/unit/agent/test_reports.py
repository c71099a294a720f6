"""Which changes an agent may report late."""

from msgspec.structs import replace

from runctl.agent.daemon import has_only_begun_steps
from runctl.model.control import ProcessTarget
from runctl.model.identifiers import NodeKind
from runctl.protocol.processes import ProcessReport, ProcessState, ProcessStatus

STATUS = ProcessStatus(name="dqm-0", kind=NodeKind.DECLARED, server="s1", state=ProcessState.RUNNING)
TARGET = ProcessTarget(run_number=1)


def build_report(**fields):
    return ProcessReport([replace(STATUS, **fields)], [])


def test_only_the_beginning_of_a_transition_is_reported_late():
    old, begun = build_report(), build_report(next_run_state=TARGET)
    assert has_only_begun_steps(old, begun)
    assert not has_only_begun_steps(None, begun)
    assert not has_only_begun_steps(old, old)
    assert not has_only_begun_steps(begun, build_report(run_state=TARGET))
    assert not has_only_begun_steps(old, build_report(next_run_state=TARGET, state=ProcessState.FAILED))
