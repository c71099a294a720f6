"""Tells the operator what a slow run command is waiting for."""

import contextlib
import threading
from collections.abc import Iterator

from runctl.api.errors import ApiError
from runctl.cli.options import create_client
from runctl.cli.output import print_notice
from runctl.model.control import RunState
from runctl.model.health import format_names

NOTICE_INTERVAL_S = 3.0
INSPECTED_RUN_COUNT = 10


@contextlib.contextmanager
def explain_long_wait(partition: str | None) -> Iterator[None]:
    finished = threading.Event()

    def print_causes() -> None:
        printed_text = ""
        while not finished.wait(NOTICE_INTERVAL_S):
            try:
                text = "; ".join(_list_wait_causes(partition)) or "the command has not been confirmed"
            except ApiError as error:
                text = str(error)
            if text != printed_text and not finished.is_set():
                print_notice(f"Still waiting: {text}.")
                printed_text = text

    threading.Thread(target=print_causes, daemon=True).start()
    try:
        yield
    finally:
        finished.set()


def _list_wait_causes(partition: str | None) -> Iterator[str]:
    with create_client() as client:
        runs = client.list_runs(partition, limit=INSPECTED_RUN_COUNT)
        if deferred := next((run for run in runs if run.deferred_action), None):
            yield f"a dump defers the {deferred.deferred_action} of run {deferred.number} (`runctl get dumps`)"
            return
        processes = client.list_processes()
    for run in runs:
        if run.state is RunState.STOPPING and run.pending_ticks:
            yield f"run {run.number} has ticks that storage has not saved (`runctl get gaps --run {run.number}`)"
        followers = (process for process in processes if process.run_number == run.number)
        if names := [process.name for process in followers if process.run_state != run.state.value]:
            yield f"processes {format_names(names)} have not finished their transition (`runctl get processes`)"
