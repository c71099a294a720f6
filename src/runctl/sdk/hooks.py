"""The process's side of the run-state protocol. It needs only the standard library."""

import json
import socket
import threading
import traceback
from dataclasses import dataclass, field
from typing import Any

from runctl.sdk.dumps import Dump, follow_dumps
from runctl.sdk.environment import get_variable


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

    def on_dump_start(self, dump: Dump) -> None:
        """Called in another thread, so that no transition delays it. An exception is only printed."""

    def on_dump_end(self, dump: Dump) -> None:
        """Called in the same way as `on_dump_start`."""


def get_replica() -> Replica:
    return Replica(
        name=get_variable("RUNCTL_PROCESS_NAME"),
        index=int(get_variable("RUNCTL_REPLICA_INDEX")),
        epoch=int(get_variable("RUNCTL_EPOCH")),
        server=get_variable("RUNCTL_SERVER"),
    )


def follow_run_state(hooks: RunStateHooks) -> None:
    """Call the transitions' `hooks` in this thread, one at a time, for as long as the process is supervised."""
    descriptor = int(
        get_variable("RUNCTL_CONTROL_FD", "declare this program under `processes`, with `follows_run_state: true`")
    )
    if _has_dump_hooks(hooks):
        threading.Thread(target=_call_dump_hooks, args=[hooks], daemon=True).start()
    with socket.socket(fileno=descriptor) as control, control.makefile("rb") as requests:
        for line in requests:
            try:
                _call_hook(hooks, line)
                reply = "ok"
            except Exception as error:
                traceback.print_exc()
                reply = " ".join(f"error {type(error).__name__}: {error}".split())
            control.sendall(f"{reply}\n".encode(errors="replace"))


def _has_dump_hooks(hooks: RunStateHooks) -> bool:
    """Without them, the events are left for the program's own call of `follow_dumps`."""
    defaults = (RunStateHooks.on_dump_start, RunStateHooks.on_dump_end)
    return any(getattr(type(hooks), default.__name__, default) is not default for default in defaults)


def _call_dump_hooks(hooks: RunStateHooks) -> None:
    for dump in follow_dumps():
        hook = hooks.on_dump_start if dump.is_active else hooks.on_dump_end
        try:
            hook(dump)
        except Exception:
            traceback.print_exc()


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
