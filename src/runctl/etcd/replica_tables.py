"""The keys that replicas of declared processes write through the API, by process name and replica index."""

from runctl.etcd.keys import LIVE_PREFIX, Table, ValueT
from runctl.model.followers import Checkpoint
from runctl.model.replica_alarms import ReplicaAlarm

CHECKPOINTS = Table(LIVE_PREFIX + "checkpoints/", Checkpoint)
# By process name: a recovery has found it declared. If it has no checkpoint, it may have lost one.
RECOVERED_PROCESSES = Table(LIVE_PREFIX + "recovered_processes/", bool)
REPLICA_ALARMS = Table(LIVE_PREFIX + "replica_alarms/", ReplicaAlarm)


def parse_replica_key(table: Table[ValueT], key: str) -> tuple[str, int]:
    process_name, index = table.split_key(key)
    return process_name, int(index)
