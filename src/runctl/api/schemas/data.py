"""Bodies of the endpoints that read saved data."""

from typing import Any, Literal, Self

from pydantic import Field, computed_field

from runctl.api.schemas.base import JsonTick, JsonTickCount, NormalizedName, RequestModel, ResponseModel
from runctl.model.control import MAX_RUN_DURATION_S
from runctl.model.formatting import format_bytes, format_count, format_slot_time
from runctl.model.gaps import GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import TickRange, subtract_ranges

BINARY_MEDIA_TYPE = "application/octet-stream"


class DataSelection(RequestModel):
    """One run, one dump, or else all runs and dumps between both ticks; and filters that narrow it."""

    run: int | None = None
    dump: int | Literal["latest"] | None = None
    # Range notation, such as "0-3,7".
    slots: str | None = None
    module: NormalizedName | None = None
    # Widened to the grid.
    start_tick: JsonTick | None = None
    end_tick: JsonTick | None = None
    # Only this many seconds from `start_tick`, or else from the start of the run or dump.
    first_s: float | None = Field(default=None, gt=0, le=MAX_RUN_DURATION_S)

    def resolve_dump(self, plan: "ReadPlan") -> Self:
        """Further requests must read the same dump as `plan`, even if a newer one starts."""
        return self.model_copy(update={"dump": plan.number}) if self.dump == "latest" else self


class PlannedGap(ResponseModel):
    start_tick: JsonTick
    end_tick: JsonTick
    reason: GapReason


class PlannedLog(ResponseModel):
    slot: SlotId
    module: str
    stream: Stream
    # The paused, excluded, unrequested and pending ranges. Every other tick is saved, and is read from the log.
    masked_gaps: list[PlannedGap]


class ReadPlan(ResponseModel):
    kind: Literal["run", "dump", "range"]
    # A range has no number, and its `record` has the lists `runs` and `dumps`.
    number: int | None
    record: dict[str, Any]
    start_tick: JsonTick
    stop_tick: JsonTick
    # False if the selection may still grow past `stop_tick`.
    is_final: bool
    logs: list[PlannedLog]
    # No fragment crosses a multiple of it, so a read may start and end there.
    grid_ticks: JsonTickCount | None = None

    def list_saved_ranges(self, log: PlannedLog) -> list[TickRange]:
        masked_ranges = [(gap.start_tick, gap.end_tick) for gap in log.masked_gaps]
        return subtract_ranges([(self.start_tick, self.stop_tick)], masked_ranges)

    def count_pending_ticks(self) -> int:
        gaps = (gap for log in self.logs for gap in log.masked_gaps)
        return sum(gap.end_tick - gap.start_tick for gap in gaps if gap.reason is GapReason.PENDING)


class VerificationReport(ResponseModel):
    ok: bool = True
    violations: list[str] = []
    fragment_count: int = 0
    payload_bytes: int = 0
    # Summed over slots and streams.
    lost_ticks: JsonTickCount = 0
    pending_ticks: JsonTickCount = 0
    released_ticks: JsonTickCount = 0
    # The client counts the trigger records of a whole run.
    record_count: int = 0
    incomplete_record_count: int = 0

    # False if the run or dump had not ended, so that only its beginning was read.
    is_final: bool = True

    @computed_field  # type: ignore[prop-decorator]
    @property
    def verdict(self) -> Literal["intact", "incomplete", "failed"]:
        """`intact` means that every requested tick was read and is correct. `ok` covers only what was read."""
        if self.violations:
            return "failed"
        return "incomplete" if self._list_findings() else "intact"

    @computed_field  # type: ignore[prop-decorator]
    @property
    def summary(self) -> str:
        findings = self._list_findings()
        prefix = f"{'; '.join(findings)};" if findings else "OK:"
        return f"{prefix} read {format_count(self.fragment_count, 'fragment')} with {format_bytes(self.payload_bytes)}."

    def add_report(self, other: "VerificationReport") -> None:
        for name in type(self).model_fields.keys() - {"ok", "is_final"}:
            setattr(self, name, getattr(self, name) + getattr(other, name))
        self.ok = not self.violations
        self.is_final &= other.is_final

    def _list_findings(self) -> list[str]:
        findings = [f"FAILED with {format_count(len(self.violations), 'violation')}"] if self.violations else []
        for label, tick_count, state in (
            ("DATA LOST", self.lost_ticks, "lost"),
            ("PENDING", self.pending_ticks, "not saved yet"),
            ("NOT READ", self.released_ticks, "in released files"),
        ):
            if tick_count:
                findings.append(f"{label}: {format_slot_time(tick_count)} {state}")
        if self.incomplete_record_count:
            records = format_count(self.record_count, "trigger record")
            findings.append(f"INCOMPLETE RECORDS: {self.incomplete_record_count} of {records}")
        if not self.is_final:
            findings.append("NOT ENDED: more data will follow")
        return findings


class ExportReport(ResponseModel):
    files: list[str]
    start_tick: JsonTick
    stop_tick: JsonTick
    is_final: bool
    payload_bytes: int
    lost_ticks: JsonTickCount
    pending_ticks: JsonTickCount
    # Fragments whose payload does not match its CRC-32C. The files hold them as they were received.
    corrupt_fragment_count: int = 0
    corrupt_slots: list[SlotId] = []
    # The selection has a run that took triggers. The files lack its trigger records.
    omits_trigger_records: bool = False


class LogPosition(ResponseModel):
    stream: Stream
    tick: JsonTick
