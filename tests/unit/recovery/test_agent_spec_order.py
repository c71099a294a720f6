"""The spec that a run controller keeps when it has met two."""

from types import SimpleNamespace

import pytest

from runctl.model.spec import ClusterSpec
from runctl.recovery.run.agent_specs import AgentSpecs


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("applied_time", "expected"),
    [(300.0, ("higher", 5)), (200.0, ("higher", 5)), (100.0, ("lower", 6)), (0.0, ("lower", 6))],
)
def test_content_that_was_applied_last_gets_the_highest_generation(applied_time, expected, is_reversed):
    lower = ClusterSpec(name="lower", generation=2, applied_time=200.0)
    higher = ClusterSpec(name="higher", generation=5, applied_time=applied_time)
    own_spec, added_spec = (higher, lower) if is_reversed else (lower, higher)
    specs = AgentSpecs(SimpleNamespace(cluster_spec=own_spec), lambda _: None)
    for _ in range(2):
        specs.add_spec(added_spec)
        newest = specs.get_newest_spec()
        assert (newest.name, newest.generation) == expected
