"""Checks a history against promises P3 and P6.

The search is Wing and Gong's: repeatedly choose an operation that no remaining operation precedes in real time, and
never revisit a pair of remaining operations and model state.
"""

import math
import time
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from msgspec.structs import replace

from runctl.sim.linearizability.history import Command, History, Operation, Result
from runctl.sim.linearizability.model import iterate_next_states, summarize_run

DEFAULT_TIMEOUT_S = 120.0


def check_history(history: History, timeout_s: float = DEFAULT_TIMEOUT_S) -> list[str]:
    """Return the violations. A search that exceeds `timeout_s` is one."""
    attempts: dict[str, list[Operation]] = defaultdict(list)
    for operation in history.operations:
        attempts[operation.request_id].append(operation)
    operations = sorted(map(_merge_attempts, attempts.values()), key=lambda operation: operation.invoke_time)
    return [
        *_check_retries(attempts),
        *_check_runs(history),
        *_check_dumps(history, operations),
        *_search_order(history, operations, timeout_s),
    ]


def _merge_attempts(attempts: list[Operation]) -> Operation:
    """A request takes effect once, between its first attempt and its first reply; without a reply, possibly never."""
    answered = [attempt for attempt in attempts if attempt.result is not Result.UNKNOWN]
    first = min(
        answered, key=lambda attempt: attempt.complete_time, default=replace(attempts[0], complete_time=math.inf)
    )
    return replace(first, invoke_time=min(attempt.invoke_time for attempt in attempts))


def _check_retries(attempts: dict[str, list[Operation]]) -> Iterator[str]:
    for request_id, operations in attempts.items():
        replies = {
            (operation.result.value, operation.run and operation.run.number, operation.dump and operation.dump.number)
            for operation in operations
            if operation.result is not Result.UNKNOWN
        }
        if len(replies) > 1:
            yield f"retries of request {request_id} had different results: {replies}"


def _check_runs(history: History) -> Iterator[str]:
    """Each run has one partition, start and end; starts follow the numbers; runs of a partition do not overlap."""
    final = [(partition, run) for partition, runs in (history.final_runs or {}).items() for run in runs]
    starts: dict[int, tuple[str, int]] = {}
    stop_ticks: dict[int, int] = {}
    for partition, run in dict.fromkeys([*final, *((op.partition, op.run) for op in history.operations if op.run)]):
        if starts.setdefault(run.number, (partition, run.start_tick)) != (partition, run.start_tick):
            yield f"run number {run.number} was used twice: {starts[run.number]} and {(partition, run.start_tick)}"
        if run.stop_tick is not None and stop_ticks.setdefault(run.number, run.stop_tick) != run.stop_tick:
            yield f"run {run.number} has two ends: {stop_ticks[run.number]} and {run.stop_tick}"
    if history.final_runs is not None and (missing := starts.keys() - {run.number for _, run in final}):
        yield f"runs {sorted(missing)} are missing from the registry"
    for (_, (_, earlier_tick)), (number, (_, start_tick)) in pairwise(sorted(starts.items())):
        if start_tick < earlier_tick:
            yield f"run {number} starts before a run with a lower number"
    last_stop_ticks: dict[str, int] = {}
    for number, (partition, start_tick) in sorted(starts.items()):
        if not last_stop_ticks.get(partition, 0) <= start_tick < stop_ticks.get(number, math.inf):
            yield f"run {number} overlaps its predecessor, or ends before it starts"
        last_stop_ticks[partition] = stop_ticks.get(number, start_tick)


def _check_dumps(history: History, operations: list[Operation]) -> Iterator[str]:
    """No dump is shorter than a reply said, and a stop that was sent after an alert's reply waits for its dump."""
    alerts = [(operation.complete_time, operation.dump) for operation in history.operations if operation.dump]
    if history.final_dumps is not None:
        dumps = {dump.number: dump for dump in history.final_dumps}
        for _, seen in alerts:
            final = dumps.get(seen.number)
            if final is None or final.start_tick > seen.start_tick or final.stop_tick < seen.stop_tick:
                yield f"dump {seen.number} was cut short: {seen} became {final}"
    stops = [
        operation
        for operation in operations
        if operation.command is Command.STOP and operation.result is not Result.REFUSED
    ]
    for run in (run for runs in (history.final_runs or {}).values() for run in runs):
        if run.end_reason == "stop" and run.stop_tick is not None:
            times = [stop.invoke_time for stop in stops if stop.run is None or stop.run.number == run.number]
            for complete_time, dump in alerts:
                if complete_time < min(times, default=-math.inf) and run.stop_tick < dump.stop_tick:
                    yield f"run {run.number} stopped at tick {run.stop_tick}, before the end of {dump}"


def _search_order(history: History, operations: list[Operation], timeout_s: float) -> list[str]:
    deadline = time.monotonic() + timeout_s
    operations = [op for op in operations if op.command is not Command.ALERT and op.result is not Result.NOT_READY]
    partitions = sorted({*history.initial_runs, *(operation.partition for operation in operations)})
    # Bit N of a mask stands for operations[N].
    required_mask = sum(
        1 << index for index, operation in enumerate(operations) if operation.result is not Result.UNKNOWN
    )
    initial_state = tuple(summarize_run(history.initial_runs.get(partition)) for partition in partitions)
    stack = [deepest := ((1 << len(operations)) - 1, initial_state)]
    visited = set(stack)
    while stack:
        if time.monotonic() >= deadline:
            return [f"the linearizability check timed out after {timeout_s} s and {len(visited)} states"]
        remaining_mask, state = stack.pop()
        if not remaining_mask & required_mask:
            return []
        if (remaining_mask & required_mask).bit_count() < (deepest[0] & required_mask).bit_count():
            deepest = remaining_mask, state
        # The operation that completed first is pushed last, and so tried first.
        for index in sorted(_list_candidates(operations, remaining_mask), key=lambda i: -operations[i].complete_time):
            operation = operations[index]
            for next_state in iterate_next_states(state, partitions.index(operation.partition), operation):
                if (node := (remaining_mask ^ 1 << index, next_state)) not in visited:
                    visited.add(node)
                    stack.append(node)
    blocked = min((operations[i] for i in _list_candidates(operations, deepest[0])), key=lambda op: op.complete_time)
    state_text = dict(zip(partitions, deepest[1], strict=True))
    return [f"the history is not linearizable: the longest valid order reaches {state_text}, which forbids {blocked}"]


def _list_candidates(operations: list[Operation], remaining_mask: int) -> list[int]:
    """Return the remaining operations that were invoked before any remaining one completed."""
    candidates = []
    first_complete_time = math.inf
    while remaining_mask:
        index = (remaining_mask & -remaining_mask).bit_length() - 1
        if operations[index].invoke_time > first_complete_time:
            break
        candidates.append(index)
        first_complete_time = min(first_complete_time, operations[index].complete_time)
        remaining_mask ^= 1 << index
    return candidates
