"""The version of the key schema."""

from typing import TypeVar

import msgspec

from runctl.etcd.keys import ROOT_PREFIX, Table
from runctl.node.files import decode_format_version

DocumentT = TypeVar("DocumentT")

FORMAT_VERSION = 1
FORMAT = Table(ROOT_PREFIX + "format", int)


class StoreFormatError(Exception):
    """The keys were written by a later release."""


def decode_versioned(content: bytes, document_type: type[DocumentT], source: str) -> DocumentT:
    """Decode a JSON file that holds values of the store, unless its `format_version` is newer."""
    check_format_version(decode_format_version(content), source)
    return msgspec.json.decode(content, type=document_type)


def check_format_version(version: int, source: str) -> None:
    if version > FORMAT_VERSION:
        raise StoreFormatError(
            f"{source} has key format version {version}, but this release reads up to version {FORMAT_VERSION}; "
            "upgrade runctl"
        )
