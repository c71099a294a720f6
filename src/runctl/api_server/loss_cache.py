"""An API server's copy of the loss index.

The index accounts for every past run, so it only grows. Each read is linearizable, but transfers and decodes only the
entries that have changed since the previous one.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Sequence

from runctl.api_server.context import ApiContext
from runctl.etcd.keys import LOSSES, parse_log_key
from runctl.etcd.store import LIST_TIMEOUT_S, Entry, StoreUnavailableError, build_prefix_range
from runctl.model.control import CaptureRecord
from runctl.model.gaps import LogGap
from runctl.model.ticks import MAX_TICK

REFRESH_INTERVAL_S = 60.0


class LossCache:
    """Call `run` in a task."""

    def __init__(self, context: ApiContext) -> None:
        self._store = context.store
        self._losses: dict[str, LogGap] = {}
        # `_losses` has every entry of this revision, and may have later ones and deleted ones.
        self._revision = 0
        self._discontinuity_count: int | None = None
        self._lock = asyncio.Lock()
        # Each is called with the old and the new values of changed entries.
        self.listeners: list[Callable[[list[LogGap]], None]] = []

    async def run(self) -> None:
        """Load the index in advance, so that a run command does not wait for all of it."""
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await self.refresh_losses()
            await asyncio.sleep(REFRESH_INTERVAL_S)

    def list_losses(self, records: Sequence[CaptureRecord]) -> list[LogGap]:
        """Return, in key order, the cached losses between the first start and the last stop of `records`."""
        start_tick = min((record.start_tick for record in records), default=MAX_TICK)
        stop_tick = max((record.capture_end_tick for record in records), default=MAX_TICK)
        items = self._losses.items()
        keys = [key for key, (_, _, gap) in items if start_tick < gap.end_tick and gap.start_tick < stop_tick]
        return [self._losses[key] for key in sorted(keys)]

    async def refresh_losses(self) -> None:
        async with self._lock:
            # After a loss of contact, the store may be an older one that uses the same revisions again.
            if not (self._is_continuous() and await self._read_changes() and self._is_continuous()):
                discontinuity_count, self._discontinuity_count = self._store.count_discontinuities(), None
                self._revision = await self._list_prefixes([LOSSES.prefix])
                self._discontinuity_count = discontinuity_count

    def _is_continuous(self) -> bool:
        return self._store.count_discontinuities() == self._discontinuity_count

    async def _read_changes(self) -> bool:
        """Return whether the copy is now equal to the index."""
        for may_list_logs in (True, False):
            changes = await self._store.get_changes(build_prefix_range(LOSSES.prefix), self._revision, LIST_TIMEOUT_S)
            if changes.entries is None or changes.revision < self._revision:
                return False
            losses = _decode_losses(changes.entries)
            self._update_losses(losses, ())
            self._revision = changes.revision
            if len(self._losses) == changes.key_count:
                return True
            if may_list_logs:
                # An entry is normally deleted only when it is merged into another one of its log.
                await self._list_prefixes({LOSSES.build_key(slot, stream, "") for slot, stream, _ in losses.values()})
        return False

    async def _list_prefixes(self, prefixes: Iterable[str]) -> int:
        """Replace the entries that start with one of `prefixes`, and return the revision of the listing."""
        prefixes = tuple(prefixes)
        entries, revision = await self._store.get_ranges(list(map(build_prefix_range, prefixes)), LIST_TIMEOUT_S)
        losses = await asyncio.to_thread(_decode_losses, entries)
        self._update_losses(losses, [key for key in self._losses if key.startswith(prefixes) and key not in losses])
        return revision

    def _update_losses(self, losses: dict[str, LogGap], deleted_keys: Iterable[str]) -> None:
        new_losses = {key: loss for key, loss in losses.items() if self._losses.get(key) != loss}
        old_losses = [self._losses.pop(key) for key in (*deleted_keys, *new_losses) if key in self._losses]
        self._losses |= new_losses
        for listener in self.listeners:
            listener([*old_losses, *new_losses.values()])


def _decode_losses(entries: Iterable[Entry]) -> dict[str, LogGap]:
    """An API server can start before a controller has migrated the store."""
    try:
        return {key: LogGap(*parse_log_key(LOSSES, key), LOSSES.decode(value)) for key, value, _ in entries if value}
    except ValueError as error:
        raise StoreUnavailableError(f"its loss index is not in this release's format: {error}") from error
