"""An acknowledged alarm of a declared process that reports another problem."""

from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from runctl.config import load_config
from runctl.etcd.replica_tables import REPLICA_ALARMS
from runctl.model.alarms import Alarm, advance_alarm
from runctl.model.processes import ReplicaRecord
from runctl.model.replica_alarms import ReplicaAlarm
from runctl.process_control.followers import FollowerMonitor
from tests.support.api_server import CONFIG_TEXT


def build_condition(*problems):
    """`problems` has each replica's cause and remedy."""
    store = MagicMock()
    view = store.mirror.get_view()
    view.values = {
        REPLICA_ALARMS.build_key("dqm", index): ReplicaAlarm(epoch=1, cause=cause, remedy=remedy)
        for index, (cause, remedy) in enumerate(problems)
    }
    process = load_config(CONFIG_TEXT).processes[0]
    view.get.side_effect = {
        f"dqm-{index}": ReplicaRecord(process=process, index=index, server="s1", epoch=1)
        for index in range(len(problems))
    }.get
    [condition] = FollowerMonitor(store, *(MagicMock() for _ in range(4)))._list_replica_alarms()
    return condition


@pytest.mark.parametrize(
    ("cause", "remedy", "expected_state"),
    [("2 topics are skipped", "name the topics", "acknowledged"), ("the feed is silent", "check the link", "active")],
)
def test_alarm_with_another_remedy_is_announced_again(cause, remedy, expected_state):
    alarm = Alarm(condition=build_condition(("1 topic is skipped", "name the topics")), raised_time=0)
    alarm = advance_alarm(replace(alarm, acknowledged_by="admin"), build_condition((cause, remedy)), 1, False)
    assert alarm.get_state(1) == expected_state


def test_new_problem_of_a_second_replica_is_announced_with_its_cause():
    skipped_topic = ("1 topic is skipped", "name the topics")
    alarm = Alarm(condition=build_condition(skipped_topic, skipped_topic), raised_time=0)
    condition = build_condition(skipped_topic, ("the feed is silent", "check the link"))
    assert advance_alarm(replace(alarm, acknowledged_by="admin"), condition, 1, False).get_state(1) == "active"
    assert condition.cause == "process dqm-0: 1 topic is skipped; process dqm-1: the feed is silent"
    assert condition.remedy == "name the topics; check the link"


def test_subjects_are_only_the_replicas():
    condition = build_condition(("1 topic is skipped", "name the topics"), ("the feed is silent", "check the link"))
    assert condition.subjects == ("dqm-0", "dqm-1")


@pytest.mark.parametrize("remedy", ["", "read the log"])
def test_replica_is_named_only_with_its_own_cause(remedy):
    condition = build_condition(("a topic is skipped", remedy), ("the feed is silent", remedy))
    assert condition.cause == "process dqm-0: a topic is skipped; process dqm-1: the feed is silent"


def test_long_list_of_causes_keeps_the_first_of_each_remedy():
    problems = [(f"{count} topics are skipped", "") for count in range(8)]
    condition = build_condition(*problems, ("the feed is silent", "check the link"))
    assert condition.cause.split("; ")[5:] == [
        "process dqm-5: 5 topics are skipped",
        "process dqm-8: the feed is silent",
        "process dqm-6, dqm-7: another cause",
    ]
