"""An acknowledged alarm of a declared process that reports another problem."""

from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from runctl.config import load_config
from runctl.controller.run.processes.followers import FollowerMonitor
from runctl.etcd.replica_tables import REPLICA_ALARMS
from runctl.model.alarms import Alarm, advance_alarm
from runctl.model.processes import ReplicaRecord
from runctl.model.replica_alarms import ReplicaAlarm
from tests.support.api_server import CONFIG_TEXT


def build_condition(cause, remedy):
    store = MagicMock()
    view = store.mirror.get_view()
    view.values = {REPLICA_ALARMS.build_key("dqm", 0): ReplicaAlarm(epoch=1, cause=cause, remedy=remedy)}
    view.get.return_value = ReplicaRecord(process=load_config(CONFIG_TEXT).processes[0], index=0, server="s1", epoch=1)
    [condition] = FollowerMonitor(store, *(MagicMock() for _ in range(4)))._list_replica_alarms()
    return condition


@pytest.mark.parametrize(
    ("cause", "remedy", "expected_state"),
    [("2 topics are skipped", "name the topics", "acknowledged"), ("the feed is silent", "check the link", "active")],
)
def test_alarm_with_another_remedy_is_announced_again(cause, remedy, expected_state):
    alarm = Alarm(condition=build_condition("1 topic is skipped", "name the topics"), raised_time=0)
    alarm = advance_alarm(replace(alarm, acknowledged_by="admin"), build_condition(cause, remedy), 1, False)
    assert alarm.get_state(1) == expected_state
