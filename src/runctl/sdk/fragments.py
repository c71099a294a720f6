"""Saved fragments for declared processes."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from runctl.model.blocks import SavedFragment
    from runctl.model.gaps import Gap


def follow_slot(
    slot: int, stream: str = "reduced", start_tick: int | None = None, pending_timeout_s: float | None = None
) -> "Iterator[SavedFragment | Gap]":
    """Call `Client.follow_slot` with the credentials that the agent gave this process."""
    # Hundreds of processes import the SDK, and most never load the client.
    from runctl.client.client import Client
    from runctl.model.identifiers import Stream

    return Client.from_file().follow_slot(slot, Stream(stream), start_tick, pending_timeout_s)
