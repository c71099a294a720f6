"""Where each daemon keeps its files."""

import hashlib
import shutil
from collections.abc import Iterable
from pathlib import Path

from runctl.model.spec import DiskSpec, NodeSpec

ROOT_DIRECTORY = Path("/")
SHARED_MEMORY_DIRECTORY = Path("/dev/shm")


def resolve_disk_path(disk: DiskSpec, server_directory: Path, root_directory: Path = ROOT_DIRECTORY) -> Path:
    """An absolute path starts at `root_directory`, which differs from "/" only on a simulated server."""
    return root_directory / disk.path.lstrip("/") if disk.path.startswith("/") else server_directory / disk.path


def resolve_node_directory(node: NodeSpec, server_directory: Path, root_directory: Path = ROOT_DIRECTORY) -> Path:
    return resolve_disk_path(node.disk, server_directory, root_directory) / node.name


def get_ring_directory(server_directory: Path, process_name: str) -> Path:
    """Return where a front-end's process keeps its rings. Several agents may share a machine."""
    digest = hashlib.sha256(bytes(server_directory.parent.resolve())).hexdigest()[:8]
    return SHARED_MEMORY_DIRECTORY / f"runctl-ring-{digest}@{server_directory.name}@{process_name}"


def list_ring_directories(server_directory: Path) -> set[Path]:
    """If the name of `server_directory` is "*", return those of all servers in its parent."""
    return set(SHARED_MEMORY_DIRECTORY.glob(get_ring_directory(server_directory, "*").name))


def delete_directories(paths: Iterable[Path]) -> None:
    for path in paths:
        shutil.rmtree(path, ignore_errors=True)
