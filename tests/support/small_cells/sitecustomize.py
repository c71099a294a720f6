"""Gives `small` two cells, in every process that has this directory on its PYTHONPATH."""

import os

from runctl.model import cells

cells.MAX_CELL_SLOT_COUNT = int(os.environ["RUNCTL_TEST_CELL_SLOT_COUNT"])
