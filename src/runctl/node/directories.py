"""Where each daemon keeps its files."""

from pathlib import Path

from runctl.model.spec import DiskSpec, NodeSpec

ROOT_DIRECTORY = Path("/")


def resolve_disk_path(disk: DiskSpec, server_directory: Path, root_directory: Path = ROOT_DIRECTORY) -> Path:
    """An absolute path starts at `root_directory`, which differs from "/" only on a simulated server."""
    return root_directory / disk.path.lstrip("/") if disk.path.startswith("/") else server_directory / disk.path


def resolve_node_directory(node: NodeSpec, server_directory: Path, root_directory: Path = ROOT_DIRECTORY) -> Path:
    return resolve_disk_path(node.disk, server_directory, root_directory) / node.name
