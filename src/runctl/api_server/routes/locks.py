"""Acquiring, taking over and releasing control locks."""

import time

from fastapi import APIRouter
from msgspec.structs import asdict

from runctl.api.errors import BadInputError, CommandRefusedError
from runctl.api.schemas.locks import AcquireLockRequest, ControlLock, ReleaseLockRequest
from runctl.api.targets import resolve_partition
from runctl.api_server.auth import Operator, Viewer
from runctl.api_server.commands import Decision, commit_command
from runctl.api_server.context import Context
from runctl.api_server.locks import build_lock_refusal
from runctl.api_server.store_guard import StoreGuard
from runctl.etcd.shift_tables import LOCKS, LockRecord

router = APIRouter()


def _build_lock(partition_name: str, record: LockRecord | None) -> ControlLock:
    return ControlLock(partition=partition_name, **(asdict(record) if record else {}))


@router.get("/locks")
async def list_locks(context: Context, _: Viewer) -> list[ControlLock]:
    """List each partition's control lock."""
    names = [partition.name for partition in context.spec.partitions]
    keys = [LOCKS.build_key(name) for name in names]
    entries, _revision = await context.get_service(StoreGuard).read_verified(lambda: context.store.get_keys(keys))
    records = (LOCKS.decode(entry.value) if entry.value else None for entry in entries)
    return list(map(_build_lock, names, records))


@router.post("/locks/acquire")
async def acquire_lock(context: Context, principal: Operator, request: AcquireLockRequest) -> ControlLock:
    """Acquire a partition's control lock, or take it over."""
    if request.force and not request.reason.strip():
        raise BadInputError("a takeover (--force) requires a reason (--reason), which the event log records")

    async def decide_acquisition() -> Decision[ControlLock]:
        name = resolve_partition(context.spec, request.partition).name
        key = LOCKS.build_key(name)
        previous, revision = await context.read_record(LOCKS, name)
        if previous and previous.holder == principal.name:
            return Decision(_build_lock(name, previous), compares={key: revision})
        # Without `expected_holder`, a takeover could displace someone who has only just taken the lock.
        if previous and (not request.force or request.expected_holder is None):
            raise build_lock_refusal(name, previous)
        if previous and request.expected_holder != previous.holder:
            raise CommandRefusedError(
                f"{previous.holder} holds the control lock of partition {name}, not {request.expected_holder}"
            )
        record = LockRecord(principal.name, time.time(), request.reason)
        message = f"took the control lock of partition {name}"
        message += f" over from {previous.holder}" if previous else ""
        message += f": {request.reason}" if request.reason else ""
        return Decision(_build_lock(name, record), message, {key: revision}, {key: LOCKS.encode(record)})

    return await commit_command(context, principal, "lock_acquired", request, ControlLock, decide_acquisition)


@router.post("/locks/release")
async def release_lock(context: Context, principal: Operator, request: ReleaseLockRequest) -> ControlLock:
    """Release the caller's control lock."""

    async def decide_release() -> Decision[ControlLock]:
        name = resolve_partition(context.spec, request.partition).name
        key = LOCKS.build_key(name)
        record, revision = await context.read_record(LOCKS, name)
        if record and record.holder != principal.name:
            raise build_lock_refusal(name, record)
        message = f"released the control lock of partition {name}" if record else None
        return Decision(_build_lock(name, None), message, {key: revision}, deletes=[key])

    return await commit_command(context, principal, "lock_released", request, ControlLock, decide_release)
