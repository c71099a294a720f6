"""Passes faults to a synthetic front-end through a file, which survives its restarts and is part of its ledger."""

from pathlib import Path

import msgspec

from runctl.model.ticks import Tick, to_ticks
from runctl.sim.faults import Fault, FaultKind
from runctl.sim.frontend.clock import open_clock
from runctl.sim.frontend.faults import FAULTS_FILE, FaultPeriod, build_fault_period, read_fault_periods

# A fragment that was served must never change, so a link's state changes this long after the file is written.
LINK_CHANGE_DELAY_S = 0.05


def begin_frontend_fault(frontend_directory: Path, fault: Fault) -> int:
    """Return the index of the new period."""
    periods = read_fault_periods(frontend_directory)
    periods.append(build_fault_period(fault, _get_change_tick(frontend_directory, fault)))
    _write_periods(frontend_directory, periods)
    return len(periods) - 1


def end_frontend_fault(frontend_directory: Path, period_index: int) -> None:
    periods = read_fault_periods(frontend_directory)
    period = periods[period_index]
    period.end_tick = min(period.end_tick, _get_change_tick(frontend_directory, period.fault))
    _write_periods(frontend_directory, periods)


def _get_change_tick(frontend_directory: Path, fault: Fault) -> Tick:
    delay_s = LINK_CHANGE_DELAY_S if fault.kind is FaultKind.FRONTEND_LINK_DOWN else 0
    return Tick(open_clock(frontend_directory.parent).get_present_tick() + to_ticks(delay_s))


def _write_periods(frontend_directory: Path, periods: list[FaultPeriod]) -> None:
    """There is no sync, because one can take longer than LINK_CHANGE_DELAY_S."""
    temporary_path = frontend_directory / f"{FAULTS_FILE}.new"
    temporary_path.write_bytes(msgspec.json.encode(periods))
    temporary_path.rename(frontend_directory / FAULTS_FILE)
