"""The `two-cells` profile, in which each module is one cell."""

from dataclasses import replace

from runctl.sim.profiles import build_profile, get_profile


def build_two_cell_config(overrides=None, **profile_fields):
    profile = replace(get_profile("two-cells"), **profile_fields)
    return build_profile(profile, {"dump.duration_s": 6, **(overrides or {})})


def list_cell_slots(cluster, cell):
    return [slot for slot, slot_cell in cluster.spec.cells_by_slot.items() if slot_cell == cell]
