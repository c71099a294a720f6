"""Paces the commits that nothing urgent waits for: those of ended runs, of their archive files, and of trims.

Each concerns all slots at once, and takes 2 to 4 ms per slot, with the fence that closes the hole before a run.
Unpaced, they would occupy the controller for seconds after each stop. Each step waits for the work that is queued, so
a busy controller sweeps more slowly instead of collecting a backlog. One commit decides all that a slot has saved, so
requests that arrive while a slot waits for its turn add almost no work.
"""

import asyncio
from itertools import islice

from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import TickRange
from runctl.node.signals import Signal
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.slot_control.state.table import AwaitedRanges, SlotTable

STEP_SLOT_COUNT = 24
STEP_INTERVAL_S = 0.125


class CommitSweeper:
    """Call `run` in a task."""

    def __init__(self, table: SlotTable, work: WorkQueue) -> None:
        self._table = table
        self._work = work
        # In the order of each slot's first request.
        self._requests: dict[SlotId, list[AwaitedRanges]] = {}
        self._trimmed_slots: set[SlotId] = set()
        self._requested = Signal()
        table.on_trim = self._request_commit

    def await_ranges(self, slot: SlotId, stream: Stream, ranges: list[TickRange]) -> None:
        """Call `SlotTable.await_ranges` when it is the turn of `slot`."""
        requests = self._requests.setdefault(slot, [])
        if (request := AwaitedRanges(stream, ranges)) not in requests:
            requests.append(request)
            self._requested.notify()

    def _request_commit(self, slot: SlotId) -> None:
        self._requests.setdefault(slot, [])
        self._trimmed_slots.add(slot)
        self._requested.notify()

    async def run(self) -> None:
        while True:
            while not self._requests:
                await self._requested.wait()
            await self._work.run_for_keys(self._release_slots, [STEP_SLOT_COUNT], WorkPriority.PERIODIC_COMMITS)
            await asyncio.sleep(STEP_INTERVAL_S)

    def _release_slots(self, slot_count: int) -> None:
        for slot in list(islice(self._requests, slot_count)):
            for stream, ranges in self._requests.pop(slot):
                self._table.await_ranges(slot, stream, ranges)
            if slot in self._trimmed_slots:
                self._trimmed_slots.remove(slot)
                self._table.request_commit([slot])
