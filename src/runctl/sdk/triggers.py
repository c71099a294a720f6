"""Trigger decisions from declared processes, which need `api_role: alert` or `operator`."""

from collections.abc import Iterable
from functools import cache
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from runctl.api.schemas.triggers import TriggerResult
    from runctl.client.triggers import DecisionFields, TriggerMethods


@cache
def _get_client() -> "TriggerMethods":
    # Hundreds of processes import the SDK, and most never load the client.
    from runctl.client.triggers import TriggerMethods

    return TriggerMethods.from_file()


def send_triggers(decisions: "Iterable[DecisionFields]") -> "list[TriggerResult]":
    """Call `Client.send_triggers` with the credentials that the agent gave this process."""
    return _get_client().send_triggers(decisions)


async def send_triggers_async(decisions: "Iterable[DecisionFields]") -> "list[TriggerResult]":
    """Like `send_triggers`, without blocking the event loop."""
    return await _get_client().send_triggers_async(decisions)
