"""The state of slots, from the controllers of their cells. A cell without one hides only its own slots' state.

All clients of this server share one request to each cell, and the encoding of its reply. A client waits for a reply
that was requested after it arrived, so that it sees the result of its own commands. If that takes too long, it gets
what is still known: the cell's previous reply or etcd's records, with the state `unknown` and their age.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from functools import cached_property, partial
from operator import attrgetter
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from runctl.api_server.context import ApiContext
from runctl.etcd.keys import SLOTS
from runctl.etcd.store import LIST_TIMEOUT_S, StoreUnavailableError
from runctl.model.identifiers import CellId, SlotId
from runctl.model.leases import LogState, SlotRecord
from runctl.model.spec import ClusterSpec, SlotSpec
from runctl.model.ticks import MIN_TICK
from runctl.node.shared_fetch import SharedFetch
from runctl.protocol.queries import GetSlots, SlotStatus
from runctl.transport.errors import UnreachableError

# The timeout for a controller that is busy, or new and waiting for reports, but answers probes. It is below the default
# scrape timeout of Prometheus, because /metrics has the slots too.
BUSY_CONTROLLER_TIMEOUT_S = 8.0
# A client that names no timeout waits this long for a controller, less the time for which that has already failed to
# answer other clients, but at least MIN_WAIT_S. So a polling client that tries three servers is done within a second.
DEFAULT_WAIT_S = 0.6
MIN_WAIT_S = 0.12
# A reply that arrives while a client waits is current for that client, unless it was requested longer ago than this.
MAX_CURRENT_AGE_S = 1.5
# If the controller is late, a snapshot of this age is replaced by etcd's records.
MAX_SNAPSHOT_AGE_S = 10.0


def describe_slot_status(status: SlotStatus, age_s: int) -> dict[str, Any]:
    """Return the JSON form of SlotInfo. Building that model for each slot would take five times as long."""
    return asdict(status) | {
        "state": status.state or "unknown",
        "saved_tick": str(max(status.saved_ticks.values(), default=MIN_TICK)),
        "saved_ticks": {stream: str(tick) for stream, tick in status.saved_ticks.items()},
        "final_ticks": {stream: str(tick) for stream, tick in status.final_ticks.items()},
        "age_s": age_s,
    }


@dataclass(eq=False)
class SlotSnapshot:
    """The slots of one cell."""

    statuses: list[SlotStatus]
    # On the event loop's clock.
    request_time: float
    # 0 if it is a controller's current reply. Otherwise it is rounded up, so that clients share the encoding.
    age_s: int = 0
    is_from_store: bool = False

    @property
    def is_partial(self) -> bool:
        """Whether another server may know more. If the controller is only slow, each would wait for it in turn."""
        return self.is_from_store or self.age_s > math.ceil(MAX_CURRENT_AGE_S)

    @cached_property
    def encoded_rows(self) -> dict[SlotId, bytes]:
        return {status.slot: msgspec.json.encode(describe_slot_status(status, self.age_s)) for status in self.statuses}

    def mark_outdated(self, age_s: int) -> "SlotSnapshot":
        statuses = [
            replace(status, state=None, bytes_per_s={}, unsaved_age_s=None, ring_headroom_s=None)
            for status in self.statuses
        ]
        return SlotSnapshot(statuses, self.request_time, age_s, self.is_from_store)


class CellSlotReader:
    def __init__(
        self,
        ask_controller: Callable[[], Awaitable[list[SlotStatus] | None]],
        read_store: Callable[[], Awaitable[list[SlotStatus]]],
    ) -> None:
        """`ask_controller` returns None if no controller answers, and `read_store` raises StoreUnavailableError."""
        self._ask_controller = ask_controller
        self._read_store = read_store
        self._get_time = asyncio.get_running_loop().time
        self._controller_fetch = SharedFetch(self._fetch_from_controller)
        self._store_fetch = SharedFetch(self._fetch_from_store)
        self._latest: SlotSnapshot | None = None
        self._reply_time = self._arrival_time = -math.inf
        # Since when clients have been arriving without a reply of the controller.
        self._waiting_time = -math.inf

    async def read_snapshot(self, wait_s: float | None) -> SlotSnapshot:
        """Raise UnreachableError if nothing is known."""
        arrival_time = self._get_time()
        if self._reply_time >= self._waiting_time or arrival_time - self._arrival_time > MAX_CURRENT_AGE_S:
            self._waiting_time = arrival_time
        self._arrival_time = arrival_time
        if wait_s is None:
            wait_s = max(MIN_WAIT_S, self._waiting_time + DEFAULT_WAIT_S - arrival_time)
        fetch = self._controller_fetch.request_fetch()
        await asyncio.wait([fetch], timeout=wait_s / 2)
        if self._reply_time < arrival_time and self._compute_age() > MAX_SNAPSHOT_AGE_S:
            store_fetch = self._store_fetch.join_fetch()
            await asyncio.wait([fetch], timeout=wait_s / 2)
            if self._reply_time < arrival_time:
                await asyncio.wait([store_fetch], timeout=None if self._latest is None else MIN_WAIT_S)
        elif not fetch.done():
            await asyncio.wait([fetch], timeout=wait_s / 2)
        if fetch.done() and (snapshot := fetch.result()):
            return snapshot
        if self._latest is None:
            raise UnreachableError("neither an active controller nor etcd answers, so the slots are unknown")
        if self._reply_time > arrival_time and self._compute_age() <= MAX_CURRENT_AGE_S and not self._latest.age_s:
            return self._latest
        if self._latest.age_s != (age_s := max(1, math.ceil(self._compute_age()))):
            self._latest = self._latest.mark_outdated(age_s)
        return self._latest

    def _compute_age(self) -> float:
        return self._get_time() - self._latest.request_time if self._latest else math.inf

    async def _fetch_from_controller(self) -> SlotSnapshot | None:
        request_time = self._get_time()
        if (statuses := await self._ask_controller()) is None:
            return None
        self._latest, self._reply_time = SlotSnapshot(statuses, request_time), self._get_time()
        return self._latest

    async def _fetch_from_store(self) -> None:
        request_time = self._get_time()
        with contextlib.suppress(StoreUnavailableError):
            statuses = await self._read_store()
            if self._reply_time < request_time:
                self._latest = SlotSnapshot(statuses, request_time, age_s=1, is_from_store=True)


class SlotStatusCache:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._spec = context.spec
        self._readers: dict[CellId, CellSlotReader] = {}

    async def read_snapshots(self, wait_s: float | None, cell: CellId | None = None) -> list[SlotSnapshot]:
        """Return the snapshot of `cell`, or of each cell."""
        if self._spec is not self._context.spec:
            self._spec, self._readers = self._context.spec, {}
        cells = self._spec.cell_ids if cell is None else [cell]
        return await asyncio.gather(*(self._get_reader(cell).read_snapshot(wait_s) for cell in cells))

    async def list_statuses(self) -> list[SlotStatus]:
        snapshots = await self.read_snapshots(BUSY_CONTROLLER_TIMEOUT_S)
        return sorted((status for snapshot in snapshots for status in snapshot.statuses), key=attrgetter("slot"))

    def _get_reader(self, cell: CellId) -> CellSlotReader:
        if cell not in self._readers:
            slots = [slot for slot in self._spec.slots if self._spec.cells_by_slot[slot.slot] == cell]
            self._readers[cell] = CellSlotReader(
                partial(self._ask_controller, cell),
                partial(self._read_store, self._spec, slots),
            )
        return self._readers[cell]

    async def _ask_controller(self, cell: CellId) -> list[SlotStatus] | None:
        cells = self._context.controller.cells
        replies = await cells.call_available_cells([cell], GetSlots(), max_timeout_s=BUSY_CONTROLLER_TIMEOUT_S)
        return replies[cell].slots if replies else None

    async def _read_store(self, spec: ClusterSpec, slots: list[SlotSpec]) -> list[SlotStatus]:
        records = await read_slot_records(self._context)
        return [_build_unknown_status(spec, slot, records.get(slot.slot, SlotRecord(slot.slot))) for slot in slots]


def encode_snapshots(snapshots: Iterable[SlotSnapshot]) -> bytes:
    """Return a JSON list of SlotInfo, in order of slot."""
    rows: dict[SlotId, bytes] = {}
    for snapshot in snapshots:
        rows |= snapshot.encoded_rows
    return b"[%b]" % b",".join([rows[slot] for slot in sorted(rows)])


async def read_slot_records(context: ApiContext) -> dict[SlotId, SlotRecord]:
    entries, _ = await context.store.get_range(SLOTS.prefix, SLOTS.prefix_end, timeout_s=LIST_TIMEOUT_S)
    records = [SLOTS.decode(value) for _, value, _ in entries if value]
    return {record.slot: record for record in records}


def _build_unknown_status(spec: ClusterSpec, slot: SlotSpec, record: SlotRecord) -> SlotStatus:
    """Return what etcd proves: the owner's lease, and that each log is decided up to its final tick."""
    owner = spec.nodes_by_name.get(record.owner.node) if record.owner else None
    final_ticks = {stream: record.logs.get(stream, LogState()).final_tick for stream in slot.streams}
    return SlotStatus(
        slot=slot.slot,
        module=slot.module,
        epoch=record.epoch,
        state=None,
        server=owner.server.name if owner else None,
        process=owner.name if owner else None,
        pid=None,
        standby_server=None,
        move_count=record.move_count,
        storage_servers=[],
        saved_ticks=final_ticks,
        final_ticks=final_ticks,
        bytes_per_s={},
        unsaved_age_s=None,
        ring_headroom_s=None,
    )
