"""The backup file: every key at one revision, as gzip-compressed JSON. It does not depend on the version of etcd."""

import gzip
import zlib

import msgspec

from runctl.etcd.format import FORMAT_VERSION
from runctl.model.formats import decode_versioned
from runctl.model.ticks import Tick


class Backup(msgspec.Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    cluster: str
    revision: int
    # The detector time of the backup, on the grid.
    tick: Tick
    # Each value is the JSON text that etcd holds.
    values: dict[str, str]


def encode_backup(backup: Backup) -> bytes:
    return gzip.compress(msgspec.json.encode(backup), compresslevel=3)


def decode_backup(content: bytes, source: str) -> Backup:
    """Raise ValueError if `content` is damaged or no backup, and UnsupportedFormatError if a later release wrote it."""
    try:
        return decode_versioned(gzip.decompress(content), Backup, FORMAT_VERSION, source)
    except (OSError, EOFError, zlib.error, ValueError) as error:
        raise ValueError(f"{source} is not an intact file from `runctl store backup`: {error}") from error
