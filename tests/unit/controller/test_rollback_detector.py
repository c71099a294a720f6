from itertools import permutations

import pytest

from runctl.controller.store.rollback_detector import ObservedState, RollbackDetector
from runctl.model.control import ControlRecord, Exclusion, RunRecord, RunSettings, RunState
from runctl.model.run_memory import RunMemory


def build_memory(exclusion_count):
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
    return RunMemory().add_control(ControlRecord(schedule_version=exclusion_count, runs={1: run}))


@pytest.mark.parametrize("exclusion_counts", list(permutations([1, 2, 3])))
def test_stale_memory_does_not_remove_an_exclusion(exclusion_counts):
    own_memory, *reported_memories = map(build_memory, exclusion_counts)
    detector = RollbackDetector(None, ObservedState(control=own_memory.control, runs=own_memory.runs))
    detector.add_run_memories(reported_memories)
    assert detector.state.runs == build_memory(3).runs
