"""The parts of an agent that capture depends on: its link, the window relay, and the report of a daemon's exit."""

import asyncio
import zlib
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from runctl.agent.windows import WindowRelay
from runctl.node.link import ControllerLink
from runctl.node.spec_codec import pack_spec
from runctl.protocol.membership import NodeExit, SyncRunState
from runctl.protocol.processes import GetCachedSpec, GetUnfinishedRollouts, PackedSpec, UnfinishedRollouts
from runctl.transport.connection import Router


class RouterWithoutProcesses(Router):
    def handle_unrouted(self, connection, message, /):
        """Ignore the spec's version, the replicas and their run states."""


class SimulatedAgent:
    def __init__(self, spec, node, network, previous_agent):
        """It starts with what `previous_agent` had synced. Unlike a real one, it syncs run state only on request."""
        self._node, self._network = node, network
        self._start_count = previous_agent._start_count + 1 if previous_agent else 0
        incarnation = zlib.crc32(f"{node.name} {self._start_count}".encode())
        context = SimpleNamespace(
            node=node, directory=Path("/nonexistent"), network=network, spec=spec, incarnation=incarnation, pid=0
        )
        router = RouterWithoutProcesses()
        router.add(SyncRunState, self._sync_run_state)
        router.add(GetUnfinishedRollouts, lambda *_: UnfinishedRollouts())
        self._link = ControllerLink(context, router)
        self._synced_state = previous_agent._synced_state if previous_agent else None
        if self._synced_state:
            self._link.marks, self._link.run_state_cache = self._synced_state
        self._link.add(GetCachedSpec, self._get_cached_spec)
        self.cached_spec = spec
        alerts = list(previous_agent.relay.alerts._synced_alerts) if previous_agent else []
        with patch("runctl.agent.alerts.load_alerts", lambda _: alerts):
            self.relay = WindowRelay(context, self._link, lambda: spec, lambda *_: None)
        self._link.on_schedule = self.relay.relay_stops

    async def run(self):
        router = Router()
        self.relay.add_handlers(router)
        await self._network.listen(self._node.address, router)
        await asyncio.gather(self._link.run(), self.relay.run())

    def _sync_run_state(self, *_):
        self._synced_state = self._link.marks, self._link.run_state_cache

    def _get_cached_spec(self, _, request):
        return PackedSpec(
            pack_spec(self.cached_spec) if self.cached_spec.generation > request.known_generation else b""
        )

    async def report_exit(self, name, pid):
        self._link.broadcast(NodeExit(name, pid))
