"""The entry point of both kinds of controller."""

import asyncio
import gc

from runctl.controller.cell.process import CellController
from runctl.controller.run.process import RunController
from runctl.etcd.client import open_store
from runctl.etcd.monitor import KEEPALIVE_PROBE_INTERVAL_S, SPARE_PROBE_INTERVAL_S
from runctl.etcd.store import Store
from runctl.node.context import NodeContext
from runctl.recovery.rollback_detector import STATE_FILE, ObservedState, load_observed_state


def create_controller(context: NodeContext, store: Store, state: ObservedState) -> RunController | CellController:
    if context.node.controlled_cell is None:
        return RunController(context, store, state)
    return CellController(context, store, state, context.node.controlled_cell)


async def run_daemon(context: NodeContext) -> None:
    state_path = context.directory / STATE_FILE
    # Only a run controller reports the health of etcd's members.
    interval_s = SPARE_PROBE_INTERVAL_S if context.node.controlled_cell is None else KEEPALIVE_PROBE_INTERVAL_S
    async with open_store(context, interval_s) as store, asyncio.TaskGroup() as group:
        controller = create_controller(context, store, load_observed_state(state_path))
        # A term's reconcilers refer to each other, and hold about 10 kB per slot. With the control plane's threshold,
        # Python would collect them only after hours. A controller that has just lost its term has time for the pause.
        controller.on_term_end = gc.collect
        group.create_task(controller.rollback_detector.save_changes(state_path))
        await controller.run()
