"""How far the declared processes of each partition are in its latest transition."""

from collections.abc import Callable

from msgspec import Struct

from runctl.runs.change import ControlChange


class ProcessFailure(Struct, frozen=True):
    name: str
    cause: str
    is_required: bool


class TransitionReport(Struct, frozen=True):
    # The `PartitionRecord.sequence` of the transition.
    sequence: int
    pending: list[str] = []
    failures: list[ProcessFailure] = []


class TransitionReports:
    """The process reconciler writes reports, and the run reconciler reads them."""

    def __init__(self) -> None:
        self._reports: dict[str, TransitionReport] = {}
        self.listeners: list[Callable[[], None]] = []
        # Each adds what it has observed of the processes to the run records of a change.
        self.run_updaters: list[Callable[[ControlChange], None]] = []

    def report(self, partition: str, report: TransitionReport) -> None:
        if self._reports.get(partition) != report:
            self._reports[partition] = report
            for listener in self.listeners:
                listener()

    def get_report(self, partition: str, sequence: int) -> TransitionReport | None:
        report = self._reports.get(partition)
        return report if report and report.sequence == sequence else None
