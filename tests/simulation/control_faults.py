"""Faults of the control plane that follow a transition at once. Each is a generator, like those in `faults`."""

import asyncio
import contextlib
import logging

from runctl.api.errors import OutcomeUnknownError
from runctl.model.control import RunSettings
from runctl.model.identifiers import NodeKind
from runctl.runs import transitions
from tests.simulation.alert_path import get_api_servers
from tests.simulation.virtual_cluster import PARTITION

logger = logging.getLogger(__name__)

# The CPU time of one callback of a controller's event loop: a usual one, and one that saturates the controller.
CALLBACK_COST_S = 0.00005
SATURATING_CALLBACK_COST_S = 0.002
# Long enough for the writers to close a window, and for a stop to finish.
CLOSED_WINDOW_S = 0.5


def limit_cpu(cluster, names, cpu_share, callback_cost_s=CALLBACK_COST_S):
    """Charge `callback_cost_s` for everything that the processes do, and give them `cpu_share` of a core."""
    logger.info("%s have cpu_share=%s and callback_cost_s=%s", names, cpu_share, callback_cost_s)
    processes = [cluster.processes[name] for name in names]
    for process in processes:
        process.cpu_share, process.callback_cost_s = cpu_share, callback_cost_s
    yield
    for process in processes:
        process.cpu_share, process.callback_cost_s = 1.0, 0.0


def throttle_nodes(cluster, names, running_s):
    """As with `sim fault slow-cpu`, the processes run for only `running_s` of every 100 ms."""
    processes = [cluster.processes[name] for name in names]

    async def throttle_process(process):
        while True:
            process.is_paused = True
            await asyncio.sleep(0.1 - running_s)
            process.resume()
            await asyncio.sleep(running_s)

    throttles = [cluster.loop.create_task(throttle_process(process)) for process in processes]
    yield
    for process, throttle in zip(processes, throttles, strict=True):
        throttle.cancel()
        process.resume()


def starve_active_controller(cluster):
    name = cluster.random.choice(cluster.list_active_controllers())
    return limit_cpu(cluster, [name], cluster.random.choice([0.002, 0.01, 0.02]))


def limit_all_controllers(cluster, cpu_share, callback_cost_s=CALLBACK_COST_S):
    return limit_cpu(cluster, cluster.list_names(NodeKind.CONTROLLER), cpu_share, callback_cost_s)


def starve_all_controllers(cluster):
    return limit_all_controllers(cluster, cluster.random.choice([0.00005, 0.0002, 0.002, 0.01, 0.1]))


def saturate_all_controllers(cluster):
    return limit_all_controllers(cluster, 1.0, SATURATING_CALLBACK_COST_S)


def start_run(change):
    transitions.start_run(change, PARTITION, RunSettings(), [])


def stop_run(change):
    transitions.stop_run(change, PARTITION, None)


def pause_run(change):
    transitions.pause_run(change, PARTITION, None)


def resume_run(change):
    transitions.resume_run(change, PARTITION, None)


def open_window_before(cluster, fault):
    """Stop or pause the run, start or resume it, and begin `fault` at the instant at which that is committed."""
    api_server = cluster.random.choice(get_api_servers(cluster))
    close_window, open_window = cluster.random.choice([(stop_run, start_run), (pause_run, resume_run)])
    repairs = contextlib.ExitStack()

    def begin_fault():
        next(fault)
        repairs.callback(next, fault, None)

    async def send_commands():
        with contextlib.suppress(OutcomeUnknownError):
            # A dump can defer the first command, and another operator can send the second one earlier.
            while True:
                await api_server.commit_change(close_window)
                await asyncio.sleep(CLOSED_WINDOW_S)
                if await api_server.commit_change(open_window, on_commit=begin_fault):
                    return

    commands = cluster.loop.create_task(send_commands())
    yield
    if not commands.cancel():
        commands.result()
    repairs.close()
