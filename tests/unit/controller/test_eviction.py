"""The evidence on which a slot leaves its owner."""

from runctl.controller.servers.membership import Membership
from runctl.controller.slots.eviction import MASS_FAILOVER_CHANGE_COUNT, MassFailoverDetector, compute_overload_age
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.protocol.leases import CaptureState, SlotProgress
from runctl.protocol.membership import Heartbeat
from runctl.protocol.storage import WriterStatus


def build_reports(count, unsaved_age_s, state=CaptureState.CAPTURING):
    return [SlotProgress(slot, 1, state, unsaved_age_s, 1.0, []) for slot in range(count)]


def test_only_a_majority_of_many_capturing_slots_shows_an_overload():
    assert compute_overload_age(build_reports(101, 4.0) + build_reports(99, 0.1), 10) == 7
    assert compute_overload_age(build_reports(200, 1.75), 10) == 5.25
    assert compute_overload_age(build_reports(99, 4.0) + build_reports(101, 0.1), 10) == 0
    assert compute_overload_age(build_reports(8, 4.0), 10) == 0
    assert compute_overload_age(build_reports(200, 4.0, CaptureState.FRONTEND_UNREACHABLE), 10) == 0


def test_relayed_append_is_evidence_only_if_it_followed_a_lost_heartbeat():
    server = ServerSpec(name="a", host="a", site="site", rack="rack", roles=(NodeKind.STORAGE,), slot_capacity=1)
    membership = Membership(ClusterSpec(name="cluster", servers=(server,)))
    membership.record_heartbeat(Heartbeat("readout-a-0", 7, sequence=5))
    membership.clock.time += 1
    membership.expire_silent_members()
    # The last relay is a slower replica's.
    for index, (heartbeat_sequence, is_expected) in enumerate([(5, False), (6, True), (5, True)]):
        membership.record_heartbeat(Heartbeat("storage-a", 8, index, (WriterStatus(7, 3, heartbeat_sequence),)))
        assert membership.is_writing(membership.members["readout-a-0"], 3, after_time=0.5) == is_expected


def test_continual_changes_explain_lag_for_half_of_the_ring_at_most():
    detector, explained_times = MassFailoverDetector(), []
    for now in range(20):
        for _ in range(MASS_FAILOVER_CHANGE_COUNT if 2 <= now < 12 or now == 16 else 0):
            detector.count_change()
        if detector.check_scan(now, ring_depth_s=10):
            explained_times.append(now)
    assert explained_times == [2, 3, 4, 5, 6, 16, 17]
