"""The version check of every stored format."""

from typing import TypeVar

import msgspec

DocumentT = TypeVar("DocumentT")


class UnsupportedFormatError(Exception):
    """A later release wrote the data. It is no ValueError, so that nothing discards the data as damaged."""


class _VersionHeader(msgspec.Struct):
    format_version: int = 1


def check_format_version(version: int, max_version: int, source: object) -> None:
    if version > max_version:
        raise UnsupportedFormatError(
            f"{source} has format_version={version}, but this release reads up to version {max_version}; upgrade runctl"
        )


def decode_versioned(content: bytes, document_type: type[DocumentT], max_version: int, source: object) -> DocumentT:
    """Decode a JSON object. Its `format_version` is checked first, because a later release may change any field."""
    check_format_version(msgspec.json.decode(content, type=_VersionHeader).format_version, max_version, source)
    return msgspec.json.decode(content, type=document_type)
