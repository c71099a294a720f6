"""The programs that simulated machines run, and how their processes are recognized."""

import importlib
import os
from pathlib import Path

import psutil

from runctl.model.identifiers import NodeKind
from runctl.sim.faults import FRONTEND_KIND
from runctl.sim.layout import ClusterLayout

OUTPUT_DIRECTORY_NAME = "logs"
_FRONTEND_NICENESS = 5


def preload_programs() -> None:
    importlib.import_module("runctl.agent.main").preload_modules()


def run_agent_program(layout: ClusterLayout, server_name: str) -> None:
    importlib.import_module("runctl.agent.main").run_agent(
        server_name, layout.read_spec(), layout.servers_directory / server_name, layout.credentials_directory
    )


def run_frontend_program(layout: ClusterLayout, directory: Path) -> None:
    from runctl.sim.frontend.server import run_frontend

    # Real front-ends take no CPU time from the servers.
    os.nice(_FRONTEND_NICENESS)
    run_frontend(directory, layout.credentials_directory)


def identify_process(pid: int, init_pid: int) -> tuple[str, str]:
    """Return the kind and the name of a descendant of `init_pid`, or raise `psutil.NoSuchProcess`."""
    process = psutil.Process(pid)
    match " ".join(process.cmdline()).split(maxsplit=2):
        case ["runctl", kind, name] if kind in (*NodeKind, FRONTEND_KIND):
            return kind, name.strip()
    return "helper", process.name()
