"""Keeps the API from changing, or answering from, a store that is older than the cluster.

Whenever contact with etcd was lost, the store is compared with what the active controller has seen. Until it passes,
commands, restores and reads of runs and dumps are refused, and alerts take the direct path and are numbered later.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, TypeVar

import msgspec

from runctl.api_server.context import ApiContext
from runctl.etcd.archive_tables import ARCHIVE_REBUILD, UNLISTED_PREFIX
from runctl.etcd.command_history import HISTORY_HEAD, HISTORY_KEYS, CommandHistory, get_mirrored_position
from runctl.etcd.keys import ARCHIVE_LOSSES, RECOVERY, SPEC
from runctl.etcd.store import (
    LIST_TIMEOUT_S,
    STORE_PROBE_INTERVAL_S,
    Entry,
    StoreUnavailableError,
    Transaction,
    TransactionResult,
    build_prefix_range,
)
from runctl.model.control import ControlRecord
from runctl.protocol.membership import GetMarks
from runctl.runs.tables import CONTROL, REBUILD, REGISTRY_VERSION
from runctl.transport.errors import TransportError

ResultT = TypeVar("ResultT")

MAX_READ_ATTEMPT_COUNT = 3


class _SpecHeader(msgspec.Struct):
    """Decoding a whole spec would delay an alert."""

    generation: int = 0


class RecoveryState(NamedTuple):
    # The logs or the archive's catalogue are being rebuilt, so a range that cannot be read may still be intact.
    is_in_progress: bool
    # Each recovery changes it.
    registry_version: bytes | None
    # The losses that a recovery has recorded without a file. They change when a file returns, as the loss index does.
    unlisted_losses: Sequence[Entry] = ()


class StoreGuard:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._verified_discontinuity_count: int | None = None
        # Until the first comparison, and after one that has failed.
        self._may_be_older = True
        self._highest_mirrored_version = 0
        # The record of the latest comparison that passed, or a later one. An older store cannot raise its version.
        self._current_control: ControlRecord | None = None
        context.mirror.get_view(CONTROL).listeners.append(self._observe_control)
        self._highest_position = get_mirrored_position(context.mirror)
        context.mirror.get_view(HISTORY_HEAD).listeners.append(self._observe_command)

    def _observe_command(self, *_: object) -> None:
        self._highest_position = max(self._highest_position, get_mirrored_position(self._context.mirror))

    def _observe_control(self, _key: str, _old: ControlRecord | None, control: ControlRecord | None) -> None:
        if control:
            self._highest_mirrored_version = max(self._highest_mirrored_version, control.schedule_version)
        if control and self._current_control and control.schedule_version >= self._current_control.schedule_version:
            self._current_control = control

    def is_source_muted(self, source: str) -> bool:
        """The mirror alone is no evidence: it also follows a store that has gone back to before an unmute."""
        controls = (self._current_control, self._context.mirror.get_view(CONTROL).get())
        return all(control is not None and source in control.muted_sources for control in controls)

    def get_verified_count(self) -> int | None:
        """Return the store's count of discontinuities if it has been verified since the last one, or else None."""
        count = self._context.store.count_discontinuities()
        return count if count == self._verified_discontinuity_count else None

    def may_be_current(self, control: ControlRecord) -> bool:
        """Judge a record by what this server has seen, for an answer that cannot wait for a controller."""
        return not self._may_be_older and control.schedule_version >= self._highest_mirrored_version

    async def run(self) -> None:
        """Verify in advance, so that a later command needs no controller."""
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await self.verify_store()
            await asyncio.sleep(STORE_PROBE_INTERVAL_S)

    async def verify_store(self) -> None:
        """Raise StoreUnavailableError unless the store is current. Call it between reading and committing."""
        context = self._context
        discontinuity_count = context.store.count_discontinuities()
        if discontinuity_count == self._verified_discontinuity_count:
            return
        try:
            marks = (await context.controller.call(GetMarks(self._highest_position))).marks
        except TransportError as error:
            raise StoreUnavailableError(f"no controller has confirmed that it is current: {error}") from error
        keys = [CONTROL.prefix, SPEC.prefix, *HISTORY_KEYS]
        control_entry, spec_entry, *history_entries = (await context.store.get_keys(keys)).entries
        control = CONTROL.decode(control_entry.value) if control_entry.value else ControlRecord()
        self._may_be_older = (
            control.last_run_number < marks.run_number
            or control.last_dump_number < marks.dump_number
            or control.schedule_version < marks.schedule_version
            or msgspec.json.decode(spec_entry.value or b"{}", type=_SpecHeader).generation < marks.spec_generation
            or CommandHistory.from_entries(*history_entries).position < marks.history_position
        )
        if self._may_be_older:
            raise StoreUnavailableError("it is older than the cluster, and is being recovered")
        self._verified_discontinuity_count = discontinuity_count
        self._highest_mirrored_version = min(self._highest_mirrored_version, control.schedule_version)
        self._current_control = control

    async def read_verified(self, read: Callable[[], Awaitable[ResultT]]) -> ResultT:
        """Return what `read` has got from a current store. A read that waits for etcd can be answered by a new one."""
        for _ in range(MAX_READ_ATTEMPT_COUNT):
            discontinuity_count = self._context.store.count_discontinuities()
            await self.verify_store()
            result = await read()
            if discontinuity_count == self._context.store.count_discontinuities():
                return result
        raise StoreUnavailableError(f"contact was lost during each of {MAX_READ_ATTEMPT_COUNT} attempts to read it")

    async def read_recovery_state(self) -> RecoveryState:
        keys = [table.prefix for table in (REGISTRY_VERSION, RECOVERY, REBUILD, ARCHIVE_REBUILD)]
        version, *markers = (await self.read_verified(lambda: self._context.store.get_keys(keys))).entries
        key_range = build_prefix_range(ARCHIVE_LOSSES.build_key(UNLISTED_PREFIX))
        unlisted_losses, _ = await self._context.store.get_range(*key_range, timeout_s=LIST_TIMEOUT_S)
        return RecoveryState(any(entry.value is not None for entry in markers), version.value, unlisted_losses)

    async def commit_verified(self, transaction: Transaction) -> TransactionResult:
        await self.verify_store()
        return await self._context.mirror.commit(transaction)
