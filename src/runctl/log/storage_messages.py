"""The actions that replication asks of `StorageClient`, and the events with which that answers."""

from collections.abc import Mapping
from typing import Protocol

from msgspec import Struct

from runctl.log.batches import PendingAppend
from runctl.model.identifiers import Address
from runctl.protocol.storage import Append, AppendReply


class ConnectNodes(Struct, frozen=True):
    """Keep exactly these storage nodes connected."""

    addresses: Mapping[str, Address]


class SendAppend(Struct, frozen=True):
    append: PendingAppend
    request: Append


class SendProbe(Struct, frozen=True):
    node: str
    request: Append


class NodeConnectionChanged(Struct, frozen=True):
    node: str
    is_connected: bool


class AppendFinished(Struct, frozen=True):
    append: PendingAppend
    # None if the call has failed.
    reply: AppendReply | None
    # The node has refused the whole message, because its queue is full.
    is_refused: bool = False


class ProbeFinished(Struct, frozen=True):
    node: str
    # None if the call has failed.
    reply: AppendReply | None


StorageAction = ConnectNodes | SendAppend | SendProbe
StorageEvent = NodeConnectionChanged | AppendFinished | ProbeFinished


class StorageOutbox(Protocol):
    """Any list of actions that accepts those for storage."""

    def append(self, action: StorageAction, /) -> None: ...
