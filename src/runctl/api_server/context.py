"""What the routes of one API server share."""

import asyncio
import time
from collections.abc import Callable
from typing import Annotated, Any, TypeVar

from fastapi import Depends, Request, Response

from runctl.api.schemas.base import PARTIAL_HEADER
from runctl.etcd.event_outbox import EventOutbox
from runctl.etcd.keys import SPEC, STATE_PREFIX, Table, ValueT
from runctl.etcd.mirror import Mirror
from runctl.etcd.store import DEFAULT_TIMEOUT_S, Store, build_prefix_range
from runctl.frontend.clock import DetectorClock
from runctl.model.events import Event
from runctl.model.spec import ClusterSpec
from runctl.node.cell_client import CellClient, ControlPlaneClient, build_cell_directory
from runctl.node.context import NodeContext
from runctl.node.controller_client import ControllerClient
from runctl.transport.peers import PeerPool

ServiceT = TypeVar("ServiceT")

SPEC_CHECK_TIMEOUT_S = 1.0


class ApiContext:
    def __init__(self, node_context: NodeContext, store: Store) -> None:
        self.node_context = node_context
        self.store = store
        # `mirror.get_view(TABLE)` works for any table under STATE_PREFIX. It is empty while `mirror.revision` is 0.
        self.mirror = Mirror(store, build_prefix_range(STATE_PREFIX))
        self.peers = PeerPool(node_context.network)
        self.run_controller = ControllerClient(self.peers, [])
        self.controller = ControlPlaneClient(self.run_controller.call, CellClient(self.peers, node_context.spec))
        self.clock = DetectorClock(node_context)
        self._events = EventOutbox(store)
        self._services: dict[Callable[[ApiContext], Any], Any] = {}
        self._set_spec(node_context.spec)
        self.mirror.get_view(SPEC).listeners.append(lambda _key, _old, spec: self._set_spec(spec or self.spec))

    def _set_spec(self, spec: ClusterSpec) -> None:
        # The applied spec, or the one that the process started with until etcd has provided one.
        self.spec = spec
        self.run_controller.addresses = [node.address for node in spec.list_controllers()]
        self.controller.cells.set_directory(build_cell_directory(spec))
        self.clock.set_spec(spec)

    def get_service(self, service_type: Callable[["ApiContext"], ServiceT]) -> ServiceT:
        """Return this server's only instance of `service_type`, for state that outlives a request."""
        if service_type not in self._services:
            self._services[service_type] = service_type(self)
        service: ServiceT = self._services[service_type]
        return service

    async def read_record(
        self, table: Table[ValueT], *parts: str | int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> tuple[ValueT | None, int]:
        """Return a record and its revision, read linearizably."""
        (entry,) = (await self.store.get_keys([table.build_key(*parts)], timeout_s)).entries
        return None if entry.value is None else table.decode(entry.value), entry.revision

    def read_cluster_time(self) -> float:
        """Return the seconds since the Unix epoch by the detector's clock, or by the wall clock if that is unknown."""
        tick = self.clock.get_present_tick()
        present = self.node_context.read_wall_clock() if tick is None else self.spec.convert_tick_to_time(tick)
        return present.timestamp()

    async def is_spec_current(self) -> bool:
        """Raise StoreUnavailableError if that is not known."""
        revision = self.mirror.get_view(SPEC).get_revision()
        (entry,) = (await self.store.get_keys([SPEC.prefix], SPEC_CHECK_TIMEOUT_S)).entries
        return entry.revision == revision

    def mark_spec_reply(self, response: Response) -> None:
        """Send the client on to another server, which may have a newer spec, if this one cannot reach etcd."""
        if self.store.get_leader_server() is None:
            response.headers[PARTIAL_HEADER] = "1"

    async def record_event(self, actor: str, kind: str, message: str, **subjects: Any) -> None:
        """Log an action that has no transaction of its own. `subjects` are the other fields of Event."""
        event = Event(time=time.time(), kind=kind, actor=actor, message=message, **subjects)
        await asyncio.wait([self._events.add_event(event)], timeout=DEFAULT_TIMEOUT_S)

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.mirror.run())
                tasks.create_task(self.clock.run())
        finally:
            self.peers.close()


async def _get_context(request: Request) -> ApiContext:
    context: ApiContext = request.app.state.context
    return context


# The annotation of a route parameter that receives the context.
Context = Annotated[ApiContext, Depends(_get_context)]
