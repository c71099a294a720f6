"""The reports between the writers of each slot, and the detection of a writer's silence or exit.

Between runs no tick waits for a failed owner, so writers report to each other only every IDLE_INTERVAL_S. When an alert
arrives, a standby must again notice its owner's silence within the standby delay. It cannot just shorten its timer: if
the alert reached the owner a little later, the standby would take it for dead and read the whole look-back too. So it
also wakes the owner, whose report then proves that it is alive.

In a run, a process hears from each owner of its standby slots after every flush. Waking it for each report would cost
more than the report itself. So it polls those connections instead: before it decides what to read, and before it
declares a peer silent. Silence counts from a report's arrival at the host, so polling delays no failover.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Mapping

from runctl.model.identifiers import Address
from runctl.model.jitter import JitterEstimator
from runctl.model.timing import IDLE_INTERVAL_S, JITTER_S, Timing
from runctl.protocol.base import Message
from runctl.protocol.leases import GetPeerReport, PeerReport, ReportProgress, SlotProgress, WakePeer
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError
from runctl.transport.network import Network
from runctl.transport.standing import StandingConnections

# An idle writer that has been woken reports at the flush interval for this long. The peer then wakes it again.
WAKE_DURATION_S = 2.0


class PeerExchange:
    def __init__(
        self,
        node: str,
        network: Network,
        get_timing: Callable[[], Timing],
        jitter: JitterEstimator,
        list_progress: Callable[[], Iterable[tuple[Iterable[str], SlotProgress]]],
        on_report: Callable[[PeerReport], None],
    ) -> None:
        """`list_progress` gives each slot that this process is saving, with the peers that must hear of it.

        `on_report` gets a report without slots when a peer has gone silent.
        """
        self._node = node
        self._network = network
        self._get_timing = get_timing
        self._jitter = jitter
        self._list_progress = list_progress
        self._on_report = on_report
        self._loop = asyncio.get_running_loop()
        self._connections = StandingConnections(network, self._handle_connection_change)
        # Called with each new connection to a peer.
        self.on_connect: Callable[[Connection], None] = lambda connection: None
        self._addresses: Mapping[str, Address] = {}
        self._report_timer: asyncio.Handle | None = None
        self._report_time = 0.0
        self._informed_peers: list[str] = []
        self._is_idle = False
        self._wake_time = -math.inf
        # The peers whose latest report said that they are idle.
        self._idle_peers: set[str] = set()
        self._silence_times: dict[str, float] = {}
        # When each peer that owes a report counts as silent, and one timer for the earliest of those times.
        self._deadlines: dict[str, float] = {}
        self._deadline_timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._is_polling = False
        # For each peer, the connection of its latest report and the task that waits for it to close.
        self._incoming: dict[str, tuple[Connection, asyncio.Task[None]]] = {}

    def set_addresses(self, addresses: Mapping[str, Address]) -> None:
        self._addresses = addresses
        self._connections.set_addresses(addresses)
        self.request_report()

    def set_idle(self, is_idle: bool) -> None:
        """`is_idle` says that none of this process's slots has requested ticks left to save, now or later."""
        was_idle, self._is_idle = self._is_idle, is_idle
        if was_idle and not is_idle:
            self.request_report()
            for node in sorted(self._idle_peers & self._deadlines.keys()):
                self._wake_peer(node)
        elif is_idle and not was_idle:
            for connection, _ in self._incoming.values():
                connection.set_polling(False)

    def poll_reports(self) -> None:
        """Apply the reports that have arrived without waking this process."""
        self._is_polling = True
        for connection, _ in list(self._incoming.values()):
            if connection.is_polled:
                connection.poll_frames()
        self._is_polling = False
        self._update_deadline_timer()

    def handle_wake(self, _connection: Connection, _message: WakePeer) -> None:
        self._wake_time = self._loop.time()
        self.request_report()

    def get_connection(self, node: str) -> Connection | None:
        return self._connections.get_connection(node)

    def list_connections(self) -> list[Connection]:
        return list(filter(None, map(self._connections.get_connection, self._addresses)))

    def broadcast_message(self, message: Message) -> None:
        for connection in self.list_connections():
            connection.send(message)

    def relay_report(self, report: ReportProgress, nodes: Container[str]) -> None:
        """Ask one peer among `nodes`, each in turn, to pass `report` on to the controller."""
        names = [name for name in self._addresses if name in nodes]
        if connections := list(filter(None, map(self._connections.get_connection, names))):
            connections[report.sequence % len(connections)].send(report)

    def request_report(self, min_interval_s: float = 0.0) -> None:
        """Report now, unless the latest report is less than `min_interval_s` old."""
        if self._loop.time() - self._report_time < min_interval_s:
            return
        if self._report_timer:
            self._report_timer.cancel()
        self._report_timer = self._loop.call_soon(self._send_reports) if self._addresses else None

    def handle_report(self, connection: Connection, report: PeerReport) -> None:
        previous = self._incoming.get(report.node)
        if previous is None or previous[0] is not connection:
            if previous:
                previous[0].set_polling(False)
                previous[1].cancel()
            self._incoming[report.node] = connection, asyncio.create_task(self._watch_exit(report.node, connection))
        if silence_time := self._silence_times.pop(report.node, None):
            self._jitter.record_late_answer(silence_time, self._loop.time())
        self._apply_report(report, connection.measure_receive_age() if connection.is_polled else 0.0)
        connection.set_polling(bool(report.slots) and not report.is_idle and not self._is_idle)

    def build_report(self, _: Connection, request: GetPeerReport) -> PeerReport:
        slots = [progress for names, progress in self._list_progress() if request.node in names]
        return PeerReport(self._node, slots, self._is_quiet())

    async def fetch_missed_reports(self, read_duration_s: float) -> None:
        """After a read so slow that a standby has started, learn what the peers have saved.

        This uses new connections, because after a partition TCP takes as long again to retransmit on the old ones.
        """
        timing = self._get_timing()
        if read_duration_s > 2 * self._get_standby_delay():
            await asyncio.gather(
                *(self._fetch_report(address, timing.flush_interval_s) for address in self._addresses.values())
            )

    def is_expected(self, node: str) -> bool:
        return node in self._deadlines

    def expect_report(self, node: str, timeout_s: float) -> None:
        self._deadlines[node] = self._loop.time() + timeout_s
        if not self._is_polling:
            self._update_deadline_timer()

    def _handle_connection_change(self, node: str) -> None:
        if connection := self._connections.get_connection(node):
            self.on_connect(connection)
        self.request_report()

    def _update_deadline_timer(self) -> None:
        deadline = min(self._deadlines.values(), default=math.inf)
        if deadline == self._timer_deadline:
            return
        if self._deadline_timer:
            self._deadline_timer.cancel()
        self._timer_deadline = deadline
        self._deadline_timer = self._loop.call_at(deadline, self._check_deadlines) if self._deadlines else None

    def _check_deadlines(self) -> None:
        # A timer can fire up to a millisecond early.
        now = max(self._loop.time(), self._timer_deadline)
        self.poll_reports()
        for node, deadline in list(self._deadlines.items()):
            if deadline <= now:
                self._handle_silence(node)

    def _get_standby_delay(self) -> float:
        return self._get_timing().flush_interval_s + self._jitter.get_allowance(self._loop.time())

    def _is_quiet(self) -> bool:
        return self._is_idle and self._loop.time() - self._wake_time > WAKE_DURATION_S

    def _wake_peer(self, node: str) -> None:
        self.expect_report(node, self._get_standby_delay())
        if connection := self._connections.get_connection(node):
            connection.send(WakePeer())

    def _send_reports(self) -> None:
        reports: defaultdict[str, list[SlotProgress]] = defaultdict(list)
        for names, progress in self._list_progress():
            for name in names:
                reports[name].append(progress)
        # A helper that has finished says so, or its peers would take its silence and its next report for jitter.
        finished, self._informed_peers = self._informed_peers, list(reports)
        for name in finished:
            reports.setdefault(name, [])
        is_quiet = self._is_quiet()
        for name, slots in reports.items():
            if connection := self._connections.get_connection(name):
                connection.send(PeerReport(self._node, slots, is_quiet))
        # A process whose flush is not saved by then reports anyway, so that only silence starts a standby.
        delay_s = IDLE_INTERVAL_S if is_quiet else self._get_timing().flush_interval_s + JITTER_S / 5
        self._report_time, self._report_timer = self._loop.time(), self._loop.call_later(delay_s, self._send_reports)

    async def _fetch_report(self, address: Address, timeout_s: float) -> None:
        with contextlib.suppress(TransportError, TimeoutError):
            async with asyncio.timeout(timeout_s):
                with contextlib.closing(await self._network.connect(address)) as connection:
                    report = await connection.call(GetPeerReport(self._node), timeout_s)
            self._apply_report(report)

    def _apply_report(self, report: PeerReport, age_s: float = 0.0) -> None:
        """`age_s` is the time since `report` reached this host."""
        self._idle_peers.discard(report.node)
        if not report.slots:
            self._deadlines.pop(report.node, None)
        elif not report.is_idle:
            self.expect_report(report.node, self._get_standby_delay() - age_s)
        elif self._is_idle:
            self._idle_peers.add(report.node)
            self.expect_report(report.node, IDLE_INTERVAL_S + self._get_standby_delay())
        else:
            self._wake_peer(report.node)
        self._on_report(report)

    async def _watch_exit(self, node: str, connection: Connection) -> None:
        await connection.wait_closed()
        self._handle_silence(node)

    def _handle_silence(self, node: str) -> None:
        if self._deadlines.pop(node, None) is None:
            return
        self._update_deadline_timer()
        if node in self._incoming:
            self._incoming[node][0].set_polling(False)
        self._silence_times[node] = self._loop.time()
        self._on_report(PeerReport(node, []))
