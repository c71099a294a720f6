"""The agent: it connects a server's supervisor to the controllers, and needs none of them to start the server."""

import asyncio
import contextlib
import itertools
import logging
import random
import signal
import time
from pathlib import Path

from msgspec.structs import replace

from runctl.agent.cache import AgentCache
from runctl.agent.credentials import CredentialsChecker
from runctl.agent.dumps import DumpTracker
from runctl.agent.environment import build_client_config, build_environment
from runctl.agent.failure_log import FailureLog
from runctl.agent.fork_server import ForkServer
from runctl.agent.installed_release import ReleaseChecker
from runctl.agent.launcher import CLIENT_CONFIG_FILE, AgentSettings
from runctl.agent.loss_records import LossRecords
from runctl.agent.monitor_protocol import ActiveDump, Launch, ProcessIdentity, list_socket_addresses
from runctl.agent.output import get_output_path, read_output
from runctl.agent.ports import PortAllocator
from runctl.agent.reboot import RebootCommand
from runctl.agent.replica_endpoints import keep_endpoints_current
from runctl.agent.spec_gossip import adopt_peer_spec
from runctl.agent.startup import StartupError, check_cluster_identity, describe_loopback_hosts, find_port_conflicts
from runctl.agent.supervised_process import SupervisionContext
from runctl.agent.supervisor import Supervisor, discover_processes
from runctl.agent.windows import WindowRelay
from runctl.model.control import Alert
from runctl.model.identifiers import Address, NodeKind
from runctl.model.spec import DATA_KINDS, FIRST_CELL, ClusterSpec, NodeSpec
from runctl.node.context import NodeContext
from runctl.node.directories import delete_directories, get_ring_directory, list_ring_directories
from runctl.node.link import ControllerLink
from runctl.node.signals import Signal
from runctl.node.spec_codec import pack_spec
from runctl.protocol.credentials import CheckCredentials
from runctl.protocol.history import GetHistory, History
from runctl.protocol.membership import HighWaterMarks, NodeExit, ScheduleUpdate, SyncRunState
from runctl.protocol.processes import (
    FailuresRecorded,
    GetCachedSpec,
    GetSpec,
    GetUnfinishedRollouts,
    OutputPage,
    PackedSpec,
    ProcessReport,
    ProcessState,
    ReadOutput,
    RebootCommandStatus,
    ReplicaAssignment,
    RestartAgent,
    RestartProcess,
    RunRebootCommand,
    RunStateUpdate,
    SpecVersion,
    UnfinishedRollouts,
)
from runctl.protocol.releases import GetInstalledRelease
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 5.0
RETRY_INTERVAL_S = 0.5
# In an outage of the control plane, each agent is also asked by about this many per poll interval.
POLLED_PEER_COUNT = 2
MIN_CACHE_WRITE_DELAY_S = 0.25
# Of all agents together, after a transition. Their writes are spread over at least one second.
CACHE_WRITES_PER_S = 50
# The controller knows the steps that it has sent. Most end within this time, and then need one report instead of two.
BEGUN_STEP_REPORT_DELAY_S = 0.05


def choose_cache_write_delay(spec: ClusterSpec, server_name: str) -> float:
    """A few agents write at once, so that a transition outlives the controllers' files."""
    if any(node.server.name == server_name for node in spec.list_controllers()):
        return 0.0
    return random.uniform(MIN_CACHE_WRITE_DELAY_S, max(1.0, len(spec.servers) / CACHE_WRITES_PER_S))


def has_only_begun_steps(old: ProcessReport | None, new: ProcessReport) -> bool:
    """Return whether `new` differs from `old`, but only in the transitions that are in flight."""

    def omit_steps(report: ProcessReport) -> ProcessReport:
        return replace(report, processes=[replace(status, next_run_state=None) for status in report.processes])

    return old is not None and old != new and omit_steps(old) == omit_steps(new)


def build_daemon_identity(spec: ClusterSpec, node: NodeSpec) -> ProcessIdentity:
    has_own_address = node.kind in DATA_KINDS and (node.server.data_host or node.disk.port)
    address = node.address if has_own_address else None
    return ProcessIdentity(node.name, node.kind, address=address, cell=spec.find_node_cell(node) or FIRST_CELL)


class Agent:
    def __init__(self, context: NodeContext, settings: AgentSettings, cache: AgentCache, fork_server: ForkServer):
        self._context = context
        self._settings = settings
        self._cache = cache
        self._fork_server = fork_server
        self._replicas: list[ProcessIdentity] = []
        self._spec_version: SpecVersion | None = None
        self._sent_report: ProcessReport | None = None
        self._dumps = DumpTracker()
        self._failure_log, self._start_time = FailureLog(), time.monotonic()
        self._credentials = CredentialsChecker(context, lambda: self._supervisor.processes.values())
        self._ports = PortAllocator(context.node.server.host)
        self._reboot_command = RebootCommand(context.node.server, get_output_path(settings.server_directory, "reboot"))
        self._spec_changed = Signal()
        self._status_changed = Signal()
        self._exit_requested = asyncio.Event()
        self._is_restart = True
        router = Router()
        router.add(SpecVersion, self._accept_spec_version)
        router.add(ReplicaAssignment, self._accept_assignment)
        router.add(UnfinishedRollouts, lambda _, rollouts: cache.set_rollouts(rollouts))
        router.add(GetUnfinishedRollouts, lambda *_: cache.get_rollouts())
        router.add(RunStateUpdate, lambda _, update: self._supervisor.follow_run_states(update.states))
        router.add(FailuresRecorded, lambda _, recorded: self._failure_log.remove_failures(recorded.ids))
        router.add(SyncRunState, cache.sync_run_state)
        router.add(RestartAgent, lambda *_: self._exit_requested.set())
        router.add(RestartProcess, self._restart_process)
        router.add(RunRebootCommand, self._run_reboot_command)
        self._link = ControllerLink(context, router)
        self._link.add(GetCachedSpec, self._get_cached_spec)
        self._link.marks = cache.record.marks
        self._link.run_state_cache = cache.record.run_state_cache
        self._link.on_leadership = self._accept_leadership
        self._link.on_marks = cache.set_marks
        self._link.on_schedule = self._accept_schedule
        self._relay = WindowRelay(context, self._link, lambda: cache.spec, self._observe_alert)
        self._relay.on_present_tick = lambda tick: self._dumps.observe_clock(tick, time.monotonic())
        self._relay.alerts.on_expiry = self._forget_alert

    async def run(self) -> bool:
        """Return True if the agent must be restarted, in which case its processes are still running."""
        context = self._context
        adopted, late_queries = await discover_processes(list_socket_addresses(self._settings.server_directory))
        await self._check_startup(is_restart=bool(adopted or late_queries))
        # Adopted replicas run until a controller says otherwise. Others wait for one, because they may have moved.
        self._replicas = [status.identity for status in adopted if status.identity.replica]
        router = Router()
        router.add(ReadOutput, self._read_output)
        router.add(GetHistory, self._get_history)
        router.add(GetCachedSpec, self._get_cached_spec)
        router.add(CheckCredentials, self._credentials.check_credentials)
        router.add(GetInstalledRelease, ReleaseChecker(self._settings.program).get_release)
        self._relay.add_handlers(router)
        LossRecords(self._settings.server_directory).add_handlers(router)
        self._handle_signals()
        supervision = SupervisionContext(
            settings=self._settings,
            server=context.node.server,
            fork_server=self._fork_server,
            ports=self._ports,
            prepare_launch=self._prepare_launch,
            find_active_dump=lambda: self._dumps.find_active_dump(time.monotonic()),
            report_exit=lambda name, pid: self._link.broadcast(NodeExit(name, pid)),
            report_failure=lambda name, cause: self._failure_log.add_failure(
                name, cause, time.time(), time.monotonic()
            ),
            report_change=self._status_changed.notify,
        )
        with contextlib.closing(await context.network.listen(context.node.address, router)):
            async with asyncio.TaskGroup() as group:
                self._supervisor = Supervisor(supervision, group, adopted)
                self._adopt_dump([status.dump for status in adopted if status.dump])
                write_cache = self._cache.run(choose_cache_write_delay(context.spec, context.node.server.name))
                loops = [self._follow_spec(), self._link.run(), self._relay.run(), self._send_reports(), write_cache]
                loops.append(
                    keep_endpoints_current(self._list_client_configs, lambda: self._cache.spec.list_api_endpoints())
                )
                loops.append(self._follow_peer_specs())
                loops += map(self._supervisor.stop_late_process, late_queries)
                tasks = [group.create_task(loop) for loop in loops]
                await self._exit_requested.wait()
                if not (is_restart := self._is_restart):
                    await self._supervisor.stop_processes()
                for task in (*tasks, *self._supervisor.tasks):
                    task.cancel()
        await self._cache.save_record()
        return is_restart

    async def _check_startup(self, is_restart: bool) -> None:
        """Only a new agent gives up because of a daemon's port. Any other must stay, to fetch a corrected spec."""
        node, is_new = self._context.node, not is_restart and not self._cache.record.marks.term
        nodes = self._cache.spec.list_daemons(node.server) if is_new else [node]
        if not is_restart and (cause := describe_loopback_hosts(self._cache.spec, nodes)):
            raise StartupError(cause)
        if conflicts := find_port_conflicts(nodes):
            raise StartupError(f"{'; '.join(conflicts)}; free the port, or change the server's host or base_port")
        if is_new:
            await check_cluster_identity(self._context)
        self._cache.set_working_address(node.address)

    def _handle_signals(self) -> None:
        def request_shutdown() -> None:
            self._is_restart = False
            self._exit_requested.set()

        def handle_fork_server_exit() -> None:
            loop.remove_reader(self._fork_server.fileno())
            logger.error("restarting the agent, because its fork server has exited")
            self._exit_requested.set()

        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, request_shutdown)
        loop.add_signal_handler(signal.SIGINT, request_shutdown)
        loop.add_signal_handler(signal.SIGHUP, self._exit_requested.set)
        loop.add_reader(self._fork_server.fileno(), handle_fork_server_exit)

    def _prepare_launch(self, identity: ProcessIdentity) -> Launch:
        if identity.replica:
            host, ports = self._context.node.server.host, self._ports.ports_by_replica[identity.name]
            environment = build_environment(self._settings, self._cache.spec, host, identity.replica, ports)
            client_config = build_client_config(self._settings, self._cache.spec, identity.replica)
            dump = self._dumps.find_active_dump(time.monotonic())
            return Launch(
                identity=identity, environment=environment, client_config=client_config, ports=ports, dump=dump
            )
        if identity.kind is NodeKind.READOUT:
            self._relay.notify()
        record = self._cache.record
        packed_spec = None if self._cache.has_bootstrap_spec else record.packed_spec
        return Launch(
            identity=identity,
            packed_spec=packed_spec,
            spec_generation=record.generation,
            spec_applied_time=record.applied_time,
        )

    def _list_client_configs(self) -> list[Path]:
        return [self._settings.get_working_directory(replica.name) / CLIENT_CONFIG_FILE for replica in self._replicas]

    def _accept_leadership(self) -> None:
        self._cache.set_marks(self._link.marks)
        self._sent_report = None
        self._status_changed.notify()

    def _accept_schedule(self, update: ScheduleUpdate) -> None:
        self._cache.set_marks(self._link.marks)
        self._cache.set_run_state_cache(self._link.run_state_cache)
        self._dumps.observe_schedule(update.schedule, update.present_tick, time.monotonic())
        self._supervisor.announce_dump()
        self._relay.relay_stops(update)

    def _adopt_dump(self, monitor_dumps: list[ActiveDump]) -> None:
        """Without the control plane nothing repeats an alert, and a process that restarts must be told of it again."""
        active_dumps = [dump for dump in monitor_dumps if dump.end_time > time.monotonic()]
        dump = max(active_dumps, key=lambda dump: dump.end_time, default=None)
        self._dumps.restore_state(dump, self._relay.alerts.list_alerts())
        if dump and dump.last_alert:
            self._relay.alerts.add_alert(dump.last_alert)

    def _observe_alert(self, alert: Alert) -> None:
        self._dumps.observe_alert(alert, time.monotonic())
        self._supervisor.announce_dump()

    def _forget_alert(self, alert: Alert) -> None:
        self._dumps.forget_alert(alert)
        self._supervisor.announce_dump()

    def _accept_spec_version(self, _: Connection, version: SpecVersion) -> None:
        self._spec_version = version
        self._spec_changed.notify()

    def _get_cached_spec(self, _: Connection, request: GetCachedSpec) -> PackedSpec:
        if (generation := self._cache.record.generation) <= request.known_generation:
            return PackedSpec(b"")
        spec, applied_time = self._cache.spec, self._cache.record.applied_time
        spec = replace(spec, generation=generation, applied_time=applied_time, assigned_cells=spec.cells)
        return PackedSpec(pack_spec(spec))

    def _accept_assignment(self, _: Connection, assignment: ReplicaAssignment) -> None:
        self._replicas = [ProcessIdentity(replica.name, NodeKind.DECLARED, replica) for replica in assignment.replicas]
        highest_epoch = max((replica.epoch for replica in assignment.replicas), default=0)
        self._link.raise_marks(HighWaterMarks(replica_epoch=highest_epoch))
        self._cache.set_marks(self._link.marks)
        self._declare_processes()

    def _restart_process(self, _: Connection, request: RestartProcess) -> None:
        if process := self._supervisor.processes.get(request.name):
            process.restart(request.pid)

    def _run_reboot_command(self, _: Connection, request: RunRebootCommand) -> RebootCommandStatus:
        if request.incarnation != self._context.incarnation:
            return RebootCommandStatus("")
        return RebootCommandStatus(self._reboot_command.run_once(self._cache.spec.reboot_command, request.start_time))

    def _get_history(self, _: Connection, request: GetHistory) -> History:
        now = time.monotonic()
        exits = [item for item in self._failure_log.exits if now - item.time <= request.max_age_s]
        return History(now, self._start_time, exits=exits)

    async def _read_output(self, _: Connection, request: ReadOutput) -> OutputPage:
        if "/" in request.name:
            raise RefusedError(f"name={request.name!r} is not a process name", "bad_input")
        path = get_output_path(self._settings.server_directory, request.name)
        return await asyncio.to_thread(read_output, path, request.cursor, request.line_count)

    async def _send_reports(self) -> None:
        # By name and epoch. Unlike a controller's own observation, these outlast its term.
        down_times: dict[tuple[str, int | None], float] = {}
        is_deferred = False
        while True:
            await self._status_changed.wait(BEGUN_STEP_REPORT_DELAY_S if is_deferred else None)
            self._failure_log.mark_recoveries(self._supervisor.is_working, now := time.monotonic())
            statuses = [process.get_status() for process in self._supervisor.processes.values()]
            down_keys = [(item.name, item.epoch) for item in statuses if item.state is not ProcessState.RUNNING]
            down_times = {key: down_times.get(key, now) for key in down_keys}
            report = ProcessReport(
                statuses,
                list(self._failure_log.failures.values()),
                down_times={name: down_time for (name, _), down_time in down_times.items()},
            )
            is_deferred = not is_deferred and has_only_begun_steps(self._sent_report, report)
            if report != self._sent_report and not is_deferred:
                self._sent_report = report
                self._link.send(replace(report, send_time=now))

    def _find_declared_address(self) -> Address | None:
        node = self._cache.spec.nodes_by_name.get(self._context.node.name)
        return node.address if node else None

    def _is_at_previous_address(self) -> bool:
        return self._find_declared_address() not in (None, self._context.node.address)

    def _declare_processes(self) -> None:
        self._supervisor.declare_processes(self._list_declared_daemons() + self._replicas)
        self._release_rings()

    def _release_rings(self) -> None:
        """A front-end's rings outlive its process, and are freed once the configuration has no use for them."""
        directory = self._settings.server_directory
        if paths := list_ring_directories(directory):
            processes = [
                *self._cache.spec.processes,
                *(item.replica.process for item in self._replicas if item.replica),
            ]
            if paths := paths.difference(get_ring_directory(directory, process.name) for process in processes):
                asyncio.get_running_loop().run_in_executor(None, delete_directories, paths)

    async def _follow_spec(self) -> None:
        initial_address = self._find_declared_address()
        if self._is_at_previous_address():
            logger.error("no daemon starts until this server can listen on %s, or `apply` corrects it", initial_address)
        while True:
            is_current = await self._fetch_spec()
            if (address := self._find_declared_address()) != initial_address:
                await self._restart_at_address(address)
            elif self._is_at_previous_address():
                is_current = False
                if not find_port_conflicts([self._cache.spec.nodes_by_name[self._context.node.name]]):
                    await self._restart_at_address(address)
            self._declare_processes()
            await self._spec_changed.wait(None if is_current else RETRY_INTERVAL_S)

    async def _follow_peer_specs(self) -> None:
        context = self._context
        for attempt_index in itertools.count():
            await self._link.wait_for_outage()
            seed = f"{context.node.name} {attempt_index}"
            with contextlib.closing(PeerPool(context.network)) as peers:
                if await adopt_peer_spec(peers, self._cache, context.node, seed, POLLED_PEER_COUNT):
                    self._spec_changed.notify()

    async def _restart_at_address(self, address: Address | None) -> None:
        """The server has left, returned or moved, so every listener and registration must be made anew."""
        if address is None:
            await self._supervisor.stop_processes()
        else:
            # A replica may need minutes to exit, and the daemons must return within the ring's depth.
            await self._supervisor.stop_daemons()
            if address.host != self._context.node.server.host:
                for process in self._supervisor.processes.values():
                    if pid := process.get_status().pid:
                        process.restart(pid)
        self._exit_requested.set()

    async def _fetch_spec(self) -> bool:
        """Return False if the controller has a spec that could not be fetched."""
        # A lower generation comes from a store that was restored from a backup.
        if self._spec_version is None or self._spec_version.generation < self._cache.record.generation:
            return True
        if self._spec_version.digest == self._cache.record.digest:
            self._cache.set_generation(self._spec_version.generation, self._spec_version.applied_time)
            return True
        try:
            self._cache.set_spec((await self._link.call(GetSpec(), CALL_TIMEOUT_S)).data)
        except TransportError as error:
            logger.warning("cannot fetch generation=%d of the spec: %s", self._spec_version.generation, error)
            return False
        return True

    def _list_declared_daemons(self) -> list[ProcessIdentity]:
        server = self._cache.spec.servers_by_name.get(self._settings.server_name)
        nodes = self._cache.spec.list_daemons(server) if server and not self._is_at_previous_address() else ()
        return [build_daemon_identity(self._cache.spec, node) for node in nodes if node.kind is not NodeKind.AGENT]
