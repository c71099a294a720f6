"""A daemon's connections to all its controllers, so that a standby can take over without anyone redialling.

Readout processes and storage nodes connect to the controllers of their cell, and all others to the run controllers.
"""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Callable

from msgspec.structs import replace

from runctl.model.identifiers import Address
from runctl.model.run_state_cache import RunStateCache
from runctl.model.timing import MIN_TIMER_DELAY_S, derive_timing
from runctl.node.context import NodeContext
from runctl.node.peer_specs import fetch_peer_specs
from runctl.node.signals import Broadcast
from runctl.protocol.base import Message, ReplyT, Request
from runctl.protocol.membership import (
    NOT_ACTIVE,
    GetRunStateCache,
    Heartbeat,
    HighWaterMarks,
    Leadership,
    MarksReport,
    Register,
    RunStateCacheReport,
    ScheduleUpdate,
    merge_marks,
)
from runctl.transport.connection import Connection, HandlerResult, Router
from runctl.transport.errors import AuthenticationError, RefusedError, UnreachableError
from runctl.transport.peers import PeerPool
from runctl.transport.standing import REDIAL_INTERVAL_S
from runctl.transport.timers import derive_timer_phase

logger = logging.getLogger(__name__)

# While there is no active controller, agents ask each other for a newer spec, and daemons ask their agent.
SPEC_POLL_INTERVAL_S = 2.0
# The direct path is normally a little faster than the controller, which need not hear of that from every daemon.
MARKS_REPORT_DELAY_S = 0.3


class ControllerLink(Router):
    """Passes only the messages of the controller with the highest term to `router`. Call `run` in a task."""

    def __init__(self, context: NodeContext, router: Router, is_foreign: bool = False) -> None:
        """The controllers of a cell that `is_foreign` send their addresses in JoinCell."""
        super().__init__()
        self._is_foreign = is_foreign
        # The generation of the spec that `addresses` is from.
        self._address_generation = context.spec.generation
        self._context = context
        self._router = router
        self.heartbeat_sequences = itertools.count(1)
        self.addresses = [
            node.address for node in context.spec.list_controllers(context.spec.find_node_cell(context.node))
        ]
        self._connections: dict[Address, Connection] = {}
        self._active: Connection | None = None
        self._active_changed = Broadcast()
        self.timing = derive_timing(context.spec)
        self.marks = HighWaterMarks(spec_generation=context.spec.generation)
        self.run_state_cache = RunStateCache()
        # The schedule in force: the one with the highest version, from the controller or from the direct path.
        self.schedule_update: ScheduleUpdate | None = None
        # The schedule version that a controller last sent, and the one that the controllers were last told of.
        self.published_version = self._reported_version = 0
        # When they are told of a higher version, unless they have published it by then.
        self._marks_due_time = math.inf
        # Called after Register on each new connection, to send the state that every controller needs.
        self.on_connect: Callable[[Connection], None] = lambda connection: None
        # Called on each Leadership message, to send the state that only the active controller needs.
        self.on_leadership: Callable[[], None] = lambda: None
        # Called when either path has replaced `schedule_update`.
        self.on_schedule: Callable[[ScheduleUpdate], None] = lambda update: None
        # Called with `marks` when the active controller has sent its own.
        self.on_marks: Callable[[HighWaterMarks], None] = lambda marks: None
        # A writer's heartbeats share the wake-ups of its polls, which have their own phase.
        self.get_heartbeat_phase: Callable[[], float | None] = lambda: None
        router.add(MarksReport, self._accept_marks)
        router.add(ScheduleUpdate, self._accept_published_schedule)
        self.add(Leadership, self._accept_leadership)
        router.add(GetRunStateCache, lambda *_: RunStateCacheReport(self.run_state_cache))

    @property
    def is_connected(self) -> bool:
        return self._active is not None and not self._active.is_closed

    def is_active_connection(self, connection: Connection) -> bool:
        return connection is self._active

    async def wait_for_outage(self) -> None:
        """Return when there is no active controller, but not before SPEC_POLL_INTERVAL_S has passed."""
        await asyncio.sleep(SPEC_POLL_INTERVAL_S)
        while self._active and not self._active.is_closed:
            await self._active.wait_closed()
            await asyncio.sleep(self.get_phase_delay(SPEC_POLL_INTERVAL_S))

    async def run(self) -> None:
        context = self._context
        dialers: dict[Address, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            if not self._is_foreign:
                group.create_task(self._follow_agent_spec())
            for sequence in self.heartbeat_sequences:
                for address in self.addresses:
                    if address not in dialers or dialers[address].done():
                        dialers[address] = group.create_task(self._maintain_connection(address))
                context.network.send_datagram(
                    self.addresses, Heartbeat(context.node.name, context.incarnation, sequence)
                )
                self._report_raised_marks()
                interval_s = self.timing.get_heartbeat_interval(context.node.kind)
                await asyncio.sleep(self.get_phase_delay(interval_s, self.get_heartbeat_phase()))

    async def _follow_agent_spec(self) -> None:
        """Only the active controller sends new addresses, and an `apply` that this daemon missed may have added it."""
        context = self._context
        while True:
            await self.wait_for_outage()
            with contextlib.closing(PeerPool(context.network)) as peers:
                _, spec = await fetch_peer_specs(peers, [context.node.server], self._address_generation)
            if spec and spec.generation > self._address_generation and not self.is_connected:
                self._address_generation = spec.generation
                controllers = spec.list_controllers(context.spec.find_node_cell(context.node))
                self.addresses = [node.address for node in controllers] or self.addresses

    def get_phase_delay(self, interval_s: float, phase_s: float | None = None) -> float:
        """Return the time until a periodic timer is due. The timers of a process share a phase, and so wake-ups.

        Processes have different phases, which evens out the load.
        """
        phase_s = derive_timer_phase(self._context.incarnation) if phase_s is None else phase_s
        return MIN_TIMER_DELAY_S + (phase_s - asyncio.get_running_loop().time() - MIN_TIMER_DELAY_S) % interval_s

    async def call(self, request: Request[ReplyT], timeout_s: float) -> ReplyT:
        """Call the active controller, waiting up to `timeout_s` for one. A change of controller fails the call."""
        if not self.is_connected and not await self._active_changed.wait_until(lambda: self.is_connected, timeout_s):
            raise UnreachableError(f"no active controller within {timeout_s:.3g} s")
        assert self._active
        return await self._active.call(request, timeout_s)

    def send(self, message: Message) -> None:
        """Notify the active controller, if there is one."""
        if self._active:
            self._active.send(message)

    def broadcast(self, message: Message) -> None:
        for connection in self._connections.values():
            connection.send(message)

    def handle_unrouted(self, connection: Connection, message: Message, /) -> HandlerResult:
        if connection is not self._active:
            raise RefusedError(f"the sender is not the controller of term={self.marks.term}", NOT_ACTIVE)
        return self._router.dispatch_message(connection, message)

    def raise_marks(self, marks: HighWaterMarks) -> None:
        """Pass on what other daemons have seen."""
        previous, self.marks = self.marks, merge_marks([self.marks, marks])
        if self.marks != previous:
            self.broadcast(MarksReport(self.marks))

    def _accept_marks(self, _: Connection, report: MarksReport) -> None:
        self.marks = merge_marks([self.marks, report.marks])
        self.on_marks(self.marks)

    def accept_direct_schedule(self, update: ScheduleUpdate) -> None:
        """Adopt a committed schedule that no controller has sent, if it is newer than the one in force."""
        if self.schedule_update is None or update.schedule.version > self.schedule_update.schedule.version:
            self._adopt_schedule(update)

    def _accept_published_schedule(self, _: Connection, update: ScheduleUpdate) -> None:
        self.published_version = self._reported_version = update.schedule.version
        # A starved controller can publish a version long after the direct path has delivered the next one.
        if self.schedule_update is None or update.schedule.version >= self.schedule_update.schedule.version:
            self._adopt_schedule(update)

    def _adopt_schedule(self, update: ScheduleUpdate) -> None:
        self.schedule_update = update
        self.run_state_cache = self.run_state_cache.add_control(update.control)
        self.marks = replace(
            self.marks,
            schedule_version=max(self.marks.schedule_version, update.schedule.version),
            run_number=max(self.marks.run_number, update.schedule.last_run_number),
            dump_number=max(self.marks.dump_number, update.schedule.last_dump_number),
        )
        self.on_schedule(update)

    def _report_raised_marks(self) -> None:
        """If etcd forgets a transition that no controller saw, only the marks of the daemons reveal that."""
        if self.schedule_update is None or self.schedule_update.schedule.version <= self._reported_version:
            self._marks_due_time = math.inf
        elif (now := asyncio.get_running_loop().time()) < self._marks_due_time:
            self._marks_due_time = min(self._marks_due_time, now + MARKS_REPORT_DELAY_S)
        else:
            self._reported_version = self.schedule_update.schedule.version
            self.broadcast(MarksReport(self.marks))

    def _accept_leadership(self, connection: Connection, leadership: Leadership) -> None:
        if leadership.term < self.marks.term:
            self._register(connection)
            return
        if self._active and self._active is not connection:
            self._active.close(f"a controller took over with term={leadership.term}")
        self._active = connection
        self.addresses, self._address_generation = leadership.controllers, leadership.spec_generation
        self.timing = leadership.timing
        spec_generation = max(self.marks.spec_generation, leadership.spec_generation)
        self.marks = replace(self.marks, term=leadership.term, spec_generation=spec_generation)
        self._active_changed.notify()
        self.on_leadership()

    def _register(self, connection: Connection) -> None:
        context = self._context
        connection.send(Register(context.node.name, context.incarnation, context.pid, self.marks))

    async def _maintain_connection(self, address: Address) -> None:
        while address in self.addresses:
            try:
                connection = await self._context.network.connect(address, self)
            except AuthenticationError as error:
                logger.error("%s", error)
            except UnreachableError:
                pass
            else:
                self._connections[address] = connection
                connection.keepalive_interval_s = self.timing.keepalive_interval_s
                try:
                    self._register(connection)
                    self.on_connect(connection)
                    await connection.wait_closed()
                finally:
                    self._connections.pop(address).close()
            await asyncio.sleep(REDIAL_INTERVAL_S)
