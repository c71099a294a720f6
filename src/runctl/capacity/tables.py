"""The etcd tables of measured capacity."""

from runctl.etcd.keys import HISTORY_PREFIX, Table
from runctl.model.capacity import DrillReport, RateSample

# The latest samples of each node, oldest first, keyed by its name.
RATES = Table(HISTORY_PREFIX + "rates/", list[RateSample])
# Keyed by dump number and cell. A key without a cell is from version 0.2.0, and covers the whole cluster.
DRILLS = Table(HISTORY_PREFIX + "drills/", DrillReport)
