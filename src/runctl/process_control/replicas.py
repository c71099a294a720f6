"""The replica reconciler: every declared replica has a record in etcd, and its server's agent knows it."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, replace

from runctl.etcd.keys import DIRECTIVES, SPEC
from runctl.etcd.process_tables import REPLICA_EPOCH, REPLICAS
from runctl.etcd.store import Outcome, Transaction
from runctl.model.health import format_names
from runctl.model.identifiers import NodeKind
from runctl.model.processes import EPOCHS_PER_TERM, ReplicaRecord, format_replica_name
from runctl.model.timing import BOOT_SETTLE_S
from runctl.node.signals import Signal
from runctl.process_control.agents import AgentTable
from runctl.process_control.lost_servers import (
    list_lost_servers,
    list_responsive_servers,
    list_returning_servers,
)
from runctl.process_control.placement import (
    ProcessPlan,
    ProcessSnapshot,
    ServerLoads,
    describe_pinned_replicas,
    list_pinned_replicas,
    plan_processes,
)
from runctl.process_control.rollout_records import RolloutAssessment, RolloutRecorder
from runctl.protocol.processes import ProcessState, ProcessStatus, ReplicaAssignment
from runctl.reconciliation.batching import EventPart
from runctl.reconciliation.servers.membership import Member, Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.watchdog import Watchdog

SCAN_INTERVAL_S = 0.25
# A replica that was replaced must work for this long before another one is moved or replaced.
MIN_UPTIME_S = 1.0
# After a server could not launch a replica, it is the last choice for this long.
LAUNCH_FAILURE_BACKOFF_S = 600.0


def is_unlaunchable(status: ProcessStatus) -> bool:
    return status.has_launch_failed and status.state is ProcessState.BACKOFF


@dataclass(eq=False)
class ReplicaReconciler:
    _store: TermStore
    _membership: Membership
    _watchdog: Watchdog
    _agents: AgentTable
    _rollouts: RolloutRecorder
    _may_have_dump: Callable[[], Awaitable[bool]]

    def __post_init__(self) -> None:
        self._clock = self._membership.clock
        self._view = self._store.mirror.get_view(REPLICAS)
        self._epochs = itertools.count(self._store.term * EPOCHS_PER_TERM + 1)
        self._changed = Signal()
        self._changed_servers: set[str] = set()
        self._arrival_time = self._clock.time
        # For each replica placed in this term and not yet proven: its PID, and since when it has worked.
        self._unproven: dict[str, tuple[int | None, float]] = {}
        # By the name and epoch of each replica that does not work: since when that is so.
        self._failure_times: dict[tuple[str, int], float] = {}
        # By server name.
        self._launch_failure_times: dict[str, float] = {}
        self.planned_generation = 0
        self._agents.report_listeners.append(self._record_launch_failures)
        self._view.listeners.append(self._record_change)
        self._store.mirror.get_view(SPEC).listeners.append(self._changed.notify)
        self._store.mirror.get_view(DIRECTIVES).listeners.append(self._changed.notify)
        self._membership.change_listeners.append(self._check_member)
        self._replicas_by_server: defaultdict[str, dict[str, ReplicaRecord]] = defaultdict(dict)
        for record in self._agents.replicas.values():
            self._replicas_by_server[record.server][record.name] = record

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._watch_for_lost_servers())
            await self._reconcile_replicas()

    async def _watch_for_lost_servers(self) -> None:
        """A server is lost before its agent times out, so no change of membership announces it."""
        lost_servers: set[str] = set()
        while True:
            await asyncio.sleep(self._membership.timing.heartbeat_interval_s)
            if self._agents.replicas and lost_servers != (lost_servers := list_lost_servers(self._membership)):
                self._changed.notify()

    async def _reconcile_replicas(self) -> None:
        while True:
            needs_scan = True
            if self._is_ready_to_place():
                with self._watchdog.monitor_pass("processes"):
                    needs_scan = await self._place_replicas()
            for server in sorted(self._changed_servers):
                self._send_assignment(server)
            self._changed_servers.clear()
            await self._changed.wait(SCAN_INTERVAL_S if needs_scan else None)
            # Merges the registrations of a booting cluster, and stays out of the first moments of a failover.
            await asyncio.sleep(self._membership.timing.flush_interval_s)

    async def _place_replicas(self) -> bool:
        """Return whether the next decision can depend on time alone."""
        self._track_unproven_replicas()
        self._track_failure_times()
        if (assessment := await self._rollouts.update_records()) is None:
            return True
        snapshot = self._build_snapshot(assessment)
        plan = plan_processes(snapshot)
        if plan.placements or plan.removals:
            # A failover is the same in both plans, so it does not wait for the agents.
            dump_plan = plan_processes(replace(snapshot, is_dump_in_progress=True))
            is_deferrable = (plan.placements, plan.removals) != (dump_plan.placements, dump_plan.removals)
            if is_deferrable and await self._may_have_dump():
                plan = dump_plan
        self._rollouts.observe_oversized_replicas(plan.oversized_replicas)
        await self._commit_plan(plan)
        self.planned_generation = snapshot.spec.generation
        used_servers = (server for server, replicas in self._replicas_by_server.items() if replicas)
        are_reachable = all(server in snapshot.reachable_servers for server in used_servers)
        return not (plan.is_converged and are_reachable) or bool(self._unproven) or assessment.is_undecided

    def _check_member(self, member: Member) -> None:
        if member.node.kind is NodeKind.AGENT:
            self._arrival_time = self._clock.time
            self._changed.notify()

    def _record_launch_failures(self, statuses: list[ProcessStatus]) -> None:
        for status in filter(is_unlaunchable, statuses):
            if status.server:
                self._launch_failure_times[status.server] = self._clock.time
                self._changed.notify()

    def send_desired_state(self, member: Member) -> None:
        if member.node.kind is NodeKind.AGENT and self._store.mirror.get_view(SPEC).get():
            self._send_assignment(member.node.server.name)

    def _send_assignment(self, server: str) -> None:
        self._agents.send_message(server, ReplicaAssignment(list(self._replicas_by_server[server].values())))

    def _record_change(self, _key: str, old: ReplicaRecord | None, new: ReplicaRecord | None) -> None:
        if old:
            del self._replicas_by_server[old.server][old.name]
            self._unproven.pop(old.name, None)
        if new:
            self._replicas_by_server[new.server][new.name] = new
        if old and new:
            self._unproven[new.name] = (None, self._clock.time)
        self._changed_servers.update(record.server for record in (old, new) if record)
        self._changed.notify()

    def _is_ready_to_place(self) -> bool:
        """A new term waits for the agents' reports, because a rollout replaces every replica that does not work."""
        if self._store.mirror.get_view(SPEC).get() is None:
            return False
        awaited_servers = set(self._membership.spec.servers_by_name)
        if self._agents.replicas:
            awaited_servers -= list_lost_servers(self._membership)
            awaited_servers = set(filter(self._agents.is_reachable, awaited_servers))
        is_settled = self._clock.time - self._arrival_time > BOOT_SETTLE_S
        return is_settled or all(map(self._agents.has_reported, awaited_servers))

    def _build_snapshot(self, assessment: RolloutAssessment) -> ProcessSnapshot:
        unproven = {*self._unproven, *assessment.unproven_replicas}
        statuses = map(self._agents.get_replica_status, self._agents.replicas)
        backoff_start_time = self._clock.time - LAUNCH_FAILURE_BACKOFF_S
        return ProcessSnapshot(
            spec=self._membership.spec,
            replicas=self._agents.replicas,
            reachable_servers=list_responsive_servers(self._membership),
            lost_servers=list_lost_servers(self._membership),
            returning_servers=list_returning_servers(self._membership),
            draining_servers=self._store.directives.draining_servers,
            unlaunchable_replicas={status.name for status in statuses if is_unlaunchable(status)},
            faulty_servers={name for name, time in self._launch_failure_times.items() if time > backoff_start_time},
            is_dump_in_progress=self._store.control.is_dump_in_progress,
            fallback_versions=assessment.fallback_versions,
            good_versions=assessment.good_versions,
            unproven_processes=assessment.unproven_processes,
            broken_replicas=self._list_broken_replicas(),
            is_available=lambda name: name not in unproven and self._is_working(name),
        )

    def _is_working(self, name: str) -> bool:
        return self._agents.get_replica_status(name).state is ProcessState.RUNNING

    def _track_failure_times(self) -> None:
        keys = ((name, replica.epoch) for name, replica in self._agents.replicas.items() if not self._is_working(name))
        # No scans run while all is as declared, so an earlier observation says nothing about the time since.
        previous_times = self._failure_times if self._store.directives.draining_servers else {}
        self._failure_times = {
            key: min(previous_times.get(key, self._clock.time), self._agents.get_down_time(key[0])) for key in keys
        }

    def _list_broken_replicas(self) -> set[str]:
        timeouts_s = {process.name: process.ready_timeout_s for process in self._membership.spec.processes}
        return {
            name
            for (name, _), failure_time in self._failure_times.items()
            if self._clock.time - failure_time > timeouts_s.get(name.rpartition("-")[0], 0)
        }

    def _track_unproven_replicas(self) -> None:
        for name, (pid, ready_time) in list(self._unproven.items()):
            status = self._agents.get_replica_status(name)
            if not (self._is_working(name) and self._agents.is_in_target_state(name) and status.pid == pid):
                self._unproven[name] = (status.pid, self._clock.time)
            elif self._clock.time - ready_time >= MIN_UPTIME_S:
                del self._unproven[name]

    async def _commit_plan(self, plan: ProcessPlan) -> None:
        is_epoch_stored = self._store.mirror.get_view(REPLICA_EPOCH).get() is not None
        if (plan.removals or not is_epoch_stored) and not await self._store_highest_epoch():
            self._changed.notify()
            return
        changes: list[tuple[str, str, ReplicaRecord | None]] = [(name, "", None) for name in plan.removals]
        for process, index, server, cause in plan.placements:
            is_displaced = format_replica_name(process.name, index) in plan.displaced_replicas
            placed = ReplicaRecord(
                process=process, index=index, server=server, epoch=next(self._epochs), is_displaced=is_displaced
            )
            changes.append((placed.name, cause, placed))
        await asyncio.gather(*(self._submit_change(*change) for change in changes))

    async def _store_highest_epoch(self) -> bool:
        """A store whose highest epoch fell with a removal would look older than the cluster."""
        view, key = self._store.mirror.get_view(REPLICA_EPOCH), REPLICA_EPOCH.prefix
        # Releases up to 0.3.0 removed replicas without this key, so its first value covers all earlier terms.
        epoch = max(
            [
                view.get() or self._store.term * EPOCHS_PER_TERM,
                *(replica.epoch for replica in self._agents.replicas.values()),
            ]
        )
        transaction = Transaction({key: view.get_revision()}, {key: REPLICA_EPOCH.encode(epoch)})
        return await self._store.batches.submit(transaction) is Outcome.APPLIED

    def _build_event_puts(self, changes: list[tuple[str, str]]) -> dict[str, bytes]:
        """Each of `changes` is a cause, which is empty for a removal, and the description of a replica."""
        descriptions: defaultdict[str, list[str]] = defaultdict(list)
        for cause, description in changes:
            descriptions[cause].append(description)
        puts: dict[str, bytes] = {}
        for cause, items in descriptions.items():
            if cause:
                kind, message = "processes_placed", f"started each of {format_names(items)} because {cause}"
            else:
                kind, message = "processes_removed", f"stopped {format_names(items)}: no longer declared"
            puts |= self._store.build_event_put(kind, message)
        return puts

    def _submit_change(self, name: str, cause: str, record: ReplicaRecord | None) -> asyncio.Future[Outcome]:
        key = REPLICAS.build_key(name)
        compares = {key: self._view.get_revision(name)}
        transaction = (
            Transaction(compares, {key: REPLICAS.encode(record)}) if record else Transaction(compares, {}, [key])
        )
        event_part = EventPart(self._build_event_puts, (cause, f"{name} on {record.server}" if record else name))
        return self._store.batches.submit(transaction, event_part=event_part)

    def list_drain_blockers(self, server: str) -> Iterator[str]:
        """An optional replica that no other server can run does not block: it starts again after the reboot."""
        if server not in self._membership.list_live_servers():
            return
        names = {*self._replicas_by_server[server], *self._agents.list_reported_replicas(server)}
        if not names:
            return
        removed_servers = {server, *self._store.directives.draining_servers, *list_lost_servers(self._membership)}
        replicas, loads = self._replicas_by_server[server].values(), ServerLoads(self._agents.replicas.values())
        for process, pinned_names in list_pinned_replicas(self._membership.spec, replicas, removed_servers, loads):
            names.difference_update(pinned_names)
            if process.required:
                yield describe_pinned_replicas(pinned_names)
        if names:
            processes = {replica.process.name for replica in replicas}
            failed = {name for name, _ in self._failure_times if name.rpartition("-")[0] in processes} - names
            cause = f", which wait for {format_names(sorted(failed))} to work" if failed else ""
            yield f"it runs the declared processes {format_names(sorted(names))}{cause}"
