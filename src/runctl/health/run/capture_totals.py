"""Totals over all cells. One that lacks the share of a cell is unknown, because a lower figure would suggest a loss."""

from collections.abc import Iterable, Mapping

from runctl.model.identifiers import CellId
from runctl.model.schedule import Exclusion
from runctl.model.spec import ClusterSpec
from runctl.protocol.cells import CellSummary
from runctl.runs.exclusions import collect_fully_excluded_slots


def compute_capture_rate(
    spec: ClusterSpec, exclusions: Iterable[Exclusion], summaries: Mapping[CellId, CellSummary]
) -> float | None:
    """Return the saved bytes per second, or None if no controller would hear the reports of some included slot."""
    unknown_cells = set(spec.cell_ids) - {
        cell
        for cell, summary in summaries.items()
        if summary.is_silence_conclusive or summary.max_unsaved_age_s is not None
    }
    if unknown_cells:
        included_slots = spec.slots_by_id.keys() - collect_fully_excluded_slots(exclusions)
        if any(spec.cells_by_slot[slot] in unknown_cells for slot in included_slots):
            return None
    return sum(summary.bytes_per_s for summary in summaries.values())
