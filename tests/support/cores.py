"""Gives each running test its own cores, so that a neighbour's boot or audit is no unplanned fault.

The workers of one pytest run share a lock file. Byte N locks core N, and a waiting worker locks a byte after
QUEUE_OFFSET. The test with the lowest index in the collection goes first, so one that needs many cores cannot starve.
"""

import fcntl
import os
import time
from pathlib import Path

import pytest

QUEUE_OFFSET = 2**16
POLL_INTERVAL_S = 0.01
# At the start, all workers join the queue within this time.
FIRST_WAIT_S = 0.5
# The longest matching prefix applies. A `small` cluster uses up to four cores, `two-cells` seven and `lab` fifteen.
CORE_COUNTS = {
    "": 4,
    "tests/cluster/cells": 10,
    "tests/fuzz": 1,
    "tests/lab": 24,
    "tests/simulation": 1,
    "tests/unit": 1,
}

_POOL = pytest.StashKey["CorePool"]()
_INDEXES = pytest.StashKey[dict]()


class CorePool:
    def __init__(self, lock_path, cores):
        self._descriptor = os.open(lock_path, os.O_RDWR | os.O_CREAT)
        self._cores = sorted(cores)
        self._delay_s = FIRST_WAIT_S
        self.held_cores = []

    def acquire_cores(self, core_count, queue_index):
        """Wait until `core_count` cores, or all if there are fewer, belong to this process."""
        core_count = min(core_count, len(self._cores))
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX, 1, QUEUE_OFFSET + queue_index)
        time.sleep(self._delay_s)
        self._delay_s = 0
        while not (self._is_first(queue_index) and self._lock_cores(core_count)):
            time.sleep(POLL_INTERVAL_S)
        fcntl.lockf(self._descriptor, fcntl.LOCK_UN, 1, QUEUE_OFFSET + queue_index)

    def release_cores(self):
        fcntl.lockf(self._descriptor, fcntl.LOCK_UN, QUEUE_OFFSET)
        self.held_cores = []

    def _is_first(self, queue_index):
        if queue_index and not self._try_lock(fcntl.LOCK_SH, QUEUE_OFFSET, queue_index):
            return False
        if queue_index:
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN, queue_index, QUEUE_OFFSET)
        return True

    def _lock_cores(self, core_count):
        """Take all or none, because an earlier test can join the queue while this one waits."""
        for core in self._cores:
            if self._try_lock(fcntl.LOCK_EX, core, 1):
                self.held_cores.append(core)
                if len(self.held_cores) == core_count:
                    return True
        self.release_cores()
        return False

    def _try_lock(self, mode, offset, byte_count):
        try:
            fcntl.lockf(self._descriptor, mode | fcntl.LOCK_NB, byte_count, offset)
        except BlockingIOError:
            return False
        return True


def get_core_count(item):
    return CORE_COUNTS[max(filter(item.nodeid.startswith, CORE_COUNTS), key=len)]


def pytest_collection_finish(session):
    """A run without workers has one test at a time, which keeps all cores."""
    config = session.config
    if hasattr(config, "workerinput"):
        config.stash[_POOL] = CorePool(Path(config.option.basetemp).with_name("cores.lock"), os.sched_getaffinity(0))
        config.stash[_INDEXES] = {item: index for index, item in enumerate(session.items)}


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    """The wait for cores does not count toward the test's timeout."""
    pool = item.config.stash.get(_POOL, None)
    if pool and not pool.held_cores:
        pool.acquire_cores(get_core_count(item), item.config.stash[_INDEXES][item])
        os.sched_setaffinity(0, pool.held_cores)
    try:
        return (yield)
    finally:
        # A module's fixtures, and so its clusters, live until the worker leaves the module.
        if pool and not (nextitem and nextitem.path == item.path):
            pool.release_cores()
