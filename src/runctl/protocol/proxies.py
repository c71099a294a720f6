"""Between a writer that is behind and a readout process that transfers data for it."""

from runctl.model.extents import Extent
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, SlotId, Stream
from runctl.model.leases import Lease
from runctl.model.ticks import Tick
from runctl.protocol.base import Message, Request
from runctl.protocol.storage import Priority


class ProxyList(Message):
    generation: int
    # By node name.
    addresses: dict[str, Address]
    # The first of the request's slots, and those that have the same cabling.
    slots: list[SlotId]


class GetProxies(Request[ProxyList]):
    """From a writer whose configuration is outdated to its cell's controller, before it needs a proxy."""

    slots: list[SlotId]
    node: str
    server: str


class TransferResult(Message):
    """It may cover only a part of the requested range."""

    extents: list[Extent]
    # The gaps that the front-end sent.
    losses: list[Gap]
    is_epoch_stale: bool


class TransferTicks(Request[TransferResult]):
    """Read one range from the ring, and append it under the sender's `lease`. A process without room refuses."""

    slot: SlotId
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    priority: Priority
    frontend: Address
    lease: Lease
    # Of the storage nodes of `lease`.
    addresses: dict[str, Address]
    has_low_headroom: bool
