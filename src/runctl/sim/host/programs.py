"""The programs that simulated machines run, and how their processes are recognized."""

import os
from pathlib import Path
from typing import NamedTuple

import psutil

from runctl.agent.main import run_agent
from runctl.model.identifiers import NodeKind
from runctl.sim.faults import FRONTEND_KIND
from runctl.sim.layout import ClusterLayout, create_disk_directories

OUTPUT_DIRECTORY_NAME = "logs"
HELPER_KIND = "helper"
_FRONTEND_NICENESS = 5
_TITLE_KINDS = (*NodeKind, FRONTEND_KIND, "monitor", "reaper", "check", "fork-server", "sim")
# The kind of a process without a title, by the kind in its parent's title.
_CHILD_KINDS: dict[str, str] = {"monitor": NodeKind.DECLARED, NodeKind.ETCD: NodeKind.ETCD}


class _Title(NamedTuple):
    kind: str
    name: str


def run_agent_program(layout: ClusterLayout, server_name: str) -> None:
    spec, directory = layout.read_spec(), layout.servers_directory / server_name
    if server := spec.servers_by_name.get(server_name):
        create_disk_directories(directory, server)
    if layout.checksum_disks_path.exists():
        from runctl.sim.checksum_disk import install_checksum_disks

        install_checksum_disks(layout.frontends_directory)
    run_agent(server_name, spec, directory, layout.credentials_directory, root_directory=directory)


def run_frontend_program(layout: ClusterLayout, directory: Path) -> None:
    from runctl.sim.frontend.server import run_frontend

    # Real front-ends take no CPU time from the servers.
    os.nice(_FRONTEND_NICENESS)
    run_frontend(directory, layout.credentials_directory)


def identify_process(pid: int) -> tuple[str, str]:
    """Return the kind and the name of a process of a simulated machine, or raise `psutil.NoSuchProcess`."""
    process = psutil.Process(pid)
    if process.status() == psutil.STATUS_ZOMBIE:
        raise psutil.ZombieProcess(pid)
    title = _read_title(process)
    ancestor = psutil.Process(process.ppid())
    ancestor_title = _read_title(ancestor)
    if title and title.kind not in (*NodeKind, FRONTEND_KIND):
        return HELPER_KIND, f"{title.kind}-{title.name}"
    if title:
        # The kind `etcd` goes to the etcd server, which is the child of the daemon with that title.
        return HELPER_KIND if title == ancestor_title or title.kind == NodeKind.ETCD else title.kind, title.name
    if ancestor_title:
        return _CHILD_KINDS.get(ancestor_title.kind, HELPER_KIND), ancestor_title.name
    return HELPER_KIND, identify_process(ancestor.pid)[1]


def _read_title(process: psutil.Process) -> _Title | None:
    match " ".join(process.cmdline()).strip().split(maxsplit=2):
        case ["runctl", kind, name] if kind in _TITLE_KINDS:
            return _Title(kind, name)
    return None
