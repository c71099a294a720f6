"""Finishes the transitions that commands have begun, and starts those that are due.

Everything is derived from the control record, so a successor finishes any step that this controller leaves open.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from runctl.etcd.keys import SPEC
from runctl.etcd.process_tables import REPLICAS
from runctl.frontend.clock import DetectorClock
from runctl.model.control import ControlRecord, PartitionState, RunState
from runctl.model.health import Condition, Health, format_names
from runctl.model.identifiers import NodeKind
from runctl.model.processes import build_replica_specs
from runctl.model.ticks import to_seconds
from runctl.node.signals import Signal
from runctl.process_control.transition_reports import ProcessFailure, TransitionReports
from runctl.protocol.windows import ProposeWindows, WithdrawProposals
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.term_store import TermStore
from runctl.reconciliation.watchdog import Watchdog
from runctl.run_control.alerts import AlertRecorder
from runctl.run_control.record_closer import RecordCloser
from runctl.runs import transitions
from runctl.runs.absences import MAX_LISTED_FAILURE_COUNT, add_process_failures
from runctl.runs.change import ControlChange
from runctl.runs.coverage import derive_schedule
from runctl.runs.exclusions import apply_deferred_exclusions
from runctl.runs.proposals import MAX_PROPOSAL_DELAY_S, build_proposal
from runctl.runs.tables import CONTROL
from runctl.transport.connection import Connection, Router

# Timeouts are noticed within this interval. Everything else wakes the reconciler at once.
POLL_INTERVAL_S = 0.25


@dataclass(eq=False)
class RunReconciler:
    _store: TermStore
    _membership: Membership
    _clock: DetectorClock
    _watchdog: Watchdog
    _alerts: AlertRecorder
    _transitions: TransitionReports
    _closer: RecordCloser
    _list_conditions: Callable[[], list[Condition]]
    # Returns when the disks of this controller and of an agent have the mirrored control record, or after a timeout.
    _wait_for_state_file: Callable[[], Awaitable[None]]
    _router: Router

    def __post_init__(self) -> None:
        self._view = self._store.mirror.get_view(CONTROL)
        self._changed = Signal()
        # For each partition, its latest sequence and the time at which this controller first saw it.
        self._transition_starts: dict[str, tuple[int, float]] = {}
        # The schedule version that replaces the writers' overdue proposals.
        self._min_version = 0
        self._router.add(WithdrawProposals, self._withdraw_proposals)
        self._view.listeners.append(self._changed.notify)
        self._transitions.listeners.append(self._changed.notify)
        self._closer.listeners.append(self._changed.notify)

    async def run(self) -> None:
        while True:
            revisions = self._view.get_revision(), self._store.mirror.get_view(SPEC).get_revision()
            control, decision_time = self._view.get() or ControlRecord(), asyncio.get_running_loop().time()
            # Without a present tick nothing becomes due: an unrecorded alert may extend a dump, or defer a timed stop.
            # An unconfirmed clock may be far ahead, and no later transition can precede a tick that is taken from it.
            present_tick = None if self._alerts.may_have_unrecorded_alerts() else self._clock.get_confirmed_tick()
            replicas = self._store.mirror.get_view(REPLICAS).values.values()
            change = ControlChange(control, self._membership.spec, present_tick, self._store.controller_name, replicas)
            self._decide_change(change)
            is_proposed = self._propose_windows(change, decision_time)
            if not change.is_empty and is_proposed and not await self._may_precede_alert(change):
                # Commands wait for this commit, so a finished transition outlives a blackout that rolls etcd back.
                with self._watchdog.monitor_pass("runs"):
                    await self._wait_for_state_file()
                    await self._store.commit(self._closer.build_transaction(change, *revisions))
            await self._changed.wait(self._compute_timeout(change))

    def _withdraw_proposals(self, _: Connection, message: WithdrawProposals) -> None:
        self._min_version = max(self._min_version, message.version)
        self._changed.notify()

    def _propose_windows(self, change: ControlChange, decision_time: float) -> bool:
        """Return False if this process has stalled since `decision_time`, so that the proposal was sent too late."""
        if change.is_empty or not (proposal := build_proposal(change.original, change.control)):
            return True
        for member in self._membership.list_members(NodeKind.AGENT):
            if member.connection:
                member.connection.send(ProposeWindows(proposal))
        return asyncio.get_running_loop().time() - decision_time <= MAX_PROPOSAL_DELAY_S

    async def _may_precede_alert(self, change: ControlChange) -> bool:
        """An alert that is recorded during the query changes the control record, so the commit of `change` fails."""
        old, new = change.original, change.control
        ends_capture = (
            derive_schedule(new) != derive_schedule(old) or new.is_dump_in_progress != old.is_dump_in_progress
        )
        return ends_capture and await self._alerts.fetch_held_alerts() != []

    def _compute_timeout(self, change: ControlChange) -> float:
        present_tick = self._clock.get_present_tick()
        if present_tick is None or change.present_tick is None:
            return POLL_INTERVAL_S
        due_ticks = [transitions.compute_due_tick(run, change.spec.grid_ticks) for run in change.control.runs.values()]
        due_ticks += [dump.stop_tick for dump in change.control.dumps.values()]
        delays = [max(0.001, to_seconds(tick - present_tick)) for tick in due_ticks if tick > change.present_tick]
        return min([POLL_INTERVAL_S, *delays])

    def _decide_change(self, change: ControlChange) -> None:
        now = asyncio.get_running_loop().time()
        change.rewind_transitions()
        apply_deferred_exclusions(change)
        for partition in change.spec.partitions:
            self._finish_transition(change, partition.name, now)
            transitions.apply_due_transitions(change, partition.name, self._list_conditions)
        # A record is closed only in its stored form, which the owners have been sent.
        if change.is_empty:
            self._closer.close_records(change, now)
        for update_runs in self._transitions.run_updaters:
            update_runs(change)
        if change.is_empty and change.control.schedule_version < self._min_version:
            change.update_control(schedule_version=change.control.schedule_version + 1)

    def _finish_transition(self, change: ControlChange, name: str, now: float) -> None:
        partition = change.control.get_partition(name)
        if partition.finished_sequence == partition.sequence:
            return
        if self._transition_starts.get(name, (0, now))[0] != partition.sequence:
            self._transition_starts[name] = partition.sequence, now
        transition_count = transitions.count_process_transitions(change.spec, partition)
        timeout_s = transitions.compute_process_timeout(change.spec, change.replicas, name, transition_count)
        report = self._transitions.get_report(name, partition.sequence)
        failures = list(report.failures) if report else []
        is_configuring = partition.state is PartitionState.CONFIGURING
        has_failed = is_configuring and any(failure.is_required for failure in failures)
        if timeout_s and not has_failed and (report is None or report.pending):
            if now - self._transition_starts[name][1] < timeout_s:
                if not is_configuring:
                    # The run that a rollover stops can close before the processes have started the next one.
                    _record_process_failures(change, name, failures)
                return
            # Configuring never succeeds without a report that every required process is ready.
            is_required = any(
                process.required and process.partition in (None, name)
                for process in build_replica_specs(change.spec, change.replicas).values()
            )
            names = format_names(report.pending) if report else "(unknown)"
            failures.append(ProcessFailure(names, f"no answer within {timeout_s:g} s", is_required))
        change.update_partition(name, finished_sequence=partition.sequence)
        if is_configuring:
            messages = [_format_failure(failure) for failure in failures if failure.is_required]
            transitions.finish_configuring(change, name, messages[:MAX_LISTED_FAILURE_COUNT])
        else:
            _record_process_failures(change, name, failures)

    def list_conditions(self) -> list[Condition]:
        conditions = [
            Condition(
                key=f"alert_source_muted/{source}",
                health=Health.HEALTHY,
                cause=f"alerts from {source} are muted: {reason}",
                remedy=f"`runctl unmute {source}` when the source is repaired",
            )
            for source, reason in (self._view.get() or ControlRecord()).muted_sources.items()
        ]
        conditions += (
            Condition(
                key=f"queue_blocked/{name}",
                health=Health.AT_RISK,
                cause=f"partition {name} has no run, because it cannot configure for the queued one: "
                f"{partition.configure_failure}",
                remedy="repair the process, or use "
                f"`runctl queue clear --partition {name} --expect-queue {partition.queue_digest}`, "
                "and `runctl run start` once the process is running again",
                modules=transitions.get_partition_spec(self._membership.spec, name).modules,
            )
            for name, partition in (self._view.get() or ControlRecord()).partitions.items()
            if partition.is_start_pending and partition.configure_failure
        )
        return conditions


def _format_failure(failure: ProcessFailure) -> str:
    return f"process {failure.name}: {failure.cause}"


def _record_process_failures(change: ControlChange, name: str, failures: list[ProcessFailure]) -> None:
    # More messages than a record lists would replace each other at every pass.
    messages = [_format_failure(failure) for failure in failures[-MAX_LISTED_FAILURE_COUNT:]]
    for run in change.control.runs.values():
        is_recorded = set(messages).issubset(run.process_failures)
        if not is_recorded and run.partition == name and run.state is not RunState.STOPPED:
            change.put_record(add_process_failures(run, messages))
