"""The verdict on a process's new version, one second at a time."""

import pytest
from msgspec.structs import replace

from runctl.model.identifiers import NodeKind
from runctl.model.processes import ReplicaRecord, RolloutRecord
from runctl.model.spec import PlacementSpec, ProcessSpec
from runctl.process_control.rollouts import FollowerProgress, ReplicaObservation, RolloutTracker
from runctl.protocol.processes import ProcessState, ProcessStatus

OLD = ProcessSpec(name="trigger", command=("old",))
NEW = replace(OLD, command=("new",))


class Rollout:
    def __init__(self, good_version=OLD):
        self.tracker, self.record, self.now = RolloutTracker(), RolloutRecord(good_version), 0

    def run(self, duration_s, state=ProcessState.RUNNING, last_error="", get_progress=lambda now: None, declared=NEW):
        record = ReplicaRecord(process=NEW, index=0, server="s", epoch=2)
        status = ProcessStatus(name=record.name, kind=NodeKind.DECLARED, server="s", state=state, last_error=last_error)
        for _ in range(duration_s):
            self.now += 1
            replica = ReplicaObservation(record, status, get_progress(self.now))
            self.record, self.unproven = self.tracker.decide_rollout(declared, self.record, [replica], self.now)
        return self.record


def test_a_version_is_good_after_min_ready_s_and_later_failures_do_not_count():
    rollout = Rollout()
    assert rollout.run(10) == RolloutRecord(OLD)
    assert rollout.run(1) == rollout.run(5, last_error="exited") == RolloutRecord(NEW)


def test_a_failure_stays_across_terms_until_another_version_is_declared():
    rollout = Rollout()
    rollout.run(1, last_error="exited")
    rollout.tracker = RolloutTracker()
    assert (rollout.run(100).failure.cause, rollout.record.good_version) == ("exited", OLD)
    assert rollout.run(1, declared=replace(OLD, command=("fixed",))) == RolloutRecord(OLD)


@pytest.mark.parametrize(
    ("correction", "is_retried"),
    [({"ready_timeout_s": 900}, True), ({"placement": PlacementSpec(site="surface")}, True), ({"replicas": 3}, False)],
)
def test_a_failed_version_is_tried_again_with_another_timeout_or_placement(correction, is_retried):
    rollout = Rollout()
    assert rollout.run(302, ProcessState.STARTING).failure
    rollout.tracker = RolloutTracker()
    assert (rollout.run(11, declared=replace(NEW, **correction)) == RolloutRecord(NEW)) == is_retried


def test_a_first_version_has_no_fallback_and_may_recover():
    rollout = Rollout(good_version=None)
    assert rollout.run(400, ProcessState.BACKOFF, "exited") == RolloutRecord()
    assert rollout.run(11, last_error="exited") == RolloutRecord(NEW)


def test_the_ready_timeout_does_not_run_while_the_agent_is_silent():
    rollout = Rollout()
    assert not rollout.run(1000, ProcessState.UNKNOWN).failure
    assert not rollout.run(300, ProcessState.STARTING).failure
    assert "ready_timeout_s=300" in rollout.run(1, ProcessState.STARTING).failure.cause


def test_a_follower_may_catch_up_with_a_backlog():
    record = Rollout().run(120, get_progress=lambda now: FollowerProgress(max(0, 100 - now), 5, now))
    assert record == RolloutRecord(NEW)


def test_a_follower_that_was_replaced_between_runs_can_still_fail_in_the_next_run():
    rollout = Rollout()
    assert rollout.run(1000, get_progress=lambda now: FollowerProgress(0, 5, 0)) == RolloutRecord(OLD)
    assert not rollout.unproven
    record = rollout.run(30, get_progress=lambda now: FollowerProgress(now - 1000, 5, 1))
    assert "behind" in record.failure.cause and record.good_version == OLD
