"""The version of the key schema."""

from typing import TypeVar

import msgspec

from runctl.etcd.keys import ROOT_PREFIX, Table

DocumentT = TypeVar("DocumentT")

FORMAT_VERSION = 1
FORMAT = Table(ROOT_PREFIX + "format", int)


class StoreFormatError(Exception):
    """The keys were written by a later release."""


class VersionHeader(msgspec.Struct):
    format_version: int


def decode_versioned(content: bytes, document_type: type[DocumentT], source: str) -> DocumentT:
    """Decode a JSON file that holds values of the store, unless its `format_version` is newer."""
    check_format_version(msgspec.json.decode(content, type=VersionHeader).format_version, source)
    return msgspec.json.decode(content, type=document_type)


def check_format_version(version: int, source: str) -> None:
    if version > FORMAT_VERSION:
        raise StoreFormatError(
            f"{source} has key format version {version}, but this release reads up to version {FORMAT_VERSION}; "
            "upgrade runctl"
        )
