"""Fixtures that boot simulated clusters. A cluster ends with its fixture, or with a killed test process."""

from contextlib import ExitStack, contextmanager

import pytest

from runctl.readout.trace import TRACE_DIRECTORY_VARIABLE
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.layout import ClusterLayout
from runctl.sim.profiles import build_profile

running_clusters = []


@contextmanager
def open_cluster_factory(tmp_path_factory):
    with ExitStack() as stack:

        def start_cluster(profile="small", overrides=None, **options):
            """`profile` is a name, a Profile or a whole configuration. `options` go to SimulatedCluster.start."""
            config = profile if isinstance(profile, dict) else build_profile(profile, overrides)
            layout = ClusterLayout(tmp_path_factory.mktemp("cluster"))
            environment = {TRACE_DIRECTORY_VARIABLE: str(layout.logs_directory), **options.pop("environment", {})}
            cluster = SimulatedCluster.start(layout.directory, config, environment=environment, **options)
            stack.push(cluster)
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    with open_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    with open_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster):
    """A new, healthy `small` cluster."""
    return start_cluster()
