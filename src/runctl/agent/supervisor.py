"""Reconciles the set of a server's processes with the declared one."""

import asyncio
import contextlib
import logging
from collections.abc import Iterable

from runctl.agent.monitor_client import MonitorClient
from runctl.agent.monitor_protocol import MonitorStatus, ProcessIdentity
from runctl.agent.supervised_process import SupervisedProcess, SupervisionContext
from runctl.model.processes import DesiredRunState
from runctl.node.signals import Broadcast

logger = logging.getLogger(__name__)

ADOPTION_TIMEOUT_S = 5.0


async def discover_processes(
    addresses: Iterable[str],
) -> tuple[list[MonitorStatus], list[asyncio.Task[MonitorStatus | None]]]:
    """Return the processes that the monitors of an earlier agent still run, and the queries of stalled monitors."""

    async def fetch_status(address: str) -> MonitorStatus | None:
        with contextlib.suppress(OSError), contextlib.closing(await MonitorClient.connect(address)) as monitor:
            if status := await monitor.receive_status():
                logger.info("adopting %s with pid=%d", status.identity.name, status.pid)
                return status
        return None

    if queries := [asyncio.create_task(fetch_status(address)) for address in addresses]:
        await asyncio.wait(queries, timeout=ADOPTION_TIMEOUT_S)
    statuses = [status for query in queries if query.done() and (status := query.result())]
    return statuses, [query for query in queries if not query.done()]


class Supervisor:
    """Cancelling `tasks` leaves the processes running."""

    def __init__(self, context: SupervisionContext, group: asyncio.TaskGroup, adopted: list[MonitorStatus]) -> None:
        self.processes: dict[str, SupervisedProcess] = {}
        self.tasks: set[asyncio.Task[None]] = set()
        self._context = context
        self._group = group
        self._declared = {status.identity.name: status.identity for status in adopted}
        self._run_states: dict[str, DesiredRunState] = {}
        self._is_shutting_down = self._are_daemons_stopped = False
        self._process_ended = Broadcast()
        for status in adopted:
            self._start_process(status.identity, status)

    def declare_processes(self, identities: Iterable[ProcessIdentity]) -> None:
        identities = [identity for identity in identities if identity.replica or not self._are_daemons_stopped]
        declared = {} if self._is_shutting_down else {identity.name: identity for identity in identities}
        for name in self._declared.keys() - declared.keys():
            self._run_states.pop(name, None)
        self._declared = declared
        self._reconcile()

    async def stop_late_process(self, query: asyncio.Task[MonitorStatus | None]) -> None:
        """Stop the process of a monitor that answers after the adoption, unless it has been declared since."""
        if (status := await query) and status.identity.name not in self.processes:
            self._start_process(status.identity, status)
            self._reconcile()

    def follow_run_states(self, states: dict[str, DesiredRunState]) -> None:
        self._run_states |= states
        for name, desired in states.items():
            if process := self.processes.get(name):
                process.follow_run_state(desired)

    def announce_dump(self) -> None:
        for process in self.processes.values():
            process.send_dump()

    def is_working(self, name: str) -> bool:
        return name in self.processes and self.processes[name].is_working()

    async def stop_daemons(self) -> None:
        """The replicas keep running, for the next agent to adopt."""
        self.declare_processes([identity for identity in self._declared.values() if identity.replica])
        self._are_daemons_stopped = True
        await self._process_ended.wait_until(lambda: all(item.identity.replica for item in self.processes.values()))

    async def stop_processes(self) -> None:
        self._is_shutting_down = True
        self.declare_processes(())
        await self._process_ended.wait_until(lambda: not self.processes)

    def _reconcile(self) -> None:
        """A changed process starts only after its predecessor's tree has ended, and so has released its ports."""
        for name, process in self.processes.items():
            if not process.is_removed and self._declared.get(name) != process.identity:
                logger.info("stopping %s", name)
                process.remove()
        for name, identity in self._declared.items():
            if name not in self.processes:
                self._start_process(identity)
        self._context.report_change()

    def _start_process(self, identity: ProcessIdentity, adopted: MonitorStatus | None = None) -> None:
        process = self.processes[identity.name] = SupervisedProcess(self._context, identity, adopted)
        if desired := self._run_states.get(identity.name):
            process.follow_run_state(desired)
        task = self._group.create_task(self._run_process(process))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def _run_process(self, process: SupervisedProcess) -> None:
        await process.run()
        del self.processes[process.identity.name]
        del self._context.ports.ports_by_replica[process.identity.name]
        self._process_ended.notify()
        self._reconcile()
