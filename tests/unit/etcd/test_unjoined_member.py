"""A declared etcd member that has never joined, and so is not part of the Raft configuration."""

import pytest

from runctl.etcd.members import explain_unsafe_member_change
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec


def build_spec(names):
    servers = (ServerSpec(name=name, site="site", rack=name, host=name, roles=(NodeKind.ETCD,)) for name in names)
    return ClusterSpec(name="test", servers=tuple(servers))


@pytest.mark.xfail(
    reason="the quorum is computed from the declared members",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^removing the etcd members on d would leave 2 working members of 4"),
)
def test_member_that_never_joined_can_be_removed_while_two_of_three_voters_work():
    cause = explain_unsafe_member_change(
        build_spec("abcd"), build_spec("abc"), voting_servers=["a", "b"], voter_count=3
    )
    assert cause is None, cause
