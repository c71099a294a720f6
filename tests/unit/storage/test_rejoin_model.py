"""Small exhaustive searches. `python -m tests.support.models` runs the larger ones."""

import pytest

from tests.support.models.rejoin_liveness import LivenessModel
from tests.support.models.rejoin_safety import ClaimModel, FenceModel
from tests.support.models.search import search_states

THREE_NODES = ("012",)


@pytest.mark.parametrize(
    "model",
    [FenceModel(), FenceModel(THREE_NODES, lost_nodes="0"), ClaimModel(), LivenessModel(("aaaaa", "aabbb"))],
    ids=repr,
)
def test_rules_have_no_violation(model):
    result = search_states(model)
    assert result.violation is None, result.trace
    assert result.state_count > 1000


@pytest.mark.parametrize(
    ("model", "expected"),
    [
        (FenceModel(THREE_NODES, omitted_rule="recovery"), "F4"),
        (FenceModel(THREE_NODES, omitted_rule="volatile_state"), "F4"),
        (FenceModel(THREE_NODES, omitted_rule="ready_peers"), "F4"),
        (FenceModel(THREE_NODES, omitted_rule="confirmation"), "F4"),
        (FenceModel(THREE_NODES, omitted_rule="confirmation_order"), "F4"),
        (FenceModel(THREE_NODES, omitted_rule="listed_boot"), "F1"),
        (FenceModel(("012", "013"), omitted_rule="readiness_per_lease"), "F4"),
        (FenceModel(THREE_NODES, peer_count=1), "F4"),
        (ClaimModel(THREE_NODES, omitted_rule="ready_voters"), "P2"),
        (ClaimModel(THREE_NODES, omitted_rule="confirmation"), "P2"),
        (ClaimModel(THREE_NODES, peer_count=1), "P2"),
        (LivenessModel(omitted_rule="sharing_with_peers"), "a running process never recovers"),
        (LivenessModel(omitted_rule="sharing_with_writer"), "a running process never recovers"),
        (LivenessModel(omitted_rule="rejoined_voters"), "a running process never recovers"),
        (LivenessModel(peer_count=4), "a running process never recovers"),
    ],
    ids=repr,
)
def test_each_omitted_rule_has_a_counterexample(model, expected):
    assert search_states(model).violation == expected


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="violation='F1'"))
def test_two_of_four_nodes_that_are_declared_lost_may_rejoin_unseen_before_the_fence():
    """No rule can tell this from nodes that rejoined and were then destroyed. See `journal/rejoin.md`."""
    result = search_states(FenceModel(lost_nodes="23"))
    assert result.violation is None, result
