"""Puts the defect that RUNCTL_TEST_MUTATION names into every process that has this directory on its PYTHONPATH."""

import os


def remove_epoch_check():
    """Storage applies the ticks of a fence, but admits appends of any epoch."""
    from msgspec.structs import replace

    from runctl.storage.fences import FenceTable

    add_fence = FenceTable.add_fence
    FenceTable.add_fence = lambda table, entry: add_fence(table, replace(entry, retired_epochs=[]))


def remove_fences():
    """Storage answers a fence without applying it."""
    from runctl.storage.fences import FenceTable

    FenceTable.add_fence = lambda table, entry: None


def hide_slot_conditions():
    """No condition of a slot lowers health or refuses a run."""
    from runctl.node.controller_client import ControllerClient
    from runctl.protocol.queries import HealthReport

    call = ControllerClient.call

    async def call_and_filter_conditions(*arguments):
        reply = await call(*arguments)
        if isinstance(reply, HealthReport):
            reply.conditions[:] = [condition for condition in reply.conditions if not condition.slots]
        return reply

    ControllerClient.call = call_and_filter_conditions


def shorten_lookback():
    """Every alert's window starts 2 s late, in its reply and in its record alike."""
    from msgspec.structs import replace

    from runctl.model.ticks import TICKS_PER_SECOND
    from runctl.runs import dumps

    build_alert = dumps.build_alert

    def build_short_alert(*arguments):
        alert = build_alert(*arguments)
        return replace(alert, start_tick=alert.start_tick + 2 * TICKS_PER_SECOND)

    dumps.build_alert = build_short_alert


if mutation_name := os.environ.get("RUNCTL_TEST_MUTATION"):
    globals()[mutation_name]()
