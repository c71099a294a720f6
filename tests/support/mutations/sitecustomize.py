"""Puts the defect that RUNCTL_TEST_MUTATION names into every process that has this directory on its PYTHONPATH."""

import os


def remove_epoch_check():
    """Storage records fences, but admits appends of any epoch."""
    from runctl.storage.admission import Batch

    Batch._get_epoch = lambda batch, slot: 0


def remove_fences():
    """Storage answers a fence without recording it, and admits appends of any epoch."""
    from runctl.protocol.storage import AppendResult
    from runctl.storage.admission import Batch

    remove_epoch_check()
    Batch.admit_fences = lambda batch, entries: AppendResult.SYNCED


if mutation_name := os.environ.get("RUNCTL_TEST_MUTATION"):
    globals()[mutation_name]()
