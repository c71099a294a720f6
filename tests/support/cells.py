"""Clusters with several cells."""

import os
from dataclasses import replace
from pathlib import Path

from runctl.sim.profiles import build_profile, get_profile

SMALL_CELLS_DIRECTORY = Path(__file__).parent / "small_cells"


def build_two_cell_config(overrides=None, **profile_fields):
    """Return `small` with a power row per rack. After `limit_cell_size` with 12 slots, each module is a cell."""
    profile = replace(get_profile("small"), racks_per_row=1, slot_capacity=4, **profile_fields)
    return build_profile(profile, {"dump.duration_s": 6, "processes": [], **(overrides or {})})


def list_cell_slots(cluster, cell):
    return [slot for slot, slot_cell in cluster.spec.cells_by_slot.items() if slot_cell == cell]


def limit_cell_size(monkeypatch, slot_count):
    """Lower MAX_CELL_SLOT_COUNT in this process, and in every cluster that it starts from now on."""
    monkeypatch.setattr("runctl.model.cells.MAX_CELL_SLOT_COUNT", slot_count)
    monkeypatch.setenv("PYTHONPATH", str(SMALL_CELLS_DIRECTORY), prepend=os.pathsep)
    monkeypatch.setenv("RUNCTL_TEST_CELL_SLOT_COUNT", str(slot_count))
