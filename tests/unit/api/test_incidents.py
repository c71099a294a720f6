"""The causes and timelines that the API derives from the histories of writers and agents."""

import pytest
from msgspec.structs import replace

from runctl.api_server.incidents.histories import shift_history
from runctl.api_server.incidents.timeline import list_incidents
from runctl.log.decisions import DecisionRecord
from runctl.model.identifiers import NodeKind
from runctl.protocol.history import DecisionKind, Episode, History, ProcessExit, WriterDecision
from runctl.protocol.leases import Bottleneck
from runctl.readout.core.episodes import EpisodeRecorder
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document

SPEC, _ = validate_document(build_profile("small"))
OWNER, STANDBY, OTHER_STANDBY = "readout-r4-s3-0", "readout-r1-s1-0", "readout-r2-s1-0"


def build_decision(kind, subject, detail="", time=100.15):
    return WriterDecision(kind, subject, detail, time, time)


def build_episode(*decisions, **fields):
    defaults = {"start_time": 100.0, "end_time": 100.15, "is_open": False}
    if decisions:
        defaults |= {"detection_time": 100.15, "first_save_time": 100.2}
    return Episode(decisions=list(decisions), **defaults | fields)


def build_takeover(slot, *decisions, **fields):
    silence = build_decision(DecisionKind.PEER_LOST, OWNER, "silent")
    takeover = build_decision(DecisionKind.TOOK_OVER, slot, OWNER)
    return build_episode(silence, takeover, *decisions, worst_slot=slot, **fields)


@pytest.fixture
def histories():
    nodes = *SPEC.list_nodes(NodeKind.READOUT), *SPEC.list_nodes(NodeKind.AGENT)
    return {node.name: History(200.0, 0.0) for node in nodes}


@pytest.fixture
def failover(histories):
    histories[STANDBY].episodes = [build_takeover(22, peak_age_s=0.2, min_headroom_s=9.8)]
    histories[OTHER_STANDBY].episodes = [
        build_takeover(23, first_save_time=100.3, late_time=101.0, end_time=101.0, peak_age_s=0.9, min_headroom_s=9.1)
    ]
    return histories


def list_causes(histories):
    incidents = list_incidents(histories, SPEC)
    return [[(cause.resource, *cause.servers) for cause in incident.causes] for incident in incidents]


@pytest.mark.parametrize("history", [None, History(200.0, 150.0)])
def test_rack_that_is_silent_or_has_booted_again_is_the_cause(failover, history):
    failover.update({name: history for name in failover if "-r4-" in name})
    shifted = {name: item and shift_history(item, 1000.0) for name, item in failover.items()}

    (incident,) = list_incidents(shifted, SPEC)

    assert (incident.limiting_resource, incident.causes[0].description[:8]) == ("server", "rack r4 ")
    assert incident.fault_time.timestamp() == 1100.0
    assert (incident.detection_s, incident.first_save_s, incident.catch_up_s) == pytest.approx((0.15, 0.3, 1.0))
    assert (incident.worst_slot, incident.min_ring_headroom_s, incident.taken_over_slots) == (23, 9.1, [22, 23])


def test_brief_earlier_stall_does_not_move_the_fault_time(failover):
    avoidance = build_decision(DecisionKind.NODE_AVOIDED, "storage-r4-s1", "overdue")
    failover["readout-r3-s3-0"].episodes = [build_episode(avoidance, start_time=98.3, stalled_s=0.04, peak_age_s=0.15)]
    (incident,) = list_incidents(failover, SPEC)
    assert (incident.fault_time.timestamp(), incident.detection_s) == pytest.approx((100.0, 0.15))


@pytest.mark.parametrize("history", [None, History(200.0, 150.0)])
@pytest.mark.parametrize(
    ("predecessor", "expected"), [(OTHER_STANDBY, [[]]), (OWNER, [[("server", "r4-s1", "r4-s2", "r4-s3")]])]
)
def test_closed_connection_blames_a_server_that_is_down_only_with_a_takeover(histories, history, predecessor, expected):
    closure = build_decision(DecisionKind.PEER_LOST, OWNER, "exited")
    histories[STANDBY].episodes = [build_episode(closure, build_decision(DecisionKind.TOOK_OVER, 22, predecessor))]
    histories.update({name: history for name in histories if "-r4-" in name})
    assert list_causes(histories) == expected


@pytest.mark.parametrize(("drop_time", "expected"), [(101.3, []), (103.2, [("server", "r4-s1", "r4-s2", "r4-s3")])])
def test_takeover_during_a_move_blames_no_server_that_fails_later(histories, drop_time, expected):
    closure = build_decision(DecisionKind.PEER_LOST, OWNER, "exited")
    drop = build_decision(DecisionKind.LEASE_DROPPED, 22, "unassigned", drop_time)
    histories[STANDBY].episodes = [build_takeover(22, closure, drop, peak_age_s=1.1)]
    histories.update({name: None for name in histories if "-r4-" in name})
    assert list_causes(histories) == [expected]


def test_move_without_a_delay_is_no_incident(histories):
    takeover = build_decision(DecisionKind.TOOK_OVER, 12, OWNER)
    drop = build_decision(DecisionKind.LEASE_DROPPED, 12, "unassigned", 100.2)
    histories[STANDBY].episodes = [build_episode(takeover, drop, peak_age_s=0.11)]
    assert list_causes(histories) == []


@pytest.mark.parametrize(
    "move_time",
    [
        90.0,
        pytest.param(
            99.5,
            marks=pytest.mark.xfail(
                reason="a writer's episode has one detection time and one first save, which are the move's",
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="^the times are those of the move"),
            ),
        ),
    ],
)
def test_rack_loss_after_a_move_has_its_own_times(histories, move_time):
    recorder = EpisodeRecorder(decisions := DecisionRecord(), 0.0)
    decisions.add_decision(DecisionKind.TOOK_OVER, 12, OTHER_STANDBY, move_time)
    recorder.record_save(12, 0.1, 0.1, 9.9, move_time + 0.05)
    decisions.add_decision(DecisionKind.LEASE_DROPPED, 12, "unassigned", move_time + 0.1)
    recorder.finish_interval(None, 100.0)
    decisions.add_decision(DecisionKind.PEER_LOST, OWNER, "silent", 100.15)
    decisions.add_decision(DecisionKind.TOOK_OVER, 22, OWNER, 100.15)
    recorder.record_save(22, 0.2, 0.1, 9.8, 100.2)
    recorder.finish_interval(None, 110.0)
    histories[STANDBY].episodes = recorder.list_episodes(0.0)
    histories.update({name: None for name in histories if "-r4-" in name})

    incident = list_incidents(histories, SPEC)[-1]

    assert incident.causes[0].description.startswith("rack r4 ")
    times = incident.fault_time.timestamp(), incident.detection_s, incident.first_save_s
    assert times == pytest.approx((100.0, 0.15, 0.2)), "the times are those of the move"


def test_agent_names_the_exit_of_a_process(failover):
    failover[OWNER] = History(200.0, 101.0)
    failover["agent-r4-s3"].exits = [ProcessExit(50.0, OWNER, "was earlier"), ProcessExit(100.1, OWNER, "crashed")]
    assert [cause.description for cause in list_incidents(failover, SPEC)[0].causes] == [f"{OWNER} crashed"]


def test_stalled_owner_is_the_cause_and_its_own_view_does_not_count(failover):
    accusation = build_decision(DecisionKind.NODE_AVOIDED, "storage-r3-s1", "overdue", 105.0)
    failover[OWNER].episodes = [build_episode(accusation, end_time=105.0, stalled_s=4.9, worst_slot=22, peak_age_s=5.0)]
    assert list_causes(failover) == [[("cpu", "r4-s3")]]
    assert list_incidents(failover, SPEC)[0].peak_unsaved_age_s == 0.9


def test_server_that_was_cut_off_is_blamed_instead_of_those_that_it_blames(failover):
    accusations = [build_decision(DecisionKind.NODE_AVOIDED, f"storage-r{rack}-s1", "overdue") for rack in (1, 2, 3)]
    failover[OWNER].episodes = [build_episode(*accusations, end_time=105.0, stalled_s=0.2)]
    assert list_causes(failover) == [[("network", "r4-s3")]]


def test_view_of_a_cut_off_server_does_not_count_beside_a_larger_fault(failover):
    accusations = [build_decision(DecisionKind.NODE_AVOIDED, f"storage-r{rack}-s1", "overdue") for rack in (1, 2)]
    failover["readout-r3-s3-0"].episodes = [build_episode(*accusations, end_time=105.0, peak_age_s=5.0)]
    failover.update({name: None for name in failover if "-r4-" in name})
    assert list_causes(failover) == [[("server", "r4-s1", "r4-s2", "r4-s3"), ("network", "r3-s3")]]
    assert list_incidents(failover, SPEC)[0].peak_unsaved_age_s == 0.9


def test_unrelated_stall_does_not_become_the_limiting_resource(failover):
    failover["readout-r3-s3-0"].episodes = [build_episode(stalled_s=0.15)]
    assert list_causes(failover) == [[("network", "r4-s3"), ("cpu", "r3-s3")]]


@pytest.mark.parametrize(
    ("evidence", "expected"),
    [
        ([], [[("network", "r1-s1", "r3-s1")]]),
        ([DecisionKind.DISK_SLOW], [[("disk", "r3-s1")]]),
        ([DecisionKind.NODE_RECOVERED], []),
    ],
)
def test_overdue_storage_node_is_a_failed_link_a_slow_disk_or_a_false_alarm(histories, evidence, expected):
    decisions = [build_decision(DecisionKind.NODE_AVOIDED, "storage-r3-s1", "overdue")]
    decisions += [build_decision(kind, "storage-r3-s1", time=100.2) for kind in evidence]
    histories[STANDBY].episodes = [build_episode(*decisions)]
    assert list_causes(histories) == expected


def test_loss_names_its_slots_and_the_state_of_their_writers(histories):
    state = build_decision(DecisionKind.STATE_CHANGED, 1, "storage_full")
    slow_disk = build_decision(DecisionKind.DISK_SLOW, "storage-r1-s1")
    episode = build_episode(
        state, slow_disk, build_decision(DecisionKind.LOSS_RECORDED, 1), late_time=120.0, end_time=120.0
    )
    histories[STANDBY].episodes = [replace(episode, is_open=True)]
    (incident,) = list_incidents(histories, SPEC)
    assert (incident.limiting_resource, incident.overrun_slots, incident.catch_up_s) == ("storage_space", [1], None)


def test_backlogs_without_a_fault_are_separate_incidents_with_their_bottlenecks(histories):
    histories[STANDBY].episodes = [
        build_episode(start_time=time, end_time=time + 3, peak_age_s=2.0, bottleneck_counts={bottleneck: 3})
        for time, bottleneck in ((100.0, Bottleneck.READS), (110.0, Bottleneck.APPENDS))
    ]
    assert list_causes(histories) == [[("frontend", "r1-s1")], [("network", "r1-s1")]]


@pytest.mark.xfail(
    reason="a restart at any later time explains a silence; see journal/bugs/explain-gives-false-causes.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the later reboot is the cause"),
)
def test_later_reboot_of_a_server_is_not_the_cause_of_an_earlier_exit(failover):
    failover.update({name: replace(history, present_time=5000.0) for name, history in failover.items()})
    failover.update({name: History(5000.0, 4000.0) for name in (OWNER, "agent-r4-s3")})
    # The owner of the slots took them back long before its server rebooted.
    failover[STANDBY].episodes = [build_takeover(22, build_decision(DecisionKind.YIELDED, 22, OWNER, 101.5))]
    assert ("server", "r4-s3") not in list_causes(failover)[0], "the later reboot is the cause"


@pytest.mark.xfail(
    reason="every unexplained timeout counts as a link; see journal/bugs/explain-gives-false-causes.md",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the network is the cause"),
)
def test_storage_node_that_is_silent_on_its_own_server_too_is_no_network_fault(histories):
    for writer in (STANDBY, OTHER_STANDBY, "readout-r4-s1-0"):
        avoidance = build_decision(DecisionKind.NODE_AVOIDED, "storage-r4-s1", "overdue")
        histories[writer].episodes = [build_episode(avoidance)]
    assert ("network", "r4-s1") not in list_causes(histories)[0], "the network is the cause"
