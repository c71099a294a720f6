from types import SimpleNamespace

import pytest

from runctl.controller.servers.lateness import LatenessMonitor
from runctl.controller.servers.membership import Membership
from runctl.model.leases import Writer
from runctl.protocol.leases import ReportProgress
from tests.simulation.virtual_cluster import build_spec


@pytest.mark.parametrize(
    ("late_flags", "interval_s", "sync_latency_s", "is_avoided"),
    [
        ([True, True, False], 0.25, 0.01, True),
        ([True, *[False] * 5], 0.25, 0.01, False),
        ([True], 1.0, 0.01, False),
        ([True], 0.25, 7.0, False),
    ],
    ids=["mostly late", "seldom late", "delayed reports", "slow disk"],
)
def test_node_is_avoided_only_if_its_link_is_at_fault(late_flags, interval_s, sync_latency_s, is_avoided):
    membership = Membership(build_spec(2, 10.0))
    monitor, member = LatenessMonitor(membership), membership.members["storage-s0"]
    member.is_alive, member.storage_report = True, SimpleNamespace(sync_latency_s=sync_latency_s)
    for is_late in late_flags * 20:
        membership.clock.time += interval_s
        monitor.observe_report(ReportProgress(Writer("readout", 1), 0, 0, [], {}, ["storage-s0"] * is_late))
    assert (member.avoidance_end_time > membership.clock.time) == is_avoided
