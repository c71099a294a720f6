"""How a process learns the cluster clock from a controller, active or not."""

from runctl.model.identifiers import Address, SlotId
from runctl.model.spec import NodeSpec
from runctl.model.ticks import Tick
from runctl.protocol.base import Message, Request
from runctl.protocol.frontend import RingData, SubmissionResults, SubmitDecisions


class ClusterTime(Message):
    # Bounds of the detector time when the reply was built.
    earliest_tick: Tick
    latest_tick: Tick
    # How long the sender's clock has run without a step.
    age_s: float
    # Whether losses may be derived from it.
    is_confirmed: bool


class GetClusterTime(Request[ClusterTime]):
    """It is refused by a controller that has no clock, and by a readout process that has none from a controller."""


class PollFrontend(Request[RingData]):
    """To a readout process, which reads the clock of a front-end that the sender may not reach itself."""

    address: Address


class RelayDecisions(Request[SubmissionResults]):
    """From an API server to a readout process, which passes `request` to a front-end that only it may reach."""

    address: Address
    request: SubmitDecisions


class WitnessList(Message):
    generation: int
    # None if the sender's witnesses are current.
    nodes: list[NodeSpec] | None


class GetWitnesses(Request[WitnessList]):
    """To a cell's active controller: which readout processes `server` should ask to poll the front-end of `slot`."""

    slot: SlotId
    server: str
    # That of the configuration from which the sender has its witnesses.
    generation: int
