"""The encoding of a manifest, which is also that of one line of the release log.

A recovery of etcd trims the ranges of these records underground, so one wrong digit could discard unarchived data.
"""

import contextlib
import hashlib
import logging
from pathlib import Path
from typing import NamedTuple

import msgspec

from runctl.archive.hdf5_reader import Hdf5Reader
from runctl.archive.hdf5_writer import FORMAT_VERSION
from runctl.model.archive import ArchiveFile
from runctl.model.checksums import compute_crc32c
from runctl.model.formats import decode_versioned

logger = logging.getLogger(__name__)


class _Record(msgspec.Struct):
    format_version: int
    file: msgspec.Raw
    # The CRC-32C of the bytes of `file`, seeded with `format_version`. Releases up to 0.3.0 wrote none.
    crc32c: int | None = None


class Manifest(NamedTuple):
    file: ArchiveFile
    has_checksum: bool


def encode_manifest(file: ArchiveFile) -> bytes:
    content = msgspec.json.encode(file)
    return msgspec.json.encode(_Record(FORMAT_VERSION, msgspec.Raw(content), compute_crc32c(content, FORMAT_VERSION)))


def decode_manifest(data: bytes, path: Path) -> Manifest | None:
    """Return None if `data` is malformed or fails its checksum."""
    try:
        # A record that passes with this release's seed is not of a later release, even if its version digit is damaged.
        with contextlib.suppress(msgspec.ValidationError):
            record = msgspec.json.decode(data, type=_Record)
            if record.crc32c == compute_crc32c(bytes(record.file), FORMAT_VERSION):
                return Manifest(msgspec.json.decode(record.file, type=ArchiveFile), has_checksum=True)
        record = decode_versioned(data, _Record, FORMAT_VERSION, path)
        if record.crc32c is None:
            return Manifest(msgspec.json.decode(record.file, type=ArchiveFile), has_checksum=False)
        logger.warning("ignoring a record in %s that does not match its crc32c=%d", path, record.crc32c)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.warning("ignoring a malformed record in %s: %s", path, error)
    return None


def read_manifest(path: Path) -> Manifest | None:
    try:
        return decode_manifest(path.read_bytes(), path)
    except FileNotFoundError:
        return None
    except OSError as error:
        logger.warning("ignoring the unreadable manifest %s: %s", path, error)
        return None


def correct_from_data_file(file: ArchiveFile, data_path: Path) -> ArchiveFile | None:
    """Return `file` with the ticks and slots in its HDF5 metadata, or None if the data file is damaged."""
    try:
        with contextlib.closing(Hdf5Reader(data_path)) as reader:
            start_tick, stop_tick = reader.read_tick_bounds()
            ranges = reader.read_file_ranges(file.stream, file.ranges)
    except Exception as error:
        # h5py reports damaged metadata with many exception types.
        logger.warning("cannot compare %s with its manifest: %s", data_path, error)
        return None
    corrected = msgspec.structs.replace(file, ranges=ranges, start_tick=start_tick, stop_tick=stop_tick)
    if corrected != file:
        with data_path.open("rb") as data_file:
            if hashlib.file_digest(data_file, "sha256").hexdigest() != file.sha256:
                return None
        logger.error("the manifest of %s has other ticks or slots than its data file, and is corrected", file.name)
    return corrected
