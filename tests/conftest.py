import pytest
from hypothesis import HealthCheck, settings

pytest.register_assert_rewrite("tests.support")

pytest_plugins = ["tests.support.scheduling", "tests.support.clusters"]

# On a loaded machine, any example can exceed Hypothesis's time limits. The benchmarks measure speed.
settings.register_profile("no_time_limits", settings(), deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("no_time_limits")
