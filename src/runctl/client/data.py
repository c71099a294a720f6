"""Client methods that read saved data."""

import logging
from collections.abc import Callable, Iterator
from pathlib import Path

from runctl.api.errors import UnavailableError
from runctl.api.schemas.data import DataSelection, ExportReport, LogPosition, ReadPlan, VerificationReport
from runctl.client.base import ClientBase
from runctl.model.blocks import Block, LogRange, SavedFragment, decode_blocks, iterate_records
from runctl.model.gaps import Gap
from runctl.model.health import format_slots
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK

logger = logging.getLogger(__name__)

# Receives the completed fraction, and the payload bytes so far.
ProgressCallback = Callable[[float, int], None]

_MIN_SLOTS_PER_REQUEST = 100
_MAX_VERIFICATION_REQUESTS = 50
_VERIFICATION_TIMEOUT_S = 86_400.0
_FOLLOW_WAIT_S = 5.0
# After a page of this size, more data is probably saved already.
_BACKLOG_PAGE_BYTES = 2**20


class DataMethods(ClientBase):
    def plan_export(self, selection: DataSelection) -> ReadPlan:
        return self.get("/export", ReadPlan, selection.model_dump())

    def read_log(self, log_range: LogRange, wait_s: float = 0.0) -> list[Block]:
        """Return a saved prefix of `log_range`. It is empty if nothing is saved within `wait_s`."""
        slot, stream, start_tick, end_tick = log_range
        parameters = {"stream": stream.value, "start_tick": str(start_tick), "end_tick": str(end_tick)}
        return list(decode_blocks(self.get_bytes(f"/slots/{slot}/log", {**parameters, "wait_s": wait_s})))

    def verify_data(self, selection: DataSelection, on_progress: ProgressCallback | None = None) -> VerificationReport:
        """Have the API server read and check every stored byte of `selection`."""
        plan = self.plan_export(selection)
        slots = sorted({log.slot for log in plan.logs})
        batch_size = max(_MIN_SLOTS_PER_REQUEST, len(slots) // _MAX_VERIFICATION_REQUESTS)
        report = VerificationReport()
        for index in range(0, len(slots), batch_size):
            batch = slots[index : index + batch_size]
            parameters = selection.model_dump() | {"slots": format_slots(batch)}
            report.add_report(self.get("/verify", VerificationReport, parameters, timeout_s=_VERIFICATION_TIMEOUT_S))
            if on_progress:
                on_progress((index + len(batch)) / len(slots), report.payload_bytes)
        return report

    def export_data(
        self, selection: DataSelection, output_directory: Path | str, on_progress: ProgressCallback | None = None
    ) -> ExportReport:
        """Write one HDF5 file per module in `output_directory`, which is created if needed."""
        from runctl.client.export import Export

        export = Export(self.plan_export(selection), self.settings, self.read_log, on_progress)
        return export.write_files(selection, Path(output_directory))

    def follow_slot(
        self, slot: int, stream: Stream = Stream.REDUCED, start_tick: int | None = None
    ) -> Iterator[SavedFragment | Gap]:
        """Yield each saved fragment and gap record once and in order, from `start_tick` or else from now.

        The iterator never ends, and waits through outages. It reads only as fast as it is consumed.
        """
        position = self.get(f"/slots/{slot}/position", LogPosition, {"stream": str(stream), "tick": start_tick})
        return self._follow_log(LogRange(SlotId(slot), position.stream, position.tick, MAX_TICK))

    def _follow_log(self, remaining: LogRange) -> Iterator[SavedFragment | Gap]:
        page_bytes = 0
        while True:
            try:
                blocks = self.read_log(remaining, _FOLLOW_WAIT_S if page_bytes < _BACKLOG_PAGE_BYTES else 0.0)
            except UnavailableError as error:
                logger.warning("still following slot=%d: %s", remaining.slot, error)
                continue
            page_bytes = sum(block.size_bytes for block in blocks)
            for block in blocks:
                yield from iterate_records(block)
                remaining = remaining._replace(start_tick=block.end_tick)
