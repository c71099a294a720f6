"""Run-state hooks, addresses and saved fragments for declared processes."""

from runctl.sdk.addresses import follow_addresses, get_listen_address, resolve_process
from runctl.sdk.dumps import Dump, follow_dumps
from runctl.sdk.fragments import follow_slot, follow_slots
from runctl.sdk.hooks import Replica, Run, RunStateHooks, follow_run_state, get_replica
from runctl.sdk.triggers import send_triggers, send_triggers_async

__all__ = [
    "Dump",
    "Replica",
    "Run",
    "RunStateHooks",
    "follow_addresses",
    "follow_dumps",
    "follow_run_state",
    "follow_slot",
    "follow_slots",
    "get_listen_address",
    "get_replica",
    "resolve_process",
    "send_triggers",
    "send_triggers_async",
]
