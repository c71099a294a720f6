"""How far each slot has saved, according to its owner.

Invariant: every loss before a saved tick that this table returns is in the loss index.
"""

import asyncio
from collections.abc import Awaitable, Callable

from runctl.controller.batching import BatchCommitter
from runctl.controller.segments.log_index import LossIndex
from runctl.controller.servers.detector import ObserverClock
from runctl.etcd.store import Outcome
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId, Stream
from runctl.model.segments import SlotRecord
from runctl.model.ticks import MIN_TICK, Tick
from runctl.protocol.leases import CaptureState, ReportProgress, SlotProgress, StreamProgress
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError

# An owner that has just lost a replica is replacing it, which must not make health `degraded` and refuse a run.
REPLICA_CHANGE_TIMEOUT_S = 1.0


class ProgressTable:
    def __init__(
        self, records: dict[SlotId, SlotRecord], losses: LossIndex, batches: BatchCommitter, clock: ObserverClock
    ) -> None:
        self._records = records
        self._losses = losses
        self._batches = batches
        self._clock = clock
        self._streams: dict[tuple[SlotId, Stream], StreamProgress] = {}
        # The latest report of each slot, which may be from a former owner, and its time on the observer's clock.
        self.reports: dict[SlotId, SlotProgress] = {}
        self.report_times: dict[SlotId, float] = {}
        self.state_change_times: dict[SlotId, float] = {}
        self._rates: dict[SlotId, float] = {}
        # The slots for which `get_state` returns CAPTURING, so that health has to examine only the others.
        self.capturing_slots: set[SlotId] = set()
        # The schedule version that each slot's owner follows, and when it first reported that version.
        self.schedule_versions: dict[SlotId, tuple[int, float]] = {}
        # The owners' chain changes that are waiting for etcd.
        self.pending_changes: dict[SlotId, asyncio.Future[Outcome]] = {}
        self.listeners: list[Callable[[list[SlotProgress]], None]] = []

    def get_saved_tick(self, slot: SlotId, stream: Stream) -> Tick:
        """Return a lower bound. After a change of controller it is low until the owner has reported."""
        progress, record = self._streams.get((slot, stream)), self._records.get(slot)
        chain = record.chains.get(stream) if record else None
        return max(
            progress.saved_tick if progress else MIN_TICK,
            max(chain.linked_segment.start_tick, chain.saved_tick) if chain else MIN_TICK,
        )

    def list_skipped(self, slot: SlotId, stream: Stream) -> list[Gap]:
        """Return the most recent `not_requested` records before the saved tick. They may repeat."""
        progress, record = self._streams.get((slot, stream)), self._records.get(slot)
        chain = record.chains.get(stream) if record else None
        return [*(chain.skipped if chain else ()), *(progress.skipped if progress else ())]

    def get_state(self, slot: SlotId) -> CaptureState:
        record, report = self._records.get(slot), self.reports.get(slot)
        if record is None or record.owner is None:
            return CaptureState.UNOWNED
        if record.is_gap_only:
            return CaptureState.NO_CAPACITY
        if report is None or report.epoch != record.epoch:
            return CaptureState.RECOVERING
        is_recent = self._clock.time - self.state_change_times[slot] < REPLICA_CHANGE_TIMEOUT_S
        return (
            CaptureState.RECOVERING if is_recent and report.state is CaptureState.STORAGE_UNREACHABLE else report.state
        )

    def get_rate(self, slot: SlotId) -> float:
        return self._rates.get(slot, 0.0)

    def index_state(self, slot: SlotId) -> None:
        """Call this whenever the record or the report of `slot` changes."""
        if self.get_state(slot) is CaptureState.CAPTURING:
            self.capturing_slots.add(slot)
        else:
            self.capturing_slots.discard(slot)

    def handle_report(self, _: Connection, report: ReportProgress) -> Awaitable[None] | None:
        insertions = [
            self._losses.build_insertion(slot.slot, stream.stream, stream.losses)
            for slot in report.slots
            for stream in slot.streams
            if stream.losses
        ]
        if commits := [self._batches.submit(insertion) for insertion in insertions if insertion.puts]:
            return self._accept_after_commits(report, commits)
        self._accept_report(report)
        return None

    async def _accept_after_commits(self, report: ReportProgress, commits: list[asyncio.Future[Outcome]]) -> None:
        if any(outcome is not Outcome.APPLIED for outcome in await asyncio.gather(*commits)):
            raise RefusedError("the reported losses could not be written to the loss index")
        self._accept_report(report)

    def _accept_report(self, report: ReportProgress) -> None:
        # What a replaced owner has saved stays saved, so its report is ignored only if a newer owner has reported.
        for progress in report.slots:
            previous = self.reports.get(progress.slot)
            if previous and previous.epoch > progress.epoch:
                continue
            if previous is None or previous.state is not progress.state:
                self.state_change_times[progress.slot] = self._clock.time
            self.reports[progress.slot] = progress
            self.report_times[progress.slot] = self._clock.time
            self._rates[progress.slot] = sum([stream.bytes_per_s for stream in progress.streams])
            self.index_state(progress.slot)
            if self.schedule_versions.get(progress.slot, (-1,))[0] != report.schedule_version:
                self.schedule_versions[progress.slot] = (report.schedule_version, self._clock.time)
            for stream in progress.streams:
                known = self._streams.get((progress.slot, stream.stream))
                if known is None or known.saved_tick <= stream.saved_tick:
                    self._streams[progress.slot, stream.stream] = stream
        for listener in self.listeners:
            listener(report.slots)
