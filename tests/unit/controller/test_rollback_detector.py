from itertools import permutations

import pytest
from msgspec.structs import replace

from runctl.controller.cell.recovery import build_history_schedule
from runctl.controller.rollback_detector import ObservedState
from runctl.controller.run.witness import RunWitness
from runctl.model.control import ControlRecord, Exclusion, RunRecord, RunSettings, RunState
from runctl.model.identifiers import Address, Stream
from runctl.model.run_state_cache import RunStateCache
from runctl.model.schedule import compute_requested_ranges
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.runs.coverage import build_slot_groups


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
    detector = RunWitness(None, ObservedState(control=own_cache.control, runs=own_cache.runs))
    detector.add_run_state_caches(reported_caches)
    assert detector.state.runs == build_cache(3).runs


def test_history_requests_nothing_from_a_slot_that_was_excluded_or_added_later():
    slots = tuple(SlotSpec(slot=slot, module="m1", frontend=Address("frontend", 1)) for slot in range(3))
    run = replace(build_cache(1).runs[1], stop_tick=100, slot_groups=build_slot_groups(slots[:2]))
    schedule = build_history_schedule([run], [], ClusterSpec(name="test", slots=slots))
    assert [compute_requested_ranges(schedule, slot, Stream.REDUCED) for slot in slots] == [[], [(0, 100)], []]
