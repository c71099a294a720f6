"""A command that arrives after a transition has been sent, and before the agent has reported it."""

import asyncio
from unittest.mock import Mock

import pytest

from runctl.model.control import ControlRecord, PartitionRecord
from runctl.model.identifiers import NodeKind
from runctl.model.processes import ReplicaRecord
from runctl.model.spec import ClusterSpec, PartitionSpec, ProcessSpec
from runctl.process_control.transition_reports import TransitionReports
from runctl.process_control.transitions import TransitionReconciler
from runctl.protocol.processes import ProcessState, ProcessStatus
from tests.unit.process_control.test_transition_plan import CONFIGURED, NEXT_RUN, PREVIOUS_RUN, TIMEOUT_S


class Partition:
    """Its processes `slow` and `fast` have the same order."""

    def __init__(self):
        options = {"required": True, "follows_run_state": True, "transition_timeout_s": TIMEOUT_S}
        processes = tuple(ProcessSpec(name=name, command=("true",), **options) for name in ("slow", "fast"))
        spec = ClusterSpec(name="test", partitions=(PartitionSpec(name="main", modules=()),), processes=processes)
        records = [ReplicaRecord(process=process, index=0, server="s1", epoch=1) for process in processes]
        self.run_states = {"slow-0": CONFIGURED, "fast-0": CONFIGURED}
        self.sent_targets = {}
        self.reports = Mock(spec=TransitionReports)
        agents = Mock(replicas={record.name: record for record in records}, report_listeners=[])
        agents.get_replica_status, agents.send_message = self._get_status, self._record_update
        membership = Mock()
        membership.spec = spec
        self._reconciler = TransitionReconciler(Mock(), membership, self.reports, agents)

    def _get_status(self, name):
        state, run_state = ProcessState.RUNNING, self.run_states[name]
        return ProcessStatus(name=name, kind=NodeKind.DECLARED, server="s1", state=state, run_state=run_state)

    def _record_update(self, _server, update):
        self.sent_targets |= {name: desired.target for name, desired in update.states.items()}

    def advance_transition(self, target, sequence):
        control = ControlRecord(
            partitions={"main": PartitionRecord(state=target.state, target=target, sequence=sequence)}
        )
        self._reconciler._advance_partition(control, "main")
        return self.reports.report.call_args.args[1]


@pytest.mark.parametrize("target", [NEXT_RUN, CONFIGURED])
def test_process_that_needs_most_of_its_timeout_for_each_transition_does_not_fail(monkeypatch, target):
    partition, loop = Partition(), Mock()
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    loop.time.return_value = 0.0
    partition.advance_transition(PREVIOUS_RUN, 1)
    partition.run_states["fast-0"] = PREVIOUS_RUN
    # The agent of `slow` has yet to report that its `start` has begun.
    assert partition.advance_transition(target, 2).pending == ["slow-0"]
    assert partition.sent_targets == {"slow-0": PREVIOUS_RUN, "fast-0": PREVIOUS_RUN}

    partition.run_states["slow-0"], loop.time.return_value = PREVIOUS_RUN, 3.0
    partition.advance_transition(target, 2)
    assert partition.sent_targets == {"slow-0": CONFIGURED, "fast-0": CONFIGURED}
    loop.time.return_value = 5.9
    assert partition.advance_transition(target, 2).failures == []
