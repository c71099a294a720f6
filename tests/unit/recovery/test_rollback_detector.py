import asyncio
from itertools import permutations

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import LIVE_PREFIX
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import Transaction, build_prefix_range
from runctl.model.control import ControlRecord, Exclusion, RunRecord, RunSettings, RunState
from runctl.model.identifiers import Address, Stream
from runctl.model.run_state_cache import RunStateCache
from runctl.model.schedule import compute_requested_ranges
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.protocol.membership import HighWaterMarks
from runctl.recovery.cell.restoration import build_history_schedule
from runctl.recovery.rollback_detector import ObservedState
from runctl.recovery.run.detector import RunRollbackDetector
from runctl.runs.coverage import build_slot_groups
from runctl.runs.tables import CONTROL
from tests.support.memory_store import MemoryStore
from tests.support.storage_node import run_in_loop


def build_cache(exclusion_count):
    run = RunRecord(
        number=1,
        partition="main",
        state=RunState.RUNNING,
        settings=RunSettings(),
        start_tick=0,
        slot_groups=(),
        exclusions=tuple(Exclusion(slots=frozenset([slot]), start_tick=slot) for slot in range(exclusion_count)),
        pretrigger_ticks=0,
        config_generation=1,
        software_version="test",
    )
    return RunStateCache().add_control(ControlRecord(schedule_version=exclusion_count, runs={1: run}))


@pytest.mark.parametrize("exclusion_counts", list(permutations([1, 2, 3])))
def test_stale_cache_does_not_remove_an_exclusion(exclusion_counts):
    own_cache, *reported_caches = map(build_cache, exclusion_counts)
    detector = RunRollbackDetector(None, ObservedState(control=own_cache.control, runs=own_cache.runs))
    detector.add_run_state_caches(reported_caches)
    assert detector.state.runs == build_cache(3).runs


def test_history_requests_nothing_from_a_slot_that_was_excluded_or_added_later():
    slots = tuple(SlotSpec(slot=slot, module="m1", frontend=Address("frontend", 1)) for slot in range(3))
    run = replace(build_cache(1).runs[1], stop_tick=100, slot_groups=build_slot_groups(slots[:2]))
    schedule = build_history_schedule([run], [], ClusterSpec(name="test", slots=slots))
    assert [compute_requested_ranges(schedule, slot, Stream.REDUCED) for slot in slots] == [[], [(0, 100)], []]


@pytest.mark.xfail(
    reason="a registration has only counters, and nothing identifies their installation",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^no recovery begins"),
)
@run_in_loop
async def test_server_of_an_earlier_installation_with_lower_counters_starts_a_recovery():
    store, old_cache = MemoryStore(), build_cache(1)
    control = ControlRecord(schedule_version=50, last_run_number=5, last_tick=10**9)
    store.apply_transaction(Transaction({}, {CONTROL.prefix: CONTROL.encode(control)}))
    mirror = Mirror(store, build_prefix_range(LIVE_PREFIX))
    task = asyncio.create_task(mirror.run())
    await mirror.catch_up(store.revision)
    task.cancel()
    detector = RunRollbackDetector(mirror, ObservedState())
    detector.add_marks([HighWaterMarks(schedule_version=old_cache.control.schedule_version, run_number=1)])
    detector.add_run_state_caches([old_cache])
    assert mirror.get_view(CONTROL).get() == control
    assert detector.describe_regression(), "no recovery begins"
