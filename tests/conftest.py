import os
import random

import pytest
from hypothesis import HealthCheck, settings

pytest.register_assert_rewrite("tests.support")

pytest_plugins = ["tests.support.scheduling", "tests.support.cores", "tests.support.evidence", "tests.support.clusters"]

# This fixes the order of sets of strings in the workers, and in every process that a test starts.
os.environ.setdefault("PYTHONHASHSEED", "0")

# On a loaded machine, any example can exceed Hypothesis's time limits. The benchmarks measure speed.
settings.register_profile("random", settings(), deadline=None, suppress_health_check=[HealthCheck.too_slow])
# A commit's result does not depend on chance. `--hypothesis-profile random` searches new examples.
settings.register_profile("repeatable", settings.get_profile("random"), derandomize=True)
settings.load_profile("repeatable")


@pytest.fixture(autouse=True)
def seed_global_generator():
    random.seed(0)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """Every failure of a simulation is an AssertionError, so the type alone would let a known bug hide a new one."""
    for marker in item.iter_markers("xfail"):
        if not marker.kwargs.get("strict") or not getattr(marker.kwargs.get("raises"), "match", None):
            pytest.fail("xfail needs strict=True and raises=pytest.RaisesExc(TYPE, match=SYMPTOM)")
