"""The recording of alerts that the agents hold, and the progress that views of runs and dumps need."""

from msgspec import Struct

from runctl.model.control import Alert, AlertRecord
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import Tick
from runctl.protocol.base import Message, Request


class SetKeepalive(Message):
    """From an API server to an agent, for a connection that is idle between alerts."""

    interval_s: float


class AlertLookup(Message):
    # The record of the alert's ID, if etcd has one.
    record: AlertRecord | None
    is_muted: bool


class LookUpAlert(Request[AlertLookup]):
    """To the run controller, from an API server to which etcd has not answered."""

    alert: Alert


class AlertRecordList(Message):
    # For each of the request's alerts, the record of its ID, or None if there is none yet.
    records: list[AlertRecord | None]


class RecordAlerts(Request[AlertRecordList]):
    """From an API server to the run controller. The reply waits for the next batch, or for a timeout."""

    alerts: list[Alert]


class UnrecordedAlerts(Message):
    alerts: list[Alert]


class GetUnrecordedAlerts(Request[UnrecordedAlerts]):
    """From an API server to an agent: the alerts that it holds and that no controller has confirmed as recorded."""


class AlertStatusList(Message):
    # The reported alerts that etcd is not known to record.
    unrecorded: list[Alert]
    # The alerts that the agent no longer needs to hold.
    expired: list[Alert]


class ReportAlerts(Request[AlertStatusList]):
    """From an agent to the run controller: every alert that it holds."""

    alerts: list[Alert]


class LogProgress(Struct, array_like=True, gc=False):
    slot: SlotId
    stream: Stream
    saved_tick: Tick
    # The `pending`, `ring_overrun` and recent `not_requested` ranges that the loss index may lack.
    skipped: list[Gap]
    # If False, the `pending` ranges and the ticks from `saved_tick` on may be saved already.
    is_current: bool = True
    # The log is being rebuilt, and no fence has shown yet which trims the older store has forgotten.
    awaits_fence: bool = False


class LogProgressList(Message):
    present_tick: Tick | None
    logs: list[LogProgress]


class GetLogProgress(Request[LogProgressList]):
    # `skipped` omits the records that end before this tick.
    start_tick: Tick
