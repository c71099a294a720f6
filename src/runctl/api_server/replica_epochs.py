"""Checks the epoch in a replica's token against etcd."""

from runctl.api.errors import UnauthenticatedError
from runctl.api_server.context import ApiContext
from runctl.etcd.process_tables import REPLICA_EPOCH, REPLICAS
from runctl.etcd.store import DEFAULT_TIMEOUT_S, StoreUnavailableError
from runctl.model.processes import ReplicaRecord


def build_stale_epoch_error(replica: str, epoch: int) -> UnauthenticatedError:
    return UnauthenticatedError(f"epoch={epoch} of process {replica} is stale: the replica was replaced or removed")


async def read_replica(
    context: ApiContext, name: str, epoch: int, timeout_s: float = DEFAULT_TIMEOUT_S
) -> tuple[ReplicaRecord | None, int]:
    """Return the record of replica `name`, or None if it was removed, and its revision.

    A token is signed only for a stored epoch. So a store that has never had `epoch` is older than the cluster, and
    counts as unavailable.
    """
    replica, revision = await context.read_record(REPLICAS, name, timeout_s=timeout_s)
    if replica.epoch >= epoch if replica else await _was_removed(context, epoch, timeout_s):
        return replica, revision
    raise StoreUnavailableError(f"it is older than epoch={epoch} of process {name}, and must be recovered")


async def _was_removed(context: ApiContext, epoch: int, timeout_s: float) -> bool:
    highest_epoch, _ = await context.read_record(REPLICA_EPOCH, timeout_s=timeout_s)
    return (highest_epoch or 0) >= epoch


async def read_current_replica(context: ApiContext, name: str, epoch: int) -> tuple[ReplicaRecord, int]:
    """Like `read_replica`, but raise UnauthenticatedError unless the record has `epoch`."""
    replica, revision = await read_replica(context, name, epoch)
    if replica is None or replica.epoch > epoch:
        raise build_stale_epoch_error(name, epoch)
    return replica, revision
