"""A replica's request to raise or clear its alarm that reaches an API server after a later one."""

import pytest

from runctl.api.schemas.replicas import ReplicaAlarmRequest
from runctl.etcd.replica_tables import REPLICA_ALARMS
from tests.unit.api.test_checkpoints import place_replica


def read_cause(api):
    [entry] = api.run_coroutine(api.store.get_range(REPLICA_ALARMS.prefix, REPLICA_ALARMS.prefix_end)).entries or [None]
    return REPLICA_ALARMS.decode(entry.value).cause if entry else ""


@pytest.mark.parametrize(("delayed_cause", "later_cause"), [("", "no feed"), ("no feed", "")])
def test_delayed_request_does_not_replace_a_later_one(api, monkeypatch, delayed_cause, later_cause):
    replica, delayed_calls = place_replica(api, 1), []
    replica.set_replica_alarm(later_cause)
    with monkeypatch.context() as patch:
        patch.setattr(replica, "post", lambda *arguments, **_: delayed_calls.append(arguments))
        replica.set_replica_alarm(delayed_cause)
    replica.set_replica_alarm(later_cause)
    replica.post(*delayed_calls[0])
    assert read_cause(api) == later_cause


def test_restarted_program_replaces_the_alarm(api):
    replica = place_replica(api, 1)
    replica.post(
        "/replica/alarm", type(None), ReplicaAlarmRequest(cause="no feed", sender_id="old", sequence_number=2**53)
    )
    replica.set_replica_alarm("no calibration")
    assert read_cause(api) == "no calibration"
