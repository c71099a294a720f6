"""The keys of declared processes and of the rolling restart."""

from runctl.etcd.keys import LIVE_PREFIX, Table
from runctl.model.processes import ReplicaRecord, RestartRecord

# Keyed by replica name.
REPLICAS = Table(LIVE_PREFIX + "replicas/", ReplicaRecord)
RESTART = Table(LIVE_PREFIX + "restart", RestartRecord)
