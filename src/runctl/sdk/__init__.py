"""Run-state hooks for declared processes."""

from runctl.sdk.hooks import Replica, Run, RunStateHooks, follow_run_state, get_replica

__all__ = ["Replica", "Run", "RunStateHooks", "follow_run_state", "get_replica"]
