"""Orders the tests and distributes them, so that parallel workers finish together."""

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
SHARED_FIXTURES = {"start_module_cluster", "module_hardware", "open_any_store"}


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


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if SHARED_FIXTURES.intersection(item.fixturenames) and not item.get_closest_marker("xdist_group"):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=lambda item: (get_order_index(item), not item.get_closest_marker("xdist_group")))
    if missing := describe_missing_lab_resources():
        for item in filter(is_lab_test, items):
            item.add_marker(pytest.mark.skip(reason=f"the lab profile needs {missing}"))
