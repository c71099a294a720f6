"""The process's side of the run-state protocol. It needs only the standard library."""

import json
import os
import socket
import traceback
from dataclasses import dataclass, field
from typing import Any


@dataclass(frozen=True)
class Replica:
    name: str
    index: int
    # Higher for every later placement of this replica. Use it to fence writes to external systems.
    epoch: int
    server: str


@dataclass(frozen=True)
class Run:
    number: int
    partition: str
    # The remaining fields are None in a stop that arrives after the run has been closed.
    run_type: str | None
    start_tick: int | None
    # None while the run is open.
    stop_tick: int | None
    parameters: dict[str, Any] = field(default_factory=dict, hash=False)


class RunStateHooks:
    """Override the hooks that you need. An exception fails the transition, and the process is then restarted."""

    def on_configure(self) -> None:
        """initial -> configured"""

    def on_configure_run_type(self, run_type: str, parameters: dict[str, Any]) -> None:
        """initial -> configured, if run types are declared"""
        self.on_configure()

    def on_start(self, run: Run) -> None:
        """configured -> running"""

    def on_pause(self, run: Run) -> None:
        """running -> paused"""

    def on_resume(self, run: Run) -> None:
        """paused -> running"""

    def on_stop(self, run: Run) -> None:
        """running or paused -> configured"""

    def on_scrap(self) -> None:
        """configured -> initial"""


def get_replica() -> Replica:
    return Replica(
        name=_get_variable("RUNCTL_PROCESS_NAME"),
        index=int(_get_variable("RUNCTL_REPLICA_INDEX")),
        epoch=int(_get_variable("RUNCTL_EPOCH")),
        server=_get_variable("RUNCTL_SERVER"),
    )


def follow_run_state(hooks: RunStateHooks) -> None:
    """Call `hooks` in this thread, one at a time, for as long as the process is supervised."""
    with socket.socket(fileno=int(_get_variable("RUNCTL_CONTROL_FD"))) as control, control.makefile("rb") as requests:
        for line in requests:
            try:
                _call_hook(hooks, line)
                reply = "ok"
            except Exception as error:
                traceback.print_exc()
                reply = " ".join(f"error {type(error).__name__}: {error}".split())
            control.sendall(f"{reply}\n".encode(errors="replace"))


def _call_hook(hooks: RunStateHooks, line: bytes) -> None:
    request = json.loads(line)
    hook = getattr(hooks, f"on_{request['transition']}")
    parameters = request.get("parameters", {})
    if request["transition"] == "configure" and request["run_type"]:
        hooks.on_configure_run_type(request["run_type"], parameters)
    elif request["run_number"] is None:
        hook()
    else:
        start_tick, stop_tick = (request[key] and int(request[key]) for key in ("start_tick", "stop_tick"))
        hook(Run(request["run_number"], request["partition"], request["run_type"], start_tick, stop_tick, parameters))


def _get_variable(name: str) -> str:
    if name not in os.environ:
        raise RuntimeError(f"{name} is not set; declare this program under `processes`, with `follows_run_state: true`")
    return os.environ[name]
