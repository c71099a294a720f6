"""Run-state hooks and saved fragments for declared processes."""

from runctl.sdk.fragments import follow_slot, follow_slots
from runctl.sdk.hooks import Replica, Run, RunStateHooks, follow_run_state, get_replica

__all__ = ["Replica", "Run", "RunStateHooks", "follow_run_state", "follow_slot", "follow_slots", "get_replica"]
