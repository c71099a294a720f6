"""The checker accepts valid histories and rejects each kind of invalid one."""

import itertools

import pytest

from runctl.model.control import RunState
from runctl.sim.linearizability.checker import check_history
from runctl.sim.linearizability.history import Command, DumpObservation, History, Operation, Result, RunObservation

_REQUEST_IDS = itertools.count()


def build_run(number, state="running", **fields):
    return RunObservation(number=number, state=RunState(state), **{"start_tick": 100 * number} | fields)


def build_operation(command, invoke_time, complete_time, run=None, result="applied", **fields):
    return Operation(
        command=Command(command),
        invoke_time=invoke_time,
        complete_time=complete_time,
        result=Result(result),
        run=run,
        **{"partition": "a", "request_id": str(next(_REQUEST_IDS))} | fields,
    )


START = build_operation("start", 0, 1, build_run(1), request_id="first")
STOP = build_operation("stop", 4, 5, build_run(1, "stopping", stop_tick=150))
ALERT = build_operation("alert", 2, 3, dump=DumpObservation(1, 110, 160))

VALID_HISTORIES = {
    "the loser of a race is answered first": [
        build_operation("start", 0, 5, build_run(1)),
        build_operation("start", 1, 2, result="refused"),
    ],
    "an unanswered start applies much later": [
        build_operation("start", 0, 1, result="unknown"),
        build_operation("read", 2, 3),
        build_operation("read", 4, 5, build_run(1)),
    ],
    "an unanswered stop never applies": [
        START,
        build_operation("stop", 2, 3, result="unknown"),
        build_operation("next", 4, 5, build_run(2)),
    ],
    "a deferred pause takes effect without a command": [
        START,
        build_operation("pause", 2, 3, build_run(1, is_deferred=True)),
        build_operation("read", 4, 5, build_run(1, "paused")),
    ],
    "a late retry returns the first result": [
        START,
        STOP,
        build_operation("start", 6, 7, build_run(1), request_id="first"),
    ],
}

INVALID_HISTORIES = {
    "both racing starts win": ([START, build_operation("start", 0, 1, build_run(2))], "not linearizable"),
    "a start is refused without a cause": ([build_operation("start", 0, 1, result="refused")], "not linearizable"),
    "a read misses a completed start": ([START, build_operation("read", 2, 3)], "not linearizable"),
    "a read misses a completed stop": ([START, STOP, build_operation("read", 6, 7, build_run(1))], "not linearizable"),
    "reads go back in time": (
        [
            START,
            STOP,
            build_operation("read", 6, 7, build_run(1, "stopped")),
            build_operation("read", 8, 9, build_run(1, "stopping")),
        ],
        "not linearizable",
    ),
    "a refused start opens a run": (
        [build_operation("start", 0, 1, result="not_ready"), build_operation("read", 2, 3, build_run(1))],
        "not linearizable",
    ),
    "a stop for run 1 stops run 2": (
        [
            START,
            build_operation("next", 2, 3, build_run(2)),
            build_operation("stop", 4, 5, build_run(2, "stopping"), expected_run_number=1),
        ],
        "not linearizable",
    ),
    "a retried rollover applies twice": (
        [
            START,
            build_operation("next", 2, 3, result="unknown", request_id="next"),
            build_operation("read", 4, 5, build_run(2)),
            build_operation("next", 6, 7, build_run(3), request_id="next"),
        ],
        "not linearizable",
    ),
    "numbers decrease across partitions": (
        [build_operation("start", 0, 1, build_run(2)), build_operation("start", 2, 3, build_run(1), partition="b")],
        "not linearizable",
    ),
    "a number is reused": ([START, build_operation("start", 0, 1, build_run(1), partition="b")], "used twice"),
    "a retry is refused": (
        [START, build_operation("start", 2, 3, result="refused", request_id="first")],
        "different results",
    ),
    "a run ends twice": (
        [START, STOP, build_operation("stop", 6, 7, build_run(1, "stopping", stop_tick=170))],
        "two ends",
    ),
    "runs overlap": ([START, STOP, build_operation("start", 6, 7, build_run(2, start_tick=140))], "overlaps"),
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name):
    assert check_history(History(operations=VALID_HISTORIES[name])) == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_is_rejected(name):
    operations, expected_message = INVALID_HISTORIES[name]
    assert expected_message in "\n".join(check_history(History(operations=operations)))


def test_final_registry_exposes_lost_runs_shortened_dumps_and_early_stops():
    stopped = build_run(1, "stopped", stop_tick=150, end_reason="stop")
    (violation,) = check_history(History(operations=[START, ALERT, STOP], final_runs={"a": [stopped]}))
    assert "before the end of" in violation
    (violation,) = check_history(History(operations=[ALERT], final_dumps=[DumpObservation(1, 110, 159)]))
    assert "cut short" in violation
    (violation,) = check_history(History(operations=[START], final_runs={"a": []}))
    assert "missing from the registry" in violation


def test_timeout_is_a_violation():
    concurrent_reads = [build_operation("read", 0, 1) for _ in range(40)]
    history = History(operations=[*concurrent_reads, build_operation("read", 2, 3, build_run(1))])
    (violation,) = check_history(history, timeout_s=0.05)
    assert "timed out" in violation
