"""The messages by which restarted storage nodes and writers regain their leases without a controller.

writer --ShareLeases--> each node of its nodesets --ShareLeases--> the other nodes, while it rejoins or the writer is
absent, and --RestoreLeases--> the absent writer's address
"""

from msgspec import Struct

from runctl.model.identifiers import CellId, Epoch, Incarnation, SlotId
from runctl.model.leases import Lease
from runctl.protocol.base import Done, Message, Request
from runctl.protocol.leases import Assignment
from runctl.protocol.membership import ScheduleUpdate
from runctl.protocol.storage import FenceEntry, LogInventory


class WriterRecord(Struct, frozen=True):
    """What the successor of the readout process `node` needs. It may be old: fences and grants decide what is valid."""

    node: str
    assignments: dict[CellId, Assignment] = {}
    schedule_update: ScheduleUpdate | None = None


class LeaseState(Struct, array_like=True):
    # All fences of the lease's slot that the node knows.
    fence: FenceEntry
    # The highest epoch of the lease that the node knows to be granted.
    granted_epoch: Epoch
    # The node has the boot ID that the lease lists, or has rejoined the lease in its present boot.
    is_ready: bool


class LeaseStates(Message):
    boot_id: Incarnation
    # For each lease that the writer has in the request's record.
    states: dict[SlotId, LeaseState]


class ShareLeases(Request[LeaseStates]):
    record: WriterRecord
    # The writer's own record replaces the node's, and the request's connection shows whether the writer is present.
    is_from_writer: bool = False


class ShareSchedule(Message):
    """From the writer `node`: its record has this schedule now."""

    node: str
    update: ScheduleUpdate


class RestoreLeases(Request[Done]):
    record: WriterRecord


class RefillInventory(Message):
    # All that the node holds, with the admissions.
    logs: list[LogInventory]
    # The leases that list the node, and that it does not know to be retired.
    leases: list[tuple[SlotId, Lease]]


class GetRefillInventory(Request[RefillInventory]):
    """From a restarted storage node that looks for missing copies."""
