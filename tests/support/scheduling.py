"""Orders the tests and distributes them, so that parallel workers finish together.

Tests in tests/lab need a large machine, run last, and have that machine to themselves.
"""

import fcntl
import os
import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

LAB_DIRECTORY = Path(__file__).parents[1] / "lab"
LAB_CORE_COUNT = 16
LAB_MEMORY_GB = 24
LAB_DISK_GB = 45
FAULT_MATRIX_PATH = "tests/cluster/test_fault_matrix.py"
# Long tests go first, and short ones fill the time until those end. The longest matching prefix applies.
PATH_ORDER = (
    "tests/cluster/cells",
    "tests/cluster/test_chaos.py",
    "tests/promise_check",
    "tests/cluster/archive/test_soak.py",
    "tests/cluster/test_control_plane_outage.py",
    "tests/cluster",
    "tests/simulation/test_seeds.py",
    "tests/simulation/test_mutations.py",
    "tests/simulation/test_overload.py",
    FAULT_MATRIX_PATH,
    "tests/simulation",
    "",
    "tests/lab",
)
# A module's tests that share one of these run on one worker, so it boots once. The fault matrix has one per worker.
SHARED_FIXTURES = {"start_module_cluster", "module_hardware", "open_any_store"}

_held_locks = ExitStack()
_HOLDS_LOCK = pytest.StashKey[bool]()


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
    items.sort(key=get_order_index)
    for item in items:
        if SHARED_FIXTURES.intersection(item.fixturenames) and not item.nodeid.startswith(FAULT_MATRIX_PATH):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    if missing := describe_missing_lab_resources():
        for item in filter(is_lab_test, items):
            item.add_marker(pytest.mark.skip(reason=f"the lab profile needs {missing}"))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    """Hold a readers-writer lock while a module's fixtures live. Waiting for it does not count toward the timeout."""
    if not item.config.stash.get(_HOLDS_LOCK, False):
        # The locks are on two files of this checkout. The first keeps new readers from starving a writer.
        with Path(__file__).with_name("clusters.py").open() as queue_lock:
            fcntl.flock(queue_lock, fcntl.LOCK_EX)
            machine_lock = _held_locks.enter_context(Path(__file__).open())  # noqa: SIM115
            fcntl.flock(machine_lock, fcntl.LOCK_EX if is_lab_test(item) else fcntl.LOCK_SH)
            _held_locks.callback(fcntl.flock, machine_lock, fcntl.LOCK_UN)
    try:
        return (yield)
    finally:
        item.config.stash[_HOLDS_LOCK] = nextitem is not None and nextitem.path == item.path
        if not item.config.stash[_HOLDS_LOCK]:
            _held_locks.close()
