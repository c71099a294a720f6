"""Clusters with several cells. In the `two-cells` profile, each module is one."""

import os
from dataclasses import replace
from pathlib import Path

from runctl.sim.profiles import build_profile, get_profile

SMALL_CELLS_DIRECTORY = Path(__file__).parent / "small_cells"


def build_two_cell_config(overrides=None, **profile_fields):
    profile = replace(get_profile("two-cells"), **profile_fields)
    return build_profile(profile, {"dump.duration_s": 6, **(overrides or {})})


def list_cell_slots(cluster, cell):
    return [slot for slot, slot_cell in cluster.spec.cells_by_slot.items() if slot_cell == cell]


def limit_cell_size(monkeypatch, slot_count):
    """Lower MAX_CELL_SLOT_COUNT in this process, and in every cluster that it starts from now on."""
    monkeypatch.setattr("runctl.model.cells.MAX_CELL_SLOT_COUNT", slot_count)
    monkeypatch.setenv("PYTHONPATH", str(SMALL_CELLS_DIRECTORY), prepend=os.pathsep)
    monkeypatch.setenv("RUNCTL_TEST_CELL_SLOT_COUNT", str(slot_count))
