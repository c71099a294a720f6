"""The direct path, on which alerts and transitions reach the writers without a controller.

API server --DeliverWindows--> agent --SetWindows--> readout process --CheckEpochs--> storage node

A readout process sends ShareWindows to its peers, and so does an API server to the processes of a silent agent.
"""

from msgspec import Struct

from runctl.model.control import Alert
from runctl.model.identifiers import Epoch, Incarnation, SlotId
from runctl.model.schedule import Proposal, Window
from runctl.model.ticks import Tick
from runctl.protocol.base import Message, Request
from runctl.protocol.membership import ScheduleUpdate


class DeliveryReceipt(Message):
    # The delivered acceptance or, instead of a provisional one, the acceptance of its ID that the agent already held.
    alert: Alert | None
    # The slots whose writers on this server have confirmed everything that the request delivered.
    slots: list[SlotId] = []
    # Whether `alert` is on the agent's disk.
    is_synced: bool = True
    # All slots for which those writers have a lease, in any role.
    leased_slots: list[SlotId] = []


class DeliverWindows(Request[DeliveryReceipt]):
    """From an API server or a local daemon to an agent: an alert, a schedule that etcd has committed, or a proposal."""

    alert: Alert | None = None
    # Whether the reply waits for the agent's disk. The agent syncs `alert` in either case.
    needs_sync: bool = False
    update: ScheduleUpdate | None = None
    # If false, the agent replies at once with no slots, and tells its writers afterwards.
    needs_confirmation: bool = True
    # The sender's cluster clock. The agent's own may precede a step of the detector time.
    present_tick: Tick | None = None
    proposal: Proposal | None = None
    # Its sender may still refuse it, so the agent only passes it to its writers, and tells no declared process.
    expiring_alert: Alert | None = None
    # The slots to confirm. With None, each writer confirms those that it owns.
    slots: list[SlotId] | None = None


class HeldSlots(Message):
    """The slots that a readout process can save with the windows in force, under epochs that storage still admits."""

    slots: list[SlotId]
    # All slots that a later request could have it confirm.
    leased_slots: list[SlotId] = []


class SetWindows(Request[HeldSlots]):
    """From an agent to its readout processes."""

    # They cover all the alerts that the agent holds.
    alert_windows: list[Window]
    # The receiver ignores it if it has a schedule with that version or a higher one.
    update: ScheduleUpdate | None = None
    # If false, the reply lists no slots, and storage is not asked.
    needs_confirmation: bool = False
    # The alert that the reply confirms.
    alert: Alert | None = None
    proposals: list[Proposal] = []
    # As in DeliverWindows.
    slots: list[SlotId] | None = None


class ShareWindows(Message):
    """To a readout process, which may not get these from its agent."""

    alerts: list[Alert]
    update: ScheduleUpdate | None = None
    proposals: list[Proposal] = []


class ProposeWindows(Message):
    """From the run controller to an agent, before it commits a transition that opens a window."""

    proposal: Proposal


class WithdrawProposals(Message):
    """From a readout process, through its agent, to the run controller: raise the schedule's version to `version`."""

    version: int


class SlotEpoch(Struct, frozen=True, array_like=True, gc=False):
    slot: SlotId
    epoch: Epoch


class EpochStatus(Message):
    # None if the disk has failed.
    boot_id: Incarnation | None
    retired_epochs: list[SlotEpoch]


class CheckEpochs(Request[EpochStatus]):
    """From a writer to a storage node: which of `epochs` has a fence retired? The reply does not wait for the disk."""

    epochs: list[SlotEpoch]
    # The alert that the writer is about to confirm. The node gives it to its own agent.
    alert: Alert | None = None
