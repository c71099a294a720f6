"""The rule on ring headroom for tests, and its only exemptions. journal/ring-headroom.md lists the exempt tests."""

from enum import Enum, auto

from runctl.sim.properties.headroom import check_ring_headroom, compute_min_headroom


class HeadroomExemption(Enum):
    # The test shows that the writers' queues absorb a delay.
    TESTS_QUEUE = auto()


def assert_ring_headroom(saves, exemption=None):
    violations = check_ring_headroom(compute_min_headroom(saves))
    assert exemption or not violations, f"P1: {violations[0]}"
