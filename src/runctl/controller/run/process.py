"""The process of a run controller."""

import asyncio
from collections.abc import Callable

from runctl.controller.election import CAMPAIGN_DELAY_S, PeerHeartbeat
from runctl.controller.process import Controller
from runctl.controller.run.term import RunTerm
from runctl.controller.term import ActiveTerm
from runctl.etcd.keys import RUN_CONTROLLER_KEYS, SPEC
from runctl.etcd.mirror import Mirror
from runctl.etcd.replica_tables import CHECKPOINTS
from runctl.etcd.store import Store
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec
from runctl.node.context import NodeContext
from runctl.protocol.membership import GetMarks, HighWaterMarks, NodeExit, Register
from runctl.protocol.processes import GetCachedSpec
from runctl.reconciliation.term_store import TermStore
from runctl.recovery.rollback_detector import ObservedState
from runctl.recovery.run.agent_specs import AgentSpecs
from runctl.recovery.run.command_cache import CommandCache
from runctl.recovery.run.detector import RunRollbackDetector
from runctl.recovery.run.processes import CheckpointCache
from runctl.transport.connection import Connection, HandlerResult


class RunController(Controller[RunRollbackDetector]):
    def __init__(self, node: NodeContext, store: Store, state: ObservedState) -> None:
        super().__init__(node, store, lambda mirror: RunRollbackDetector(mirror, state))
        # The checkpoints and the archive's losses, which no cell needs.
        self._own_mirror = Mirror(store, RUN_CONTROLLER_KEYS)
        self._checkpoints = CheckpointCache(self._own_mirror.get_view(CHECKPOINTS))
        self._commands = CommandCache(store)
        self._agent_specs = AgentSpecs(self._membership, self._accept_agent_spec)
        self.add(GetCachedSpec, self._agent_specs.get_cached_spec)
        self.add(NodeExit, self._record_exit)
        self.add(GetMarks, self._exchange_marks)

    def _exchange_marks(self, connection: Connection, request: GetMarks) -> HandlerResult:
        self._add_marks(HighWaterMarks(history_position=request.history_position))
        return self.handle_unrouted(connection, request)

    def _create_term(self, term: int, record_message: Callable[[], None]) -> ActiveTerm:
        store = TermStore(self._mirror, term, self._node.node.name)
        return RunTerm(
            self._node,
            store,
            self._membership,
            self._clock,
            record_message,
            self.rollback_detector,
            self._own_mirror,
            self._agent_specs,
            self._checkpoints,
            self._commands,
        )

    def _register_member(self, connection: Connection, registration: Register) -> None:
        if isinstance(self.active, RunTerm) and self.active.notify_removed_agent(connection, registration):
            return
        if not self._agent_specs.accept_unknown_agent(connection, registration):
            super()._register_member(connection, registration)

    def _apply_spec(self, key: str, old: ClusterSpec | None, spec: ClusterSpec | None) -> None:
        super()._apply_spec(key, old, spec)
        if spec:
            # This controller may itself have started with the spec of an earlier installation.
            self._agent_specs.add_spec(spec)
        self._checkpoints.retain_processes({process.name for process in self._membership.cluster_spec.processes})

    def _accept_agent_spec(self, spec: ClusterSpec) -> None:
        """The reconcilers of a term follow only the store's spec. If that is older, the mark ends the term."""
        self._add_marks(HighWaterMarks(spec_generation=spec.generation))
        if self._reconcilers is None:
            self._apply_spec(SPEC.prefix, None, spec)

    async def _run_background_tasks(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._own_mirror.run())
            group.create_task(self._agent_specs.run())
            group.create_task(self._commands.run())
            await self.rollback_detector.follow_registry()

    async def _catch_up_with_term(self) -> None:
        self._own_mirror.request_listing()
        await super()._catch_up_with_term()
        await self._own_mirror.changed.wait_until(lambda: self._own_mirror.is_complete)

    def _compute_campaign_delay(self, peers: list[PeerHeartbeat]) -> float:
        # The controller that remembers the most should be the one to recover an older store.
        if self.rollback_detector.has_missed_transitions(peer.heartbeat.marks for peer in peers):
            return CAMPAIGN_DELAY_S
        return super()._compute_campaign_delay(peers)

    def _record_exit(self, connection: Connection, report: NodeExit) -> None:
        """Agents know only the run controllers. Without this relay, a cell notices an exit when the daemon restarts."""
        spec = self._membership.spec
        node = spec.nodes_by_name.get(report.node)
        if node is None or spec.find_node_cell(node) is None:
            self._membership.record_exit(connection, report)
        elif self.active:
            # Any cell may have borrowed the daemon.
            for member in self._membership.list_members(NodeKind.CONTROLLER):
                if member.connection and member.node.controlled_cell is not None:
                    member.connection.send(report)
