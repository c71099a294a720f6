"""The typed client: one base class per topic."""

from runctl.client.alarms import AlarmMethods
from runctl.client.alerts import AlertMethods
from runctl.client.archive import ArchiveMethods
from runctl.client.config import ConfigMethods
from runctl.client.data import DataMethods
from runctl.client.dumps import DumpMethods
from runctl.client.events import EventMethods
from runctl.client.locks import LockMethods
from runctl.client.processes import ProcessMethods
from runctl.client.replicas import ReplicaMethods
from runctl.client.runs import RunMethods
from runctl.client.slots import SlotMethods
from runctl.client.status import StatusMethods
from runctl.client.storage import StorageMethods
from runctl.client.store import StoreMethods
from runctl.client.tokens import TokenMethods
from runctl.client.triggers import TriggerMethods


class Client(
    AlarmMethods,
    AlertMethods,
    ArchiveMethods,
    ConfigMethods,
    DataMethods,
    DumpMethods,
    EventMethods,
    LockMethods,
    ProcessMethods,
    ReplicaMethods,
    RunMethods,
    SlotMethods,
    StatusMethods,
    StorageMethods,
    StoreMethods,
    TokenMethods,
    TriggerMethods,
):
    """A synchronous client of the HTTP API. Its methods raise the errors of `runctl.api.errors`."""
