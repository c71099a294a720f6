"""The status and health of supervised processes, and requests to restart them."""

from collections.abc import Iterator
from dataclasses import dataclass

from runctl.etcd.store import Store
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import NodeKind
from runctl.model.names import describe_unknown_name
from runctl.model.processes import find_process_modules, list_replica_names
from runctl.model.spec import ProcessSpec
from runctl.node.shared_fetch import share_replies
from runctl.process_control.agents import AgentTable
from runctl.process_control.replicas import ReplicaReconciler
from runctl.protocol.processes import (
    GetProcesses,
    GetReplicas,
    ProcessState,
    ProcessStatus,
    ProcessStatusList,
    RestartProcess,
)
from runctl.reconciliation.command_guard import begin_command
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.work_queue import WorkPriority, WorkQueue
from runctl.transport.connection import Connection, Router
from runctl.transport.errors import RefusedError, UnreachableError

# Shorter than the API server's call, so that its error names the agent.
RESTART_TIMEOUT_S = 1.5


@dataclass(eq=False)
class ProcessService:
    _membership: Membership
    _router: Router
    _agents: AgentTable
    _replicas: ReplicaReconciler
    _work: WorkQueue
    _store: Store

    def __post_init__(self) -> None:
        # Health is asked for far more often than processes change. The key is the spec's and the plan's generation.
        self._conditions: dict[tuple[int, int], list[Condition]] = {}
        self._agents.report_listeners.append(lambda _: self._conditions.clear())
        self._membership.change_listeners.append(lambda _: self._conditions.clear())
        self._router.add(GetProcesses, share_replies(self._get_processes))
        self._router.add(GetReplicas, self._get_replicas)
        self._router.add(RestartProcess, self._restart_process)

    def _list_daemon_statuses(self) -> list[ProcessStatus]:
        nodes = self._membership.spec.nodes_by_name.values()
        return [self._agents.get_daemon_status(node) for node in nodes if node.kind is not NodeKind.AGENT]

    def _list_names(self) -> list[str]:
        spec = self._membership.spec
        daemon_names = [name for name, node in spec.nodes_by_name.items() if node.kind is not NodeKind.AGENT]
        declared_names = [name for process in spec.processes for name in list_replica_names(process)]
        return list(dict.fromkeys([*daemon_names, *declared_names, *self._agents.replicas]))

    def _describe_process(self, name: str) -> ProcessStatus:
        node = self._membership.spec.nodes_by_name.get(name)
        return self._agents.get_daemon_status(node) if node else self._agents.get_replica_status(name)

    def _get_status(self, name: str) -> ProcessStatus:
        if name not in self._agents.replicas and name not in (names := self._list_names()):
            raise RefusedError(describe_unknown_name("process", name, names), "not_found")
        return self._describe_process(name)

    async def _get_processes(self, request: GetProcesses) -> ProcessStatusList:
        if request.name is not None:
            return ProcessStatusList([self._get_status(request.name)])
        return ProcessStatusList(
            await self._work.map_keys(self._describe_process, self._list_names(), WorkPriority.QUERIES)
        )

    def _get_replicas(self, _: Connection, request: GetReplicas) -> ProcessStatusList:
        processes = (process for process in self._membership.spec.processes if process.name == request.process_name)
        statuses = [self._agents.get_replica_status(name) for spec in processes for name in list_replica_names(spec)]
        # Otherwise a change of controller would look like a restart of every replica.
        for server in filter(None, (status.server for status in statuses)):
            if (agent := self._agents.find_agent(server)) and agent.is_alive and not self._agents.has_reported(server):
                raise RefusedError(f"the agent of server {server} has not reported yet; try again", "unavailable")
        return ProcessStatusList(statuses)

    async def _restart_process(self, _: Connection, request: RestartProcess) -> None:
        server = self._get_status(request.name).server
        if server is None or not self._agents.is_reachable(server):
            raise RefusedError(f"the agent of process {request.name} is unreachable; see `runctl get servers`")
        await begin_command(self._store, request.command_key)
        try:
            await self._agents.call_agent(server, request, RESTART_TIMEOUT_S)
        except UnreachableError as error:
            reason = f"the agent of server {server} did not confirm the restart of {request.name}: {error}"
            raise RefusedError(reason, "unavailable") from error

    def list_conditions(self) -> list[Condition]:
        key = self._membership.spec.generation, self._replicas.planned_generation
        if key not in self._conditions:
            self._conditions = {key: list(self._compute_conditions())}
        return self._conditions[key]

    def _compute_conditions(self) -> Iterator[Condition]:
        for process in self._membership.spec.processes:
            if condition := self._check_process(process):
                yield condition
        if crashing := [status for status in self._list_daemon_statuses() if status.state is ProcessState.BACKOFF]:
            cause, remedy = describe_outage(crashing)
            yield Condition(
                key="daemons_crashing",
                health=Health.HEALTHY,
                cause=f"daemon {cause}",
                remedy=remedy,
                subjects=tuple(status.name for status in crashing),
            )

    def _check_process(self, process: ProcessSpec) -> Condition | None:
        """An optional process is only a notice, and not even that while it starts or while its server is down."""
        spec = self._membership.spec
        states = set(ProcessState) - {ProcessState.RUNNING} if process.required else {ProcessState.BACKOFF}
        if self._replicas.planned_generation == spec.generation:
            states.add(ProcessState.UNPLACED)
        statuses = map(self._agents.get_replica_status, list_replica_names(process))
        if not (failing := [status for status in statuses if status.state in states]):
            return None
        cause, remedy = describe_outage(failing)
        records = (self._agents.replicas.get(status.name) for status in failing)
        return Condition(
            key=f"process_down/{process.name}",
            health=Health.DEGRADED if process.required else Health.HEALTHY,
            cause=f"{'required' if process.required else 'optional'} process {cause}",
            remedy=remedy,
            modules=find_process_modules(spec, (record.process if record else process for record in records)),
            subjects=tuple(status.name for status in failing),
        )


def describe_outage(statuses: list[ProcessStatus]) -> tuple[str, str]:
    """Return a cause that names all of `statuses` and explains the first, and the remedy for that one."""
    first = statuses[0]
    subject = f"{format_names([status.name for status in statuses])} is not running"
    if first.state is ProcessState.UNPLACED:
        return f"{subject}: it has no server", "restore a server that meets its placement and resources, or relax them"
    if first.state is ProcessState.UNKNOWN:
        return f"{subject}: the agent of server {first.server} is unreachable", f"restore server {first.server}"
    detail = f"state={first.state}, restart_count={first.restart_count}"
    if first.last_error:
        detail += f", last error: {first.last_error}"
    return f"{subject}: {detail}", f"read its output with `runctl logs {first.name}`"
