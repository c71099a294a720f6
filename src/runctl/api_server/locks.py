"""The control lock of a partition: while one operator holds it, other operators' commands are refused.

A free lock refuses nobody. Alerts and the controller never consult it.
"""

import shlex
from collections.abc import Iterable
from datetime import UTC, datetime

from runctl.api.errors import CommandRefusedError, UnavailableError
from runctl.api.schemas.tokens import Principal
from runctl.api_server.context import ApiContext
from runctl.api_server.error_translation import describe_store_outage
from runctl.etcd.shift_tables import LOCKS, LockRecord
from runctl.etcd.store import StoreUnavailableError


async def check_control_lock(
    context: ApiContext, principal: Principal, partition_names: Iterable[str]
) -> dict[str, int]:
    """Raise CommandRefusedError if another operator holds a lock. Return compares that keep the answer true."""
    keys = [LOCKS.build_key(name) for name in partition_names]
    try:
        entries = (await context.store.get_keys(keys)).entries if keys else []
    except StoreUnavailableError as error:
        raise UnavailableError(describe_store_outage(error)) from error
    for entry in entries:
        if entry.value and (lock := LOCKS.decode(entry.value)).holder != principal.name:
            raise build_lock_refusal(LOCKS.split_key(entry.key)[0], lock)
    return {entry.key: entry.revision for entry in entries}


async def check_all_control_locks(context: ApiContext, principal: Principal) -> dict[str, int]:
    """For a command that may affect any partition."""
    return await check_control_lock(context, principal, [partition.name for partition in context.spec.partitions])


def build_lock_refusal(partition_name: str, lock: LockRecord) -> CommandRefusedError:
    return CommandRefusedError(
        f"{lock.holder} has held the control lock of partition {partition_name} since "
        f"{datetime.fromtimestamp(lock.acquired_time, UTC):%Y-%m-%dT%H:%M:%SZ}; ask them to release it, or take it "
        f"over with `runctl lock take --partition {partition_name} --force --from {shlex.quote(lock.holder)} "
        "--reason TEXT`"
    )
