"""Feeds a process's cluster clock from the controllers, the wall clock and the front-ends."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from itertools import starmap

from runctl.frontend.cluster_clock import CONFIRMED_S, ClusterClock
from runctl.frontend.replies import is_reply_valid
from runctl.frontend.routes import Routes, build_routes
from runctl.model.identifiers import Address
from runctl.model.spec import FIRST_CELL, ClusterSpec
from runctl.model.ticks import Tick
from runctl.node.context import NodeContext
from runctl.node.signals import Signal
from runctl.protocol.clock import ClusterTime, GetClusterTime
from runctl.protocol.frontend import RingData
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.hedging import HedgedCaller
from runctl.transport.peers import PeerPool

POLL_INTERVAL_S = 0.5
POLL_TIMEOUT_S = 0.5
# A late reference only has wider bounds. If it were dropped, a process that starts while its front-end is wrong and the
# controllers are slow would keep that front-end's time.
REFERENCE_TIMEOUT_S = 4.0

ControllerCall = Callable[[GetClusterTime, float], Awaitable[ClusterTime]]


def get_monotonic_time() -> float:
    return asyncio.get_running_loop().time()


class ProcessClock:
    """A process that reads only some front-ends runs `follow_controller`, and its clients add their samples."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._spec = context.spec
        self.state = ClusterClock()
        # Notified whenever a reference or a vote may have stepped the clock.
        self.updated = Signal()

    def get_present_tick(self) -> Tick | None:
        """Return None until a front-end or a controller has answered."""
        return self.state.get_present_tick(get_monotonic_time())

    def get_confirmed_tick(self) -> Tick | None:
        """Return the present tick, or None while a cold start may have set a wrong clock. Only this may be stored."""
        may_lag = self.state.get_possible_lag_ticks(get_monotonic_time()) > 0
        return self.get_present_tick() if self.state.is_confirmed and not may_lag else None

    def get_passed_tick(self) -> Tick | None:
        """Return a tick that the detector time has certainly passed, or None while most front-ends dispute it."""
        return self.state.get_passed_tick(get_monotonic_time())

    def get_wall_tick(self) -> Tick:
        return self._spec.convert_time_to_tick(self._context.read_wall_clock())

    def get_time(self) -> ClusterTime | None:
        self._read_clock_slew()
        return self.state.get_time(get_monotonic_time())

    def add_reference(self, reference: ClusterTime, request_time: float) -> None:
        """`request_time` is the monotonic time of the request that `reference` answers."""
        self._read_wall_clock()
        self.state.add_reference(reference, request_time, get_monotonic_time())
        self.updated.notify()

    def copy_reference(self, reference: ClusterTime, request_time: float) -> None:
        """Adopt `reference` even if it is a step. This is for a process that reads no front-end, and so has no vote."""
        self._read_clock_slew()
        self.state.copy_reference(reference, request_time, get_monotonic_time())

    async def follow_controller(self, call_controller: ControllerCall) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task(self._fetch_reference(call_controller))
                await asyncio.sleep(POLL_INTERVAL_S)
                if self.get_present_tick():
                    # One wrong front-end makes hundreds of processes ask, and the answer changes no faster than this.
                    await asyncio.sleep(CONFIRMED_S - POLL_INTERVAL_S)

    async def follow_peers(self, list_connections: Callable[[], Iterable[Connection]]) -> None:
        """Ask other readout processes for the time until there is a reference, because no controller may answer."""
        while not self.state.has_reference:
            await asyncio.gather(*(self._fetch_reference(connection.call) for connection in list_connections()))
            await asyncio.sleep(POLL_INTERVAL_S)

    def report_agreed_time(self) -> ClusterTime:
        if self.state.has_reference and (time := self.state.get_time(get_monotonic_time())) and time.is_confirmed:
            return time
        raise RefusedError("this process has no confirmed detector time from a controller")

    async def _fetch_reference(self, call_controller: ControllerCall) -> None:
        self._read_clock_slew()
        if self.state.needs_reference(request_time := get_monotonic_time()):
            self._read_wall_clock()
            with contextlib.suppress(TransportError):
                self.add_reference(await call_controller(GetClusterTime(), REFERENCE_TIMEOUT_S), request_time)

    def _read_clock_slew(self) -> None:
        if (slew_s := self._context.read_clock_slew()) is not None:
            self.state.record_slew(slew_s, get_monotonic_time())

    def _read_wall_clock(self) -> None:
        self.state.set_wall_tick(self.get_wall_tick(), get_monotonic_time())


class DetectorClock(ProcessClock):
    """Polls every front-end. Call `run` in a task, and `set_spec` when the spec changes."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self.server_name = context.node.server.name
        self._frontend_peers = PeerPool(context.frontend_network)
        self._controller_peers = PeerPool(context.network)
        # The front-ends that gave no valid answer to their latest poll.
        self.unreachable: set[Address] = set()
        # The front-ends whose latest answer said that they cannot cut trigger windows.
        self.uncut_frontends: set[Address] = set()
        # When each front-end last gave an answer that violates the protocol.
        self.invalid_reply_times: dict[Address, float] = {}
        # When each front-end's clock last disagreed, and by how many ticks it was ahead.
        self.latest_errors: dict[Address, tuple[float, int]] = {}
        self._callers: defaultdict[Address, HedgedCaller] = defaultdict(lambda: HedgedCaller(self._select_peers))
        self.set_spec(context.spec)

    def set_spec(self, spec: ClusterSpec) -> None:
        self._spec = spec
        self._routes = build_routes(spec, self._context.node.server.name)
        self._frontends = list(self._routes)
        self.state.frontend_count = len(self._frontends)
        self.unreachable.intersection_update(self._frontends)

    def report_time(self) -> ClusterTime:
        if time := self.state.get_time(get_monotonic_time()):
            return time
        raise RefusedError("the detector time is unknown because no front-end has answered")

    async def run(self) -> None:
        with contextlib.closing(self._frontend_peers), contextlib.closing(self._controller_peers):
            async with asyncio.TaskGroup() as group:
                # The first vote waits for the controllers, so that a new process joins the time already agreed.
                first_references = group.create_task(self._poll_controllers())
                await asyncio.gather(asyncio.wait([first_references], timeout=POLL_TIMEOUT_S), self._poll_frontends())
                while True:
                    self._update_clock()
                    await asyncio.sleep(POLL_INTERVAL_S)
                    group.create_task(self._poll_controllers())
                    await self._poll_frontends()

    def _update_clock(self) -> None:
        self._read_clock_slew()
        self._read_wall_clock()
        self.state.update_offset(now := get_monotonic_time())
        self.latest_errors |= {address: (now, ticks) for address, ticks in self.state.list_errors().items()}
        self.updated.notify()

    async def _poll_controllers(self) -> None:
        # One cell's controllers are enough to carry the agreed time through a restart of all run controllers.
        cell = self._context.node.controlled_cell or FIRST_CELL
        controllers = (*self._spec.list_controllers(), *self._spec.list_controllers(cell))
        nodes = (node for node in controllers if node.name != self._context.node.name)
        calls = (partial(self._controller_peers.call, node.address) for node in nodes)
        await asyncio.gather(*map(self._fetch_reference, calls))

    async def _poll_frontends(self) -> None:
        await asyncio.gather(*starmap(self._poll_frontend, self._routes.items()))

    def _select_peers(self, address: Address) -> PeerPool:
        return self._frontend_peers if address in self._routes else self._controller_peers

    async def _poll_frontend(self, address: Address, routes: Routes) -> None:
        try:
            reply, request_time = await self._callers[address].call_any(routes, POLL_TIMEOUT_S)
        except TransportError:
            self.unreachable.add(address)
            return
        if isinstance(reply, RingData) and is_reply_valid(reply, read_count=0):
            self.unreachable.discard(address)
            (self.uncut_frontends.discard if reply.can_cut else self.uncut_frontends.add)(address)
            self.state.add_sample(address, reply.present_tick, request_time, get_monotonic_time())
        else:
            self.unreachable.add(address)
            self.invalid_reply_times[address] = get_monotonic_time()
