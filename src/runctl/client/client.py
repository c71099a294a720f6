"""The typed client: one base class per topic."""

from runctl.client.events import EventMethods
from runctl.client.locks import LockMethods
from runctl.client.slots import SlotMethods
from runctl.client.tokens import TokenMethods


class Client(
    EventMethods,
    LockMethods,
    SlotMethods,
    TokenMethods,
):
    """A synchronous client of the HTTP API. Its methods raise the errors of `runctl.api.errors`."""
