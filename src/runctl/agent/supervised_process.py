"""Keeps one process running: adopts or launches it, checks it, and restarts it with a backoff that never gives up."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import signal
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.agent.checks import CheckRunner
from runctl.agent.fork_server import ForkServer
from runctl.agent.launcher import AgentSettings, prepare_working_directory
from runctl.agent.monitor_client import MonitorClient
from runctl.agent.monitor_protocol import (
    ActiveDump,
    FollowRunState,
    Launch,
    MonitorStatus,
    ProcessIdentity,
    SetDump,
    SetReady,
    Terminate,
    build_socket_address,
)
from runctl.agent.ports import PortAllocator
from runctl.model.identifiers import NodeKind
from runctl.model.processes import DesiredRunState
from runctl.model.spec import PORT_OFFSETS, CheckSpec, ServerSpec
from runctl.node.process_tree import open_pidfd, signal_group
from runctl.node.signals import Signal
from runctl.protocol.processes import ProcessState, ProcessStatus

logger = logging.getLogger(__name__)

# By the number of consecutive failures. The last value repeats.
RESTART_DELAYS_S = (0.0, 0.0, 0.1, 0.25, 0.5, 1.0, 2.0, 4.0, 8.0)
# A process that fails after running for this long is restarted at once.
STABLE_UPTIME_S = 10.0
# After consecutive failures, a process is reported as in backoff until it has run for this long.
RECOVERED_UPTIME_S = 1.0
# These daemons do not register with the controllers, so an open port shows that they have started.
PORT_CHECKED_KINDS = (NodeKind.API, NodeKind.CONTROLLER)
API_CHECK = CheckSpec(interval_s=1.0, timeout_s=2.0, failure_threshold=2)


@dataclass(frozen=True)
class SupervisionContext:
    settings: AgentSettings
    server: ServerSpec
    fork_server: ForkServer
    ports: PortAllocator
    prepare_launch: Callable[[ProcessIdentity], Launch]
    find_active_dump: Callable[[], ActiveDump | None]
    report_exit: Callable[[str, int], None]
    report_failure: Callable[[str, str], None]
    report_change: Callable[[], None]


class SupervisedProcess:
    def __init__(self, context: SupervisionContext, identity: ProcessIdentity, adopted: MonitorStatus | None) -> None:
        self.identity = identity
        self.is_removed = False
        self._context = context
        self._loop = asyncio.get_running_loop()
        # Both are None between two launches.
        self._monitor: MonitorClient | None = None
        self._status = adopted
        self._desired: DesiredRunState | None = None
        self._is_ready = self._get_readiness_check() is None or bool(adopted and adopted.is_ready)
        self._sent_dump: ActiveDump | None = None
        self._is_crash_looping = False
        self._restart_count = adopted.restart_count if adopted else 0
        self._consecutive_failure_count = 0
        self._has_launch_failed = False
        self._is_unresponsive = False
        self._last_error = ""
        self._removed = Signal()
        context.ports.ports_by_replica[identity.name] = adopted.ports if adopted else {}
        if adopted and adopted.has_failed and adopted.has_exited:
            self._record_failure(adopted.last_error)

    def get_status(self) -> ProcessStatus:
        status, replica = self._status, self.identity.replica
        return ProcessStatus(
            name=self.identity.name,
            kind=self.identity.kind,
            server=self._context.settings.server_name,
            state=self._get_state(),
            pid=status.pid if status and not status.has_exited else None,
            restart_count=self._restart_count,
            last_error=self._last_error,
            software_version=status.software_version if status else "",
            epoch=replica.epoch if replica else None,
            run_state=status.run_state if status else None,
            next_run_state=status.next_run_state if status else None,
            is_scrapped=status is not None and status.is_scrapped,
            ports=status.ports if status else {},
            is_unresponsive=self._is_unresponsive,
            has_launch_failed=self._has_launch_failed,
        )

    def get_credentials_id(self) -> str | None:
        """Return None if the process is not running. It then loads the installed credentials when it starts."""
        return self._status.credentials_id if self._status and not self._status.has_exited else None

    def is_working(self) -> bool:
        """Return whether the process is ready and, if it follows run state, is in the current run."""
        status = self.get_status()
        is_behind = (
            status.run_state and self._desired and status.run_state.run_number != self._desired.target.run_number
        )
        return status.state is ProcessState.RUNNING and not is_behind

    def follow_run_state(self, desired: DesiredRunState) -> None:
        self._desired = desired
        self._send_desired_state()

    def send_dump(self) -> None:
        dump = self._context.find_active_dump()
        if self._monitor and self.identity.replica and dump != self._sent_dump:
            self._sent_dump = dump
            self._monitor.send_command(SetDump(dump))

    def restart(self, pid: int) -> None:
        if self._monitor and self._status and self._status.pid == pid:
            self._monitor.send_command(Terminate())

    def remove(self) -> None:
        """`run` returns when the process tree has ended."""
        self.is_removed = True
        self._removed.notify()
        if self._monitor:
            self._monitor.send_command(Terminate())

    async def run(self) -> None:
        # An adopted process must be stopped even if it was removed before this task began.
        while self._status or not self.is_removed:
            start_time = self._loop.time()
            try:
                has_failed = await self._supervise_once()
            except OSError as error:
                has_failed, self._has_launch_failed, self._status = True, True, None
                self._record_failure(f"could not be launched: {error}")
            self._monitor = self._status = None
            self._is_unresponsive = False
            if self.is_removed:
                return
            if not has_failed or self._loop.time() - start_time >= STABLE_UPTIME_S:
                self._consecutive_failure_count = 0
            self._consecutive_failure_count += has_failed
            self._is_crash_looping = self._consecutive_failure_count > 1
            self._restart_count += 1
            delay_s = RESTART_DELAYS_S[min(self._consecutive_failure_count, len(RESTART_DELAYS_S) - 1)]
            if has_failed:
                logger.warning("restarting %s in %g s: %s", self.identity.name, delay_s, self._last_error)
            self._context.report_change()
            await self._removed.wait(delay_s)

    def _get_state(self) -> ProcessState:
        if self.is_removed:
            return ProcessState.STOPPING
        if self._is_crash_looping:
            return ProcessState.BACKOFF
        if self._status is None:
            return ProcessState.STARTING
        if self._status.is_terminating:
            return ProcessState.FAILED if self._status.has_failed else ProcessState.STOPPING
        return ProcessState.RUNNING if self._is_ready and not self._is_unresponsive else ProcessState.STARTING

    async def _connect_monitor(self) -> MonitorClient:
        context = self._context
        address = build_socket_address(context.settings.server_directory, self.identity.name)
        try:
            return await MonitorClient.connect(address)
        except ConnectionRefusedError:
            if self.is_removed:
                raise
        if replica := self.identity.replica:
            context.ports.allocate_ports(replica.name, replica.process.ports)
        launch = context.prepare_launch(self.identity)
        launch.restart_count, launch.last_error = self._restart_count, self._last_error
        if replica:
            await asyncio.to_thread(prepare_working_directory, context.settings, launch)
        return await MonitorClient.start(address, context.fork_server, launch)

    async def _supervise_once(self) -> bool:
        """Return whether the process failed, when its tree has ended."""
        with contextlib.ExitStack() as stack:
            monitor = stack.enter_context(contextlib.closing(await self._connect_monitor()))
            status = await monitor.receive_status()
            if status is None:
                raise ChildProcessError("its monitor exited")
            self._monitor, self._restart_count = monitor, status.restart_count
            self._has_launch_failed = False
            self._desired = self._desired or status.desired
            if self.is_removed or status.identity != self.identity:
                monitor.send_command(Terminate())
            else:
                self._context.ports.ports_by_replica[self.identity.name] = status.ports
                stack.callback(asyncio.create_task(self._run_checks(monitor, status.is_ready is not None)).cancel)
            self._is_ready = self._get_readiness_check() is None or bool(status.is_ready)
            if self._is_crash_looping:
                stack.callback(self._loop.call_later(RECOVERED_UPTIME_S, self._end_crash_loop).cancel)
            if self.identity.replica is None:
                stack.enter_context(self._report_exit_early(status.pid))
            self._sent_dump = None
            self.send_dump()
            self._send_desired_state()
            self._accept_status(status)
            while update := await monitor.receive_status():
                self._accept_status(status := update)
            if not status.has_exited:
                signal_group(status.pid, signal.SIGKILL)
                self._accept_status(
                    replace(status, is_terminating=True, has_failed=True, last_error="its monitor was killed")
                )
                await self._wait_for_reaper()
            return status.has_failed or not status.has_exited

    async def _wait_for_reaper(self) -> None:
        """A reaper accepts no connection, so one to its address is reset when the process tree has ended."""
        address = build_socket_address(self._context.settings.server_directory, self.identity.name)
        with contextlib.suppress(OSError), contextlib.closing(await MonitorClient.connect(address)) as reaper:
            await reaper.receive_status()

    def _accept_status(self, status: MonitorStatus) -> None:
        if status.has_failed and not (self._status and self._status.has_failed):
            self._record_failure(status.last_error)
        self._status = status
        if self._monitor and status.has_exited and status.identity.replica:
            # The monitor keeps a failure until this acknowledges it.
            self._monitor.send_command(Terminate())
        if status.has_failed or not self._last_error:
            self._last_error = status.last_error
        self._context.report_change()

    def _record_failure(self, cause: str) -> None:
        """The later failures of a crash loop are not reported, because the process has not recovered between them."""
        self._last_error = cause
        if not self._is_crash_looping and not self.is_removed:
            self._context.report_failure(self.identity.name, cause)

    @contextlib.contextmanager
    def _report_exit_early(self, pid: int) -> Iterator[None]:
        """A failover must not wait for the monitor, which may be writing output to a slow disk."""

        def report_exit() -> None:
            self._loop.remove_reader(pidfd)
            self._context.report_exit(self.identity.name, pid)

        with contextlib.ExitStack() as stack:
            with contextlib.suppress(ProcessLookupError):
                pidfd = open_pidfd(pid)
                stack.callback(os.close, pidfd)
                self._loop.add_reader(pidfd, report_exit)
                stack.callback(self._loop.remove_reader, pidfd)
            yield
        self._context.report_exit(self.identity.name, pid)

    def _send_desired_state(self) -> None:
        if self._monitor and self._desired and self._is_ready:
            self._monitor.send_command(FollowRunState(self._desired))

    def _end_crash_loop(self) -> None:
        self._is_crash_looping = False
        self._context.report_change()

    def _get_readiness_check(self) -> CheckSpec | None:
        if self.identity.kind in PORT_CHECKED_KINDS:
            return CheckSpec(tcp_port=self._context.server.base_port + PORT_OFFSETS[self.identity.kind], interval_s=0.2)
        return self.identity.replica.process.readiness if self.identity.replica else None

    def _set_ready(self, is_ready: bool) -> None:
        self._is_ready = is_ready
        if self._monitor:
            self._monitor.send_command(SetReady(is_ready))
        self._send_desired_state()
        self._context.report_change()

    async def _run_checks(self, monitor: MonitorClient, was_ready: bool) -> None:
        """The liveness check starts when the process is first ready, so a slow start is not a failure."""
        replica = self.identity.replica
        async with asyncio.TaskGroup() as group:
            if check := self._get_readiness_check():
                readiness = self._create_check_runner(check)
                if not was_ready:
                    await readiness.wait_for_success()
                    self._set_ready(True)
                if replica:
                    group.create_task(self._track_readiness(readiness))
            if self.identity.kind is NodeKind.API:
                group.create_task(self._track_responsiveness())
            if replica and replica.process.liveness:
                failure = await self._create_check_runner(replica.process.liveness).wait_for_failure()
                monitor.send_command(Terminate(f"its liveness check {failure}"))

    async def _track_readiness(self, readiness: CheckRunner) -> None:
        while True:
            if self._is_ready:
                self._record_failure(f"its readiness check {await readiness.wait_for_failure()}")
                self._set_ready(False)
            await readiness.wait_for_success()
            self._set_ready(True)

    async def _track_responsiveness(self) -> None:
        """An API server sends no heartbeats, so the controller could not otherwise tell that it hangs."""
        check = replace(API_CHECK, tcp_port=self._context.server.base_port + PORT_OFFSETS[NodeKind.API])
        runner = dataclasses.replace(self._create_check_runner(check), awaits_close=True)
        while True:
            logger.warning("the check of %s %s", self.identity.name, await runner.wait_for_failure())
            self._is_unresponsive = True
            self._context.report_change()
            await runner.wait_for_success()
            self._is_unresponsive = False
            self._context.report_change()

    def _create_check_runner(self, check: CheckSpec) -> CheckRunner:
        context = self._context
        working_directory = context.settings.get_working_directory(self.identity.name)
        environment = context.prepare_launch(self.identity).environment
        return CheckRunner(
            check, self.identity.name, context.server.host, working_directory, environment, context.fork_server
        )
