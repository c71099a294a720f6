"""The parent of one supervised process.

It holds all that must survive a restart or a pause of the agent: the output pipe, the exit status, the run-state
channel and the orphaned descendants. It exits only when the whole process tree has ended. It sleeps in `poll` without
an event loop, because thousands of monitors may share one machine.
"""

import contextlib
import fcntl
import os
import select
import signal
import socket
import time
from collections.abc import Callable

from runctl import __version__
from runctl.agent.dump_announcer import DumpAnnouncer
from runctl.agent.launcher import CONTROL_FD, DUMP_FD, AgentSettings, is_preloaded_command, run_process
from runctl.agent.limits import LimitSampler
from runctl.agent.monitor_protocol import (
    COMMAND_DECODER,
    ActiveDump,
    FollowRunState,
    Launch,
    MonitorStatus,
    SetDump,
    SetReady,
    Terminate,
    encode_line,
    is_peer_trusted,
)
from runctl.agent.output import append_output, get_output_path
from runctl.agent.reaper import run_under_reaper
from runctl.agent.transition_driver import TransitionDriver, TransitionError
from runctl.model.spec import LimitsSpec
from runctl.node import process_tree
from runctl.node.credentials import compute_credentials_id
from runctl.node.main import set_process_title

READ_BYTES = 65536
# A process that prints faster is blocked by its pipe, so it cannot take the disk from a storage node.
MAX_OUTPUT_BYTES_PER_S = 4 * 2**20
MAX_ERROR_BYTES = 400
RETRY_INTERVAL_S = 0.05
# A replica's failure waits this long for a restarted agent to read it.
FAILURE_RETENTION_S = 30.0
# Declared processes yield the CPU to capture, unless they may send alerts: a late alert loses the start of a dump.
DECLARED_NICENESS = 10


class LineSocket:
    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.partial_line = b""
        self.unsent = bytearray()

    def receive_lines(self) -> list[bytes] | None:
        """Read once, and return the completed lines, or None at the end of the stream."""
        try:
            data = self.socket.recv(READ_BYTES)
        except ConnectionError:
            return None
        *lines, self.partial_line = (self.partial_line + data).split(b"\n")
        return lines if data else None

    def send_line(self, line: bytes) -> None:
        self.unsent += line
        self.flush_lines()

    def flush_lines(self) -> None:
        """Never blocks, because the peer may be paused. Call it again while `unsent` is not empty."""
        try:
            del self.unsent[: self.socket.send(self.unsent, socket.MSG_DONTWAIT)]
        except BlockingIOError:
            pass
        except ConnectionError:
            self.unsent.clear()


def run_monitor(settings: AgentSettings, listener: socket.socket) -> None:
    """The agent has already connected to `listener`, and its first command is a Launch."""
    os.setpgid(0, 0)
    process_tree.become_subreaper()
    agent = LineSocket(listener.accept()[0])
    while is_peer_trusted(agent.socket) and (lines := agent.receive_lines()) is not None:
        if lines:
            launch = COMMAND_DECODER.decode(lines[0])
            assert isinstance(launch, Launch)
            _launch_process(settings, launch, listener, agent)
            return


def _launch_process(settings: AgentSettings, launch: Launch, listener: socket.socket, agent: LineSocket) -> None:
    def monitor_process(release_address: Callable[[], None]) -> None:
        monitor = Monitor(settings, launch, listener, agent)
        monitor.run()
        # The address must be free before the agent sees the end of the stream.
        listener.close()
        release_address()

    replica = launch.identity.replica
    if replica and not is_preloaded_command(replica.process.command):
        run_under_reaper(
            replica.name, settings.get_working_directory(replica.name), listener, agent.socket, monitor_process
        )
    else:
        monitor_process(lambda: None)


def _install_descriptors(sockets: dict[int, socket.socket]) -> None:
    """Give each socket its descriptor, and close all others above standard error."""
    # One socket may have the descriptor that another needs, so each is first copied above them all.
    copies = {target: fcntl.fcntl(source, fcntl.F_DUPFD, DUMP_FD + 1) for target, source in sockets.items()}
    os.closerange(CONTROL_FD, DUMP_FD + 1)
    for target, copy in copies.items():
        os.dup2(copy, target)
    os.closerange(DUMP_FD + 1, os.sysconf("SC_OPEN_MAX"))


class Monitor:
    def __init__(self, settings: AgentSettings, launch: Launch, listener: socket.socket, agent: LineSocket) -> None:
        identity = launch.identity
        set_process_title("monitor", identity.name)
        self._listener = listener
        self._agent: LineSocket | None = agent
        self._output_path = get_output_path(settings.server_directory, identity.name)
        self._output_tail = b""
        self._output_resume_time = 0.0
        self._kill_time: float | None = None
        self._retention_deadline: float | None = None
        self._is_exit_acknowledged = False
        self._sent_status = b""
        self._control: LineSocket | None = None
        self._driver: TransitionDriver | None = None
        self._dump_events: LineSocket | None = None
        self._announcer = DumpAnnouncer()
        # Keyed by the descriptor that each has in the child.
        self._child_sockets: dict[int, socket.socket] = {}
        # The monitor keeps the child's ends open too, so its own ends never report the end of the stream.
        self._output_fd, self._child_output_fd = os.pipe()
        os.set_blocking(self._output_fd, False)
        if identity.replica:
            if identity.replica.process.api_role == "viewer" and not identity.replica.process.is_frontend:
                os.nice(DECLARED_NICENESS)
            self._dump_events = self._open_channel(DUMP_FD)
            self._announce_dump(launch.dump)
            if identity.replica.process.follows_run_state:
                self._control = self._open_channel(CONTROL_FD)
                self._driver = TransitionDriver(identity.replica.process.transition_timeout_s)
        self._limits = identity.replica.process.limits if identity.replica else LimitsSpec()
        self._sampler = None if self._limits == LimitsSpec() else LimitSampler(self._limits, time.monotonic())
        credentials_id = compute_credentials_id(settings.credentials_directory)
        monitor_pid = os.getpid()
        pid = process_tree.fork_child(lambda: self._run_child(settings, launch, monitor_pid))
        self._status = MonitorStatus(
            identity=identity,
            pid=pid,
            restart_count=launch.restart_count,
            last_error=launch.last_error,
            software_version=__version__,
            credentials_id=credentials_id,
            ports=launch.ports,
            dump=launch.dump,
        )
        self._signal_fd, wakeup_fd = os.pipe2(os.O_NONBLOCK)
        signal.set_wakeup_fd(wakeup_fd)
        for signal_number in (signal.SIGCHLD, signal.SIGTERM, signal.SIGHUP):
            signal.signal(signal_number, lambda *_: None)

    def run(self) -> None:
        self._log_event(f"started with pid={self._status.pid}")
        self._reap_children()
        while process_tree.has_children():
            self._enforce_limits()
            self._announce_dump(self._status.dump)
            self._drive_transitions()
            self._send_status()
            if self._kill_time is not None and time.monotonic() >= self._kill_time:
                process_tree.kill_descendants()
                self._kill_time = time.monotonic() + RETRY_INTERVAL_S
            self._handle_events()
        self._read_output()
        if self._status.identity.replica and self._status.has_failed:
            self._retain_failure()

    def _retain_failure(self) -> None:
        """Return when an agent has read the failure and has sent Terminate."""
        self._kill_time, self._sampler, self._retention_deadline = None, None, time.monotonic() + FAILURE_RETENTION_S
        while not self._is_exit_acknowledged and time.monotonic() < self._retention_deadline:
            self._announce_dump(None)
            self._send_status()
            self._handle_events()

    def _open_channel(self, child_descriptor: int) -> LineSocket:
        own_socket, self._child_sockets[child_descriptor] = socket.socketpair()
        return LineSocket(own_socket)

    def _announce_dump(self, dump: ActiveDump | None) -> None:
        if self._dump_events and (event := self._announcer.build_event(dump, time.monotonic())):
            self._dump_events.send_line(event)

    def _enforce_limits(self) -> None:
        now = time.monotonic()
        if self._sampler and now >= self._sampler.sample_time and self._sampler.enforce_limits(now):
            self._terminate(f"exceeded limits.memory_bytes={self._limits.memory_bytes}")
            self._kill_time = 0.0

    def _run_child(self, settings: AgentSettings, launch: Launch, monitor_pid: int) -> None:
        os.setpgid(0, 0)
        process_tree.exit_with_parent(monitor_pid)
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(self._child_output_fd, 1)
        os.dup2(self._child_output_fd, 2)
        _install_descriptors(self._child_sockets)
        if launch.identity.replica and not launch.identity.replica.process.is_frontend:
            process_tree.maximize_oom_score()
        run_process(settings, launch)

    def _handle_events(self) -> None:
        now = time.monotonic()
        handlers: dict[int, Callable[[], None]] = {self._signal_fd: self._handle_signals}
        deadlines = [self._kill_time, self._announcer.deadline, self._sampler.sample_time if self._sampler else None]
        deadlines.append(self._retention_deadline)
        if self._agent:
            handlers[self._agent.socket.fileno()] = self._receive_commands
            if self._agent.unsent:
                self._agent.flush_lines()
                deadlines.append(now + RETRY_INTERVAL_S)
        else:
            handlers[self._listener.fileno()] = self._accept_agent
        if self._control and self._driver and not self._status.is_terminating:
            handlers[self._control.socket.fileno()] = self._receive_replies
            deadlines.append(self._driver.deadline)
        if now >= self._output_resume_time:
            handlers[self._output_fd] = self._read_output
        else:
            deadlines.append(self._output_resume_time)
        poller = select.poll()
        for descriptor in handlers:
            poller.register(descriptor, select.POLLIN)
        timeouts_ms = (max(0.0, 1000 * (deadline - now)) for deadline in deadlines if deadline is not None)
        for descriptor, _ in poller.poll(min(timeouts_ms, default=None)):
            handlers[descriptor]()

    def _accept_agent(self) -> None:
        connection, _ = self._listener.accept()
        if is_peer_trusted(connection):
            self._agent, self._sent_status = LineSocket(connection), b""
        else:
            connection.close()

    def _receive_commands(self) -> None:
        assert self._agent
        lines = self._agent.receive_lines()
        if lines is None:
            self._agent.socket.close()
            self._agent = None
        for line in lines or ():
            match COMMAND_DECODER.decode(line):
                case Terminate(failure):
                    self._terminate(failure)
                case FollowRunState(desired):
                    self._status.desired = desired
                case SetDump(dump):
                    self._status.dump = dump
                case SetReady(is_ready):
                    self._status.is_ready = is_ready

    def _send_status(self) -> None:
        self._status.run_state = self._driver.state if self._driver else None
        self._status.next_run_state = self._driver.get_next_state() if self._driver else None
        self._status.is_scrapped = self._driver is not None and self._driver.is_scrapped
        line = encode_line(self._status)
        if self._agent and line != self._sent_status:
            self._agent.send_line(line)
            self._sent_status = line

    def _drive_transitions(self) -> None:
        if not (self._control and self._driver and self._status.desired) or self._status.is_terminating:
            return
        try:
            self._driver.check_deadline(time.monotonic())
        except TransitionError as error:
            self._terminate(str(error))
        if request := self._driver.build_request(self._status.desired, time.monotonic()):
            self._control.send_line(request)

    def _receive_replies(self) -> None:
        assert self._control and self._driver
        try:
            for line in self._control.receive_lines() or ():
                self._driver.accept_reply(line[:MAX_ERROR_BYTES].decode(errors="replace").strip())
        except TransitionError as error:
            self._terminate(str(error))
        self._control.partial_line = self._control.partial_line[:MAX_ERROR_BYTES]

    def _read_output(self) -> None:
        with contextlib.suppress(BlockingIOError):
            data = os.read(self._output_fd, READ_BYTES)
            self._output_resume_time = time.monotonic() + len(data) / MAX_OUTPUT_BYTES_PER_S
            self._output_tail = (self._output_tail + data)[-MAX_ERROR_BYTES:]
            append_output(self._output_path, data)

    def _handle_signals(self) -> None:
        if signal.SIGTERM in os.read(self._signal_fd, READ_BYTES):
            self._terminate("")
        self._reap_children()

    def _reap_children(self) -> None:
        exit_code = process_tree.reap_children().get(self._status.pid)
        if exit_code is None or self._status.has_exited:
            return
        self._read_output()
        description = process_tree.describe_exit(exit_code)
        if not self._status.is_terminating:
            last_line = self._output_tail.decode(errors="replace").strip().rpartition("\n")[2]
            self._status.last_error = f"{description}: {last_line}" if last_line and exit_code > 0 else description
            self._status.has_failed = self._status.is_terminating = True
            self._kill_time = 0.0
        self._status.has_exited = True
        self._send_status()
        self._log_event(description)

    def _terminate(self, failure: str) -> None:
        self._is_exit_acknowledged = self._status.has_exited
        if self._status.is_terminating:
            return
        self._status.is_terminating = True
        if failure:
            self._status.last_error, self._status.has_failed = failure, True
        self._kill_time = time.monotonic() + self._status.identity.termination_timeout_s
        # The child may not have created its process group yet.
        with contextlib.suppress(OSError):
            os.setpgid(self._status.pid, self._status.pid)
        for signal_number in (signal.SIGTERM, signal.SIGCONT):
            process_tree.signal_group(self._status.pid, signal_number)
        if self._sampler:
            self._sampler.resume_tree()
        self._log_event(f"is being terminated: {failure or 'requested by the agent'}")

    def _log_event(self, text: str) -> None:
        line = f"{time.strftime('%Y-%m-%d %H:%M:%S', time.gmtime())} runctl: {self._status.identity.name} {text}\n"
        append_output(self._output_path, line.encode())
