"""Restores the run state of a store that is older than the cluster, and orders every cell to recover its slots.

Invariant: no run or dump number is used twice. One transaction raises the counters and writes each cell's key in
CELL_RECOVERIES. Every commit of a cell compares that key, so a cell that has noticed nothing can change nothing.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from runctl.etcd.archive_tables import ARCHIVE_REBUILD
from runctl.etcd.command_history import read_command_history
from runctl.etcd.keys import CELL_RECOVERIES, DIRECTIVES, RECOVERY, SPEC, TRIMS, parse_log_key
from runctl.etcd.process_tables import RESTART
from runctl.etcd.shift_tables import CONFIG_FILES, CONFIGS, RECOVERED_CONFIG_CHANGE, ConfigRecord
from runctl.etcd.store import STORE_RETRY_INTERVAL_S, Outcome, StoreUnavailableError, Transaction
from runctl.model.archive import build_archive_rebuild
from runctl.model.formatting import format_tick
from runctl.model.health import Condition, Health, format_names
from runctl.model.history import HistoryPosition
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec, SpecOrigin, select_spread_nodes
from runctl.model.ticks import MAX_TICK, Tick
from runctl.protocol.archive import CheckArchiveVolume
from runctl.protocol.membership import GetRunStateCache, RunStateCacheReport
from runctl.protocol.storage import GetInventory
from runctl.protocol.store_members import AgentsSkipped, SkipAbsentAgents
from runctl.reconciliation.batching import merge_transactions
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.recovery.run.agent_specs import AgentSpecs
from runctl.recovery.run.command_cache import CommandCache
from runctl.recovery.run.detector import RunRollbackDetector
from runctl.recovery.run.processes import ProcessRecovery
from runctl.recovery.run.spec_merge import has_same_content, list_dropped_nodes, merge_specs
from runctl.runs.change import ControlChange
from runctl.runs.remembered_records import clear_foreign_generations, plan_alert_records, plan_registry
from runctl.runs.renumbering import plan_history_moves, plan_tag_moves
from runctl.runs.restoration import (
    RESTORE_EVIDENCE,
    build_loss_review,
    build_registry_version_put,
    compute_rebuild_tick,
    is_superseded_branch,
    rewind_archive_rebuild,
    skip_used_numbers,
)
from runctl.runs.tables import CONTROL, DUMPS, LOSS_REVIEW, REBUILD, RUNS
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError, TransportError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

QUERY_TIMEOUT_S = 1.0
# All daemons remember about the same run state, so only this many of each kind are asked for it.
MAX_CACHE_SOURCE_COUNT = 32


@dataclass(eq=False)
class RunStateRecovery:
    _store: TermStore
    _membership: Membership
    _detector: RunRollbackDetector
    _peers: PeerPool
    _specs: AgentSpecs
    _processes: ProcessRecovery
    _commands: CommandCache

    def __post_init__(self) -> None:
        self._requests = self._store.mirror.get_view(RECOVERY)
        self._cell_orders = self._store.mirror.get_view(CELL_RECOVERIES)
        self._evidence: str | None = None
        # The servers that have not answered while no agent provides the latest spec, and those that an operator skips.
        self._awaited_servers: set[str] = set()
        self._skipped_servers: set[str] = set()

    async def recover_if_rolled_back(self, activate: Callable[[], None]) -> None:
        """Return at once after an ordinary failover. Otherwise `activate` makes the controller claim its term."""
        self._evidence = await self._detector.confirm_regression() or self._requests.get()
        if evidence := self._evidence:
            logger.warning("recovering an older store: %s", evidence)
            activate()
            while not (await self._collect_state() and await self._restore_control(evidence)):
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
        self._evidence, self._awaited_servers = None, set()
        self._detector.has_seen_active_controller = True
        self._requests.listeners.append(self._observe_request)

    def list_conditions(self) -> Iterator[Condition]:
        if (spec := self._store.mirror.get_view(SPEC).get()) and spec.origin is SpecOrigin.MERGED:
            yield Condition(
                key="configuration_merged",
                health=Health.HEALTHY,
                cause=f"a recovery of etcd has met two configurations; generation {spec.generation} is one of them, "
                "with the storage servers and archivers of the other that may hold data",
                remedy="compare the intended file with `runctl apply --dry-run -f FILE`, and apply it",
            )
        # It has its own key, because the cells' `store_recovery` would replace its remedy.
        if self._awaited_servers:
            yield Condition(
                key="configuration_missing",
                health=Health.DEGRADED,
                cause="etcd is older than the cluster, and no agent that answers has the latest configuration",
                remedy=f"start the servers {format_names(sorted(self._awaited_servers))}, because they may have it; "
                "if they will not return, give their names to `runctl store recover`",
            )
        elif self._evidence:
            cause = f"etcd is older than the cluster ({self._evidence}), so it is being recovered from storage"
            remedy = "none; this takes a few seconds"
            yield Condition(key="store_recovery", health=Health.DEGRADED, cause=cause, remedy=remedy)
        elif self._store.mirror.get_view(ARCHIVE_REBUILD).get() is not None:
            yield Condition(
                key="archive_recovery",
                health=Health.AT_RISK,
                cause="etcd was older than the cluster, and the archive's files, releases and losses are being read",
                remedy="if this lasts, restore the archivers and storage servers that are down, or "
                "`runctl declare-lost` them",
            )

    def skip_absent_agents(self, _: Connection, request: SkipAbsentAgents) -> AgentsSkipped:
        if not self._awaited_servers:
            return AgentsSkipped(was_waiting=False)
        if set(request.servers) != self._awaited_servers:
            names = " ".join(sorted(self._awaited_servers))
            raise RefusedError(f"name exactly the servers that may have the latest configuration: {names}")
        self._skipped_servers = set(request.servers)
        return AgentsSkipped(was_waiting=True)

    def _observe_request(self, _key: str, _old: str | None, evidence: str | None) -> None:
        """A cell has found that the store is older. The reconcilers have acted on it, so a new term must recover it."""
        if evidence:
            self._store.is_rolled_back = True

    async def _collect_state(self) -> bool:
        """Return False until the spec is known. An older one would leave later storage nodes out of the logs."""
        generation = self._detector.state.marks.spec_generation
        self._awaited_servers = await self._specs.fetch_newest_spec(generation)
        if self._awaited_servers - self._skipped_servers:
            return False
        await self._collect_run_state_caches()
        if not (await self._processes.restore_checkpoints() and await self._restore_results_and_alarms()):
            return False
        return self._detector.state.marks.spec_generation <= max(generation, self._specs.get_newest_spec().generation)

    async def _restore_results_and_alarms(self) -> bool:
        """Return whether the store has them all. The API accepts commands again once the control record is restored."""
        try:
            transactions = await self._commands.build_restoring_transactions()
        except StoreUnavailableError as error:
            logger.warning("cannot read the command results of the older store: %s", error)
            return False
        transactions += self._detector.build_alarm_transactions()
        outcomes = await asyncio.gather(*map(self._store.batches.submit, transactions))
        return all(outcome is Outcome.APPLIED for outcome in outcomes)

    async def _collect_run_state_caches(self) -> None:
        """This controller may have been down, or its disk may have gone back together with etcd's."""
        agents = sorted(
            self._membership.list_members(NodeKind.AGENT),
            key=lambda agent: (agent.is_reachable, agent.marks.schedule_version),
        )[-MAX_CACHE_SOURCE_COUNT:]
        spec = self._specs.get_newest_spec()
        readouts = select_spread_nodes(spec.list_nodes(NodeKind.READOUT), "", MAX_CACHE_SOURCE_COUNT)
        calls: list[Callable[[GetRunStateCache, float], Awaitable[RunStateCacheReport]]] = [
            *(partial(self._membership.call_member, agent.node.name) for agent in agents),
            *(partial(self._peers.call, node.address) for node in readouts),
        ]
        caches = []

        async def fetch_cache(call: Callable[[GetRunStateCache, float], Awaitable[RunStateCacheReport]]) -> None:
            with contextlib.suppress(TransportError):
                caches.append((await call(GetRunStateCache(), QUERY_TIMEOUT_S)).cache)

        await asyncio.gather(*map(fetch_cache, calls), self._processes.fetch_rollouts(agents, QUERY_TIMEOUT_S))
        self._detector.add_run_state_caches(caches)

    def _list_other_specs(self) -> list[ClusterSpec]:
        """Return the specs that the newest one is about to replace."""
        generation = self._specs.get_newest_spec().generation
        stored = self._store.mirror.get_view(SPEC).get()
        if stored and stored.generation >= generation:
            return []
        return [spec for spec in (stored, self._specs.displaced_spec) if spec]

    async def _find_data_holders(self) -> list[NodeSpec]:
        """Return the nodes that the newest spec lacks, and that run as archivers or hold unarchived ticks."""

        async def holds_data(node: NodeSpec) -> bool:
            try:
                if node.kind is NodeKind.ARCHIVER:
                    await self._peers.call(node.address, CheckArchiveVolume(), QUERY_TIMEOUT_S)
                    return True
                inventory = await self._peers.call(node.address, GetInventory(), QUERY_TIMEOUT_S)
            except TransportError:
                return False
            return any(log.held for log in inventory.logs)

        nodes = list_dropped_nodes(self._specs.get_newest_spec(), self._list_other_specs())
        return list(itertools.compress(nodes, await asyncio.gather(*map(holds_data, nodes))))

    async def _restore_control(self, evidence: str) -> bool:
        """Write the newest known spec, control record and registry entries, so that an open run or dump goes on."""
        data_holders = await self._find_data_holders()
        mirror, seen = self._store.mirror, self._detector.state
        stored = self._store.control
        revisions = mirror.get_view(CONTROL).get_revision(), mirror.get_view(SPEC).get_revision()
        newest = max(seen.control, stored, key=lambda control: control.schedule_version)
        is_superseded = is_superseded_branch(newest, stored)
        control = stored if is_superseded else newest
        spec = merge_specs(self._specs.get_newest_spec(), self._list_other_specs(), control, data_holders)
        change = ControlChange(stored, spec, None, self._store.controller_name)
        change.control = control
        # Before any await, because a daemon that registers meanwhile can raise the marks.
        seen_generation = seen.marks.spec_generation
        puts = self._build_spec_puts(change.spec) | build_registry_version_put()
        if newest.schedule_version < seen.marks.schedule_version:
            change.add_event(
                "run_records_lost",
                "no daemon remembers the transitions after "
                f"{format_tick(change.control.last_tick, change.spec.utc_offset_s)}; their data is kept "
                "and archived, but check the state of each partition with `runctl status`",
            )
        skip_used_numbers(change, seen.marks)
        try:
            if change.spec.generation >= seen_generation:
                puts |= await self._copy_config_history(change.spec)
            registry_transaction, added_tick = await self._plan_records(change)
            history = await read_command_history(self._store.etcd)
        except StoreUnavailableError as error:
            logger.warning("cannot read the registry of the older store: %s", error)
            return False
        puts |= registry_transaction.puts
        # The store has decided its logs without the runs and dumps of another history, whenever they began.
        foreign_tick = added_tick if is_superseded else MAX_TICK
        if not self._cell_orders.values:
            puts |= self._build_directive_puts(evidence)
        puts |= {CELL_RECOVERIES.build_key(cell): CELL_RECOVERIES.encode(evidence) for cell in change.spec.cell_ids}
        puts[REBUILD.prefix] = REBUILD.encode(
            min(compute_rebuild_tick(stored, mirror.get_view(REBUILD).get()), foreign_tick)
        )
        review = build_loss_review(stored, mirror.revision, mirror.get_view(LOSS_REVIEW).get())
        puts[LOSS_REVIEW.prefix] = LOSS_REVIEW.encode(review)
        if change.spec.list_nodes(NodeKind.ARCHIVER):
            trimmed_ticks = {parse_log_key(TRIMS, key): tick for key, tick in mirror.get_view(TRIMS).values.items()}
            rebuild = mirror.get_view(ARCHIVE_REBUILD).get() or build_archive_rebuild(trimmed_ticks)
            if is_superseded:
                rebuild = rewind_archive_rebuild(rebuild, trimmed_ticks, foreign_tick)
            puts[ARCHIVE_REBUILD.prefix] = ARCHIVE_REBUILD.encode(rebuild)
        puts |= self._store.build_event_put("store_older", f"etcd is older than the cluster: {evidence}")
        recovery_count = max(history.position, seen.marks.history_position).recovery_count + 1
        transaction = merge_transactions(
            [
                change.build_transaction(*revisions),
                Transaction({}, puts, [RECOVERY.prefix, RESTART.prefix, *registry_transaction.deletes]),
                history.build_advance(history.head.compute_next_index_time(), HistoryPosition(recovery_count)),
                self._processes.build_transaction(self._detector.state.marks.replica_epoch),
            ]
        )
        outcome = (await self._store.commit(transaction)).outcome
        logger.info("the commit that restores the control record has outcome=%s", outcome.name)
        if outcome is Outcome.APPLIED:
            self._detector.displaced_runs.clear()
            self._detector.displaced_dumps.clear()
            self._detector.cached_controls.clear()
        return outcome is Outcome.APPLIED

    def _build_directive_puts(self, evidence: str) -> dict[str, bytes]:
        """A node that the older store declares lost may have been readmitted since, and a drain may have ended.

        Other servers may since have been drained and switched off, so an ended drain could leave slots without room.
        """
        directives, puts = replace(self._store.directives, lost_nodes=()), {}
        if (servers := (*directives.draining_servers, *directives.pending_drains)) and evidence != RESTORE_EVIDENCE:
            directives = directives.remove_drains(servers)
            message = f"etcd is older than the cluster, so the drains of {format_names(sorted(servers))} are cancelled"
            puts = self._store.build_event_put("drains_cancelled", message, servers=servers)
        return puts | {DIRECTIVES.prefix: DIRECTIVES.encode(directives)}

    def _build_spec_puts(self, spec: ClusterSpec) -> dict[str, bytes]:
        """Agents ignore a generation below theirs, so a spec that may be outdated gets a new one."""
        # A cluster with anything to recover has had a spec, even if only storage's epochs are left to show it. No
        # lease is granted while the store has none.
        seen_generation = self._detector.state.marks.spec_generation
        stored = self._store.mirror.get_view(SPEC).get()
        if (stored.generation if stored else 0) >= max(1, seen_generation):
            return {}
        if spec.generation < max(1, seen_generation):
            # With any higher number, it would also replace the next generation, which a server that is down may have.
            spec = replace(spec, generation=seen_generation + 1)
        changes = [RECOVERED_CONFIG_CHANGE]
        record = ConfigRecord(
            generation=spec.generation, time=time.time(), operator=self._store.controller_name, changes=changes
        )
        return {SPEC.prefix: SPEC.encode(spec), CONFIGS.build_key(spec.generation): CONFIGS.encode(record)}

    async def _copy_config_history(self, spec: ClusterSpec) -> dict[str, bytes]:
        """If `spec` is the stored one under a higher generation, return the puts of its record and its file."""
        stored = self._store.mirror.get_view(SPEC).get()
        if not stored or stored.generation >= spec.generation or not 0 < stored.applied_time == spec.applied_time:
            return {}
        if not has_same_content(stored, spec):
            return {}
        (file,) = (await self._store.etcd.get_keys([CONFIG_FILES.build_key(stored.generation)])).entries
        if file.value is None:
            return {}
        changes = [f"the same as generation {stored.generation}; a returning server had a higher generation"]
        record = ConfigRecord(
            generation=spec.generation, time=time.time(), operator=self._store.controller_name, changes=changes
        )
        return {
            CONFIGS.build_key(spec.generation): CONFIGS.encode(record),
            CONFIG_FILES.build_key(spec.generation): file.value,
        }

    async def _plan_records(self, change: ControlChange) -> tuple[Transaction, Tick]:
        """Return the writes of the remembered runs and dumps that have left `change.control`, and their first tick."""
        etcd, detector, stored, control = self._store.etcd, self._detector, change.original, change.control
        remembered_runs = [*stored.runs.values(), *detector.displaced_runs, *detector.state.runs.values()]
        remembered_dumps = [*stored.dumps.values(), *detector.displaced_dumps, *detector.state.dumps.values()]
        spec = self._store.mirror.get_view(SPEC).get()
        remembered_runs = await clear_foreign_generations(etcd, spec, remembered_runs)
        for run in await clear_foreign_generations(etcd, spec, list(control.runs.values())):
            change.put_record(run)
        controls = [stored, detector.state.control, *detector.cached_controls.values()]
        runs = await plan_registry(etcd, RUNS, remembered_runs, control.runs, control.last_run_number, controls)
        dumps = await plan_registry(etcd, DUMPS, remembered_dumps, control.dumps, control.last_dump_number, controls)
        change.update_control(
            last_run_number=control.last_run_number + len(runs.moves),
            last_dump_number=control.last_dump_number + len(dumps.moves),
        )
        if moves := [
            f"{kind} {old} as {new}"
            for kind, pairs in (("run", runs.moves), ("dump", dumps.moves))
            for old, new in pairs
        ]:
            change.add_event("records_renumbered", f"their numbers were in use, so a recovery added {', '.join(moves)}")
        puts = {RUNS.build_key(run.number): RUNS.encode(run) for run in runs.records}
        puts |= {DUMPS.build_key(dump.number): DUMPS.encode(dump) for dump in dumps.records}
        puts |= await plan_alert_records(etcd, [*change.control.dumps.values(), *dumps.records])
        start_ticks = [*(run.start_tick for run in runs.records), *(dump.start_tick for dump in dumps.records)]
        puts |= await plan_history_moves(etcd, {RUNS: runs.stored_moves, DUMPS: dumps.stored_moves})
        tag_moves = await plan_tag_moves(etcd, runs.stored_moves)
        return replace(tag_moves, puts={**puts, **tag_moves.puts}), min(start_ticks, default=MAX_TICK)
