"""The version of the key schema."""

from runctl.etcd.keys import ROOT_PREFIX, Table

FORMAT_VERSION = 1
FORMAT = Table(ROOT_PREFIX + "format", int)


class StoreFormatError(Exception):
    """The keys were written by a later release."""


def check_format_version(version: int, source: str) -> None:
    if version > FORMAT_VERSION:
        raise StoreFormatError(
            f"{source} has key format version {version}, but this release reads up to version {FORMAT_VERSION}; "
            "upgrade runctl"
        )
