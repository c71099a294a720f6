"""The step that runs where the disks are. Its result grows with the number of logs and files, not with the data."""

import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from multiprocessing import get_context
from pathlib import Path

from msgspec import Struct

from runctl.archive.repository import read_released_files
from runctl.model.archive import ArchiveFile
from runctl.model.blocks import LogId
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import MIN_TICK, Tick, convert_time_to_tick
from runctl.sim.audit.content import ContentRange
from runctl.sim.audit.file_digest import FileComparer, FileDigest
from runctl.sim.frontend.ledger import Ledger
from runctl.sim.frontend.settings import StreamTraffic
from runctl.storage.offline import list_log_files

MAX_WORKER_COUNT = 24


class NodeDigest(Struct):
    node: str
    files: list[FileDigest]
    released_files: list[ArchiveFile]


class MachineDigest(Struct):
    # The traffic with which the bytes were compared. The merge checks it against the ledgers.
    traffic: list[StreamTraffic]
    nodes: list[NodeDigest]
    ledgers: list[Ledger] = []
    traces: list[tuple[LogId, list[ContentRange]]] = []
    # The machine's wall clock before the first file was listed.
    scan_tick: Tick = MIN_TICK


def find_node_directories(server_directories: Iterable[Path], kind: NodeKind) -> list[Path]:
    """The directory of a disk's storage node may be at any depth."""
    patterns = (f"{kind}-*/", f"**/{kind}-*@*/")
    return sorted(
        {path for directory in server_directories for pattern in patterns for path in directory.glob(pattern)}
    )


def digest_nodes(node_directories: Sequence[Path], traffic: list[StreamTraffic]) -> MachineDigest:
    """Digest the directories of storage nodes and archivers. This forks, so call it from a single-threaded process."""
    scan_tick = convert_time_to_tick(datetime.now(UTC))
    paths = {
        directory: [*list_log_files(directory), *sorted(directory.glob("files/*.hdf5"))]
        for directory in node_directories
    }
    all_paths = [path for node_paths in paths.values() for path in node_paths]
    worker_count = max(1, min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)), len(all_paths)))
    comparer = FileComparer(traffic)
    if all_paths:
        comparer.preload_noise()
    with ProcessPoolExecutor(worker_count, get_context("fork"), _start_worker, (comparer,)) as pool:
        digests = dict(zip(all_paths, pool.map(_digest_file, all_paths), strict=True))
    nodes = [
        NodeDigest(directory.name, [digests[path] for path in node_paths], read_released_files(directory))
        for directory, node_paths in paths.items()
    ]
    return MachineDigest(traffic, nodes, scan_tick=scan_tick)


_worker_comparer: FileComparer


def _start_worker(comparer: FileComparer) -> None:
    global _worker_comparer
    _worker_comparer = comparer
    # The cluster under audit may share this machine's cores.
    os.nice(19)


def _digest_file(path: Path) -> FileDigest:
    return _worker_comparer.digest_file(path)
