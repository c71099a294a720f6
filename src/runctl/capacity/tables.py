"""The etcd tables of measured capacity."""

from runctl.etcd.keys import HISTORY_PREFIX, Table
from runctl.model.capacity import DrillReport, RateSample

# The latest samples of each node, oldest first, keyed by its name.
RATES = Table(HISTORY_PREFIX + "rates/", list[RateSample])
# Keyed by dump number.
DRILLS = Table(HISTORY_PREFIX + "drills/", DrillReport)
