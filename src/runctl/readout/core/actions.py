"""What a writer's core asks of its shell. The actions for storage are in `runctl.log.storage_messages`."""

from collections.abc import Mapping

from msgspec import Struct

from runctl.log.batches import Batch
from runctl.log.storage_messages import StorageAction
from runctl.model.identifiers import Address
from runctl.model.spec import SlotSpec
from runctl.protocol.base import Message
from runctl.protocol.frontend import RingRead
from runctl.protocol.leases import PeerHeartbeat, ReportProgress


class MonitorFrontends(Struct, frozen=True):
    """Track the faults of exactly these slots."""

    slots_by_frontend: Mapping[Address, list[SlotSpec]]


class RingRequest(Struct, frozen=True):
    """Send one request to a front-end, and answer with `ReadFinished`. Without `reads`, it shows clock and faults."""

    frontend: Address
    # Each connection has at most one request in flight.
    connection_index: int
    reads: list[RingRead]


class ConnectPeers(Struct, frozen=True):
    """Keep exactly these readout processes connected."""

    addresses: Mapping[str, Address]


class SendToPeer(Struct, frozen=True):
    """`message` is dropped if the peer is not connected."""

    node: str
    message: Message


class SendHeartbeat(Struct, frozen=True):
    addresses: list[Address]
    heartbeat: PeerHeartbeat


class SetPeerPolling(Struct, frozen=True):
    """While `is_polled`, the peer's reports wait until `WriterCore.needs_inputs`, and do not wake this process."""

    node: str
    is_polled: bool


class TraceSave(Struct, frozen=True):
    """A copyset has synced `batch`."""

    batch: Batch


class ExpediteProgress(Struct, frozen=True):
    """The controllers must hear of a change at once, so `ProgressDue` should not wait for its interval."""


class SendProgress(Struct, frozen=True):
    report: ReportProgress


Action = (
    MonitorFrontends
    | RingRequest
    | StorageAction
    | ConnectPeers
    | SendToPeer
    | SendHeartbeat
    | SetPeerPolling
    | TraceSave
    | ExpediteProgress
    | SendProgress
)
