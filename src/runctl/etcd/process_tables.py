"""The keys of declared processes and of the rolling restart."""

from runctl.etcd.keys import LIVE_PREFIX, Table
from runctl.model.processes import ReplicaRecord, RestartRecord, RolloutRecord

# Keyed by replica name.
REPLICAS = Table(LIVE_PREFIX + "replicas/", ReplicaRecord)
# At least the epoch of every replica record that has been deleted.
REPLICA_EPOCH = Table(LIVE_PREFIX + "replica_epoch", int)
# Keyed by process name.
ROLLOUTS = Table(LIVE_PREFIX + "rollouts/", RolloutRecord)
RESTART = Table(LIVE_PREFIX + "restart", RestartRecord)
