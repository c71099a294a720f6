"""Puts the defect that RUNCTL_TEST_MUTATION names into every process that has this directory on its PYTHONPATH."""

import os


def remove_epoch_check():
    """Storage applies the ticks of a fence, but admits appends of any epoch."""
    from msgspec.structs import replace

    from runctl.storage.fences import FenceTable

    add_fence = FenceTable.add_fence
    FenceTable.add_fence = lambda table, entry: add_fence(table, replace(entry, retired_epochs=[]))


def remove_fences():
    """Storage answers a fence without applying it."""
    from runctl.storage.fences import FenceTable

    FenceTable.add_fence = lambda table, entry: None


if mutation_name := os.environ.get("RUNCTL_TEST_MUTATION"):
    globals()[mutation_name]()
