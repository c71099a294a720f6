"""Fixtures that boot simulated clusters. A cluster ends with its fixture, or with a killed test process."""

import shutil
import tempfile
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from runctl.readout.trace import TRACE_DIRECTORY_VARIABLE
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.layout import ClusterLayout
from runctl.sim.profiles import build_profile
from tests.support.evidence import ClusterEvidence, get_cluster_evidence
from tests.support.scheduling import is_lab_test
from tests.support.settling import wait_until_settled

MEMORY_DIRECTORY = Path("/dev/shm")
# The largest cluster in memory stores 5 GB, and several run at once.
MIN_FREE_MEMORY_BYTES = 24e9
# These tests keep real syncs and O_DIRECT.
DISK_TEST_PATHS = ("tests/lab", "tests/cluster/storage")


def has_free_memory():
    with suppress(OSError):
        return min(shutil.disk_usage(MEMORY_DIRECTORY).free, psutil.virtual_memory().available) > MIN_FREE_MEMORY_BYTES
    return False


@contextmanager
def create_data_directory(node, disk_directory):
    """Yield a directory in memory if possible, because a stall of the machine's disk is an unplanned fault.

    The simulator injects disk faults and drops unsynced writes in the same way on every file system.
    """
    if node.nodeid.startswith(DISK_TEST_PATHS) or not has_free_memory():
        yield disk_directory
    else:
        with tempfile.TemporaryDirectory(prefix="runctl-test-", dir=MEMORY_DIRECTORY) as directory:
            yield Path(directory)


@contextmanager
def open_cluster_factory(node, tmp_path_factory):
    with ExitStack() as stack:

        def start_cluster(profile="small", overrides=None, *, wait_until_healthy=True, **options):
            """`profile` is a name, a Profile or a whole configuration. `options` go to SimulatedCluster.start."""
            config = profile if isinstance(profile, dict) else build_profile(profile, overrides)
            output_directory = tmp_path_factory.mktemp("cluster")
            layout = ClusterLayout(stack.enter_context(create_data_directory(node, output_directory)) / "cluster")
            layout.directory.mkdir()
            environment = {TRACE_DIRECTORY_VARIABLE: str(layout.logs_directory), **options.pop("environment", {})}
            # A failed wait inside `start` would delete the logs.
            cluster = SimulatedCluster.start(
                layout.directory, config, environment=environment, wait_until_healthy=False, **options
            )
            stack.push(cluster)
            get_cluster_evidence(node).append(ClusterEvidence(cluster, output_directory))
            if wait_until_healthy:
                cluster.wait_until_healthy()
                if not is_lab_test(node):
                    wait_until_settled(cluster)
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster(request, tmp_path_factory):
    with open_cluster_factory(request.node, tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(request, tmp_path_factory):
    """Each test waits until these clusters have settled. scheduling.py ends them after a failure."""
    get_cluster_evidence(request.node).clear()
    with open_cluster_factory(request.node, tmp_path_factory) as factory:
        yield factory
        # A fixture's final check is reported only after its cluster has ended.
        for evidence in get_cluster_evidence(request.node):
            evidence.save_files()


@pytest.fixture
def attach_cluster(request, tmp_path_factory):
    """For a cluster that a command has started. It ends with the test, after a failure has saved its logs."""

    def attach_to_directory(directory):
        cluster = SimulatedCluster.attach(directory)
        request.addfinalizer(cluster.stop)
        get_cluster_evidence(request.node).append(ClusterEvidence(cluster, tmp_path_factory.mktemp("cluster")))
        return cluster

    return attach_to_directory


@pytest.fixture
def cluster(start_cluster):
    """A new, healthy and settled `small` cluster."""
    return start_cluster()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup(item):
    """The wait follows the test's fixtures, which may restore faults or move slots."""
    yield
    if "start_module_cluster" in item.fixturenames:
        for evidence in filter(ClusterEvidence.is_running, get_cluster_evidence(item.getparent(pytest.Module))):
            wait_until_settled(evidence.cluster)
