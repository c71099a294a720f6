"""When a member that rejoins may remove its old ID."""

import pytest

from runctl.etcd.members import are_old_connections_dropped
from runctl.etcd.rpc import EtcdMember
from runctl.protocol.store_members import MemberReport, MemberState


def build_reports(servers, **fields):
    fields = {"state": MemberState.VOTER, "has_leader": True, "nonce": ""} | fields
    return [MemberReport(server=server, **fields) for server in servers]


@pytest.mark.parametrize(
    ("member_count", "working_servers", "reports", "expected"),
    [
        pytest.param(3, "bc", build_reports("bc"), True, id="all-checked"),
        pytest.param(3, "bc", build_reports("bc", has_stalled_peer_connection=True), False, id="stalled"),
        pytest.param(3, "b", build_reports("b"), False, id="report-and-probe-timed-out"),
        pytest.param(3, "bc", build_reports("b") + build_reports("c", has_leader=False), False, id="not-checked"),
        pytest.param(5, "bcde", build_reports("bcd"), False, id="report-timed-out"),
        pytest.param(5, "bcd", build_reports("bcd"), True, id="another-member-is-down"),
    ],
)
def test_every_running_voter_must_have_checked_its_connections(member_count, working_servers, reports, expected):
    assert are_old_connections_dropped(reports, [EtcdMember()] * member_count, working_servers) is expected
