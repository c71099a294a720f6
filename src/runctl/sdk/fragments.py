"""Saved and live fragments for declared processes."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from runctl.sdk.hooks import get_replica

if TYPE_CHECKING:
    from runctl.model.blocks import SavedFragment
    from runctl.model.gaps import Gap
    from runctl.model.identifiers import StreamName
    from runctl.sdk.slot_follower import SlotFollower


def follow_slot(
    slot: int, stream: str = "reduced", start_tick: int | None = None, pending_timeout_s: float | None = None
) -> "Iterator[SavedFragment | Gap]":
    """Call `Client.follow_slot` with the credentials that the agent gave this process."""
    # Hundreds of processes import the SDK, and most never load the client.
    from runctl.client.client import Client
    from runctl.model.identifiers import Stream

    return Client.from_file().follow_slot(slot, Stream(stream), start_tick, pending_timeout_s)


def follow_slots(
    slots: str | None = None, stream: "StreamName" = "reduced", *, live: bool = False, require_checkpoint: bool = True
) -> "SlotFollower":
    """Follow this replica's share of `slots`, such as "0-149". The default is the process's partition, or all.

    With `live`, fragments come from the rings, whether or not a run saves them. Without `require_checkpoint`, a start
    does not wait for etcd: it begins with an empty `state`, and returns to the checkpoint once that can be read.
    """
    from msgspec.structs import replace

    from runctl.client.replicas import ReplicaMethods
    from runctl.client.settings import load_client_settings, resolve_settings_path
    from runctl.sdk.allocator import use_one_malloc_arena
    from runctl.sdk.slot_follower import SlotFollower

    use_one_malloc_arena()
    replica_index, settings = get_replica().index, load_client_settings()
    # Each replica prefers another API server, which spreads the data over them.
    first = replica_index % len(settings.endpoints)
    settings = replace(settings, endpoints=settings.endpoints[first:] + settings.endpoints[:first])
    client = ReplicaMethods(settings, settings_path=resolve_settings_path())
    return SlotFollower(client, slots, stream, live=live, require_checkpoint=require_checkpoint)
