"""Orders and distributes the tests, so that workers finish together and a test always has the same predecessors."""

import os
import shutil
import tempfile
from pathlib import Path

import psutil
import pytest

LAB_DIRECTORY = Path(__file__).parents[1] / "lab"
LAB_CORE_COUNT = 16
LAB_MEMORY_GB = 24
LAB_DISK_GB = 45
# Long tests go first, and short ones fill the time until those end. The longest matching prefix applies.
PATH_ORDER = (
    "tests/lab",
    "tests/cluster/cells",
    "tests/cluster/test_chaos.py",
    "tests/promise_check",
    "tests/cluster/archive/test_soak.py",
    "tests/cluster/test_control_plane_outage.py",
    "tests/cluster",
    "tests/simulation/test_seeds.py",
    "tests/simulation/test_mutations.py",
    "tests/simulation/test_overload.py",
    "tests/cluster/test_fault_matrix.py",
    "tests/simulation",
    "",
)
# A module's tests that share one of these run on one worker, so it boots once, unless they name their groups.
SHARED_FIXTURES = {"start_module_cluster", "open_any_store"}

_HAS_FAILED = pytest.StashKey[bool]()
_MISSING_LAB_RESOURCES = pytest.StashKey[str]()


def get_order_index(item):
    return PATH_ORDER.index(max(filter(item.nodeid.startswith, PATH_ORDER), key=len))


def is_lab_test(item):
    return item.path.is_relative_to(LAB_DIRECTORY)


def describe_missing_lab_resources():
    resources = [
        (len(os.sched_getaffinity(0)), LAB_CORE_COUNT, "cores"),
        (psutil.virtual_memory().total / 1e9, LAB_MEMORY_GB, "GB of memory"),
        (shutil.disk_usage(tempfile.gettempdir()).free / 1e9, LAB_DISK_GB, "GB of free disk space"),
    ]
    return " and ".join(
        f"{required} {unit} (this machine has {actual:.0f})"
        for actual, required, unit in resources
        if actual < required
    )


def get_group_name(item):
    marker = item and item.get_closest_marker("xdist_group")
    return marker.args[0] if marker else None


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if SHARED_FIXTURES.intersection(item.fixturenames) and not get_group_name(item):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=lambda item: (get_order_index(item), not get_group_name(item)))
    # A worker is not pinned to its test's cores yet.
    has_lab_cores = len(os.sched_getaffinity(0)) >= LAB_CORE_COUNT
    if missing := describe_missing_lab_resources():
        for item in filter(is_lab_test, items):
            if has_lab_cores and os.environ.get("CI"):
                item.stash[_MISSING_LAB_RESOURCES] = missing
            else:
                item.add_marker(pytest.mark.skip(reason=f"the lab profile needs {missing}"))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    if missing := item.stash.get(_MISSING_LAB_RESOURCES, None):
        pytest.fail(f"CI is set and this machine has the cores for the lab profile, which also needs {missing}")


def pytest_runtest_makereport(item, call):
    """An expected failure counts too, because it also ends a test before its cleanup."""
    if call.excinfo and not call.excinfo.errisinstance(pytest.skip.Exception):
        item.stash[_HAS_FAILED] = True


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item, nextitem):
    """End a group's module fixtures after its last test and after a failure, so that the next test gets new ones."""
    is_reusable = False
    try:
        yield
        is_reusable = _HAS_FAILED not in item.stash and get_group_name(nextitem) == get_group_name(item)
    finally:
        if get_group_name(item) and not is_reusable:
            # pytest has no public way to end a scope early. This keeps only the session's fixtures.
            item.session._setupstate.teardown_exact(item.session)
