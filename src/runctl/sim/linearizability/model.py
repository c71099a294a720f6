"""The sequential specification of run control. It shares no code with `runctl.runs`. Timed runs are not modelled."""

from collections.abc import Iterator
from typing import NamedTuple

from runctl.model.control import RunState
from runctl.sim.linearizability.history import Command, Operation, Result, RunObservation


class LatestRun(NamedTuple):
    # 0 before the partition's first run.
    number: int = 0
    state: RunState = RunState.STOPPED
    is_pause_deferred: bool = False


# One element per partition.
ModelState = tuple[LatestRun, ...]


def summarize_run(run: RunObservation | None) -> LatestRun:
    return LatestRun(run.number, run.state, run.is_deferred and run.state is RunState.RUNNING) if run else LatestRun()


def iterate_next_states(state: ModelState, index: int, operation: Operation) -> Iterator[ModelState]:
    """Yield each state that can follow `operation` on the partition at `index`, given its result."""
    observed = summarize_run(operation.run)
    # Numbers may be skipped, for example after a restore, but never repeat or decrease.
    new_number = max(observed.number, 1 + max(run.number for run in state))
    for before in _list_settled_states(state[index]):
        for after in _apply_command(before, operation, new_number):
            if operation.result is Result.APPLIED:
                has_run = operation.command not in (Command.CONFIGURE, Command.SCRAP)
                if after is None or (has_run and observed not in _list_settled_states(after)):
                    continue
                after = observed if has_run else after
            elif (after is None) != (operation.result is Result.REFUSED):
                continue
            yield (*state[:index], after or before, *state[index + 1 :])


def _list_settled_states(run: LatestRun) -> list[LatestRun]:
    """Return `run`, and the state that the controller moves it to without a command."""
    if run.state is RunState.STOPPING:
        return [run, LatestRun(run.number, RunState.STOPPED)]
    return [run, LatestRun(run.number, RunState.PAUSED)] if run.is_pause_deferred else [run]


def _apply_command(run: LatestRun, operation: Operation, new_number: int) -> list[LatestRun | None]:
    """Return the possible results. None stands for a refusal."""
    is_idle = run.state is RunState.STOPPED
    match operation.command:
        case Command.READ:
            return [run]
        case Command.CONFIGURE | Command.SCRAP if is_idle:
            return [run]
        case Command.START if is_idle:
            return [LatestRun(new_number, RunState.RUNNING)]
        case _ if is_idle or operation.expected_run_number not in (None, run.number):
            return [None]
        case Command.STOP:
            return [LatestRun(run.number, RunState.STOPPING)]
        case Command.NEXT if run.state is not RunState.STOPPING and not run.is_pause_deferred:
            return [LatestRun(new_number, RunState.RUNNING)]
        case Command.PAUSE if run.state is RunState.RUNNING:
            return [LatestRun(run.number, RunState.RUNNING, True)]
        case Command.RESUME if run.state is RunState.PAUSED or run.is_pause_deferred:
            return [LatestRun(run.number, RunState.RUNNING)]
        case _:
            return [None]
