"""Reads a storage node's directory without the node. It changes nothing, and is safe while the node runs."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from runctl.model.blocks import LogId
from runctl.model.chunks import Chunk, is_chunk_intact
from runctl.storage.log_format import (
    LOG_DIRECTORY_NAME,
    Commit,
    UnreadableRegion,
    iterate_chunks,
    parse_file_number,
    parse_log,
)
from runctl.storage.version_1 import DumpStreams


class StoredChunk(NamedTuple):
    log_id: LogId
    chunk: Chunk
    is_intact: bool
    path: Path
    # The file offset of `chunk.data`.
    offset: int


def list_log_files(node_directory: Path) -> list[Path]:
    """Return the log files in write order."""
    paths = (node_directory / LOG_DIRECTORY_NAME).glob("*")
    return sorted(path for path in paths if parse_file_number(path.name) is not None)


def read_log_file(path: Path, dump_streams: DumpStreams | None = None) -> Iterator[Commit | UnreadableRegion]:
    """Yield the file's content in write order, or nothing if trimming has deleted it. Chunks are not verified."""
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        return
    yield from parse_log(int(path.stem), memoryview(data), dump_streams or {})


def iterate_stored_chunks(node_directory: Path, dump_streams: DumpStreams | None = None) -> Iterator[StoredChunk]:
    """Yield every chunk in write order. Chunks may overlap, and the node serves the last copy of each tick."""
    for path in list_log_files(node_directory):
        for item in read_log_file(path, dump_streams):
            if isinstance(item, Commit):
                for log_id, chunk, offset in iterate_chunks(item):
                    yield StoredChunk(log_id, chunk, is_chunk_intact(chunk), path, offset)
