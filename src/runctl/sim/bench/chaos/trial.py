"""One chaos trial: the schedule runs beside racing clients, and then every promise is checked."""

import math
import os
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, nullcontext
from itertools import cycle, islice
from typing import Any

from runctl.api.schemas.runs import GapInfo
from runctl.api.schemas.trigger_records import MissingRange
from runctl.model.gaps import GapReason
from runctl.model.identifiers import SlotId, Stream
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench.chaos import replies
from runctl.sim.bench.chaos.actions import perform_action
from runctl.sim.bench.chaos.monitor import Execution, RecoveryMonitor, format_time
from runctl.sim.bench.chaos.resources import ResourceSampler, iterate_trends, summarize_trends
from runctl.sim.bench.chaos.schedule import Action, ActionKind, CompoundFault, OperatorCommand, RackFault, Scheduler
from runctl.sim.bench.chaos.triggers import TriggerSenders
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.pollers import StatusPollers
from runctl.sim.bench.promises import (
    RESUME_BOUND_S,
    collect_evidence,
    finish_captures,
    iterate_capture_violations,
    list_losses,
)
from runctl.sim.bench.saves import Extremes
from runctl.sim.bench.trial import Metrics, TrialSettings, describe_trial
from runctl.sim.diagnostics import save_evidence
from runctl.sim.faults import NETWORK_KINDS, FaultKind
from runctl.sim.linearizability.checker import check_history
from runctl.sim.linearizability.history import Command, History
from runctl.sim.linearizability.workload import RacingClients
from runctl.sim.properties.alerts import AcknowledgedAlert, iterate_alert_violations
from runctl.sim.properties.evidence import CaptureEvidence
from runctl.sim.properties.headroom import check_ring_headroom, compute_min_headroom
from runctl.sim.properties.health import iterate_health_violations, list_outages

MEAN_ACTION_INTERVAL_S = 0.3
# These are drawn twice as often as the other kinds.
FREQUENT_KINDS = (FaultKind.KILL, FaultKind.PAUSE, FaultKind.POWER_LOSS, FaultKind.NETWORK_PARTITION)
# The clients share the interpreter lock with the schedule, so many more would lower the rate of faults.
STATUS_CLIENT_COUNT = 3
RACING_CLIENT_COUNT = 4
MEAN_COMMAND_INTERVAL_S = 0.25
# A run is in progress most of the time.
COMMAND_WEIGHTS = {
    Command.START: 6,
    Command.RESUME: 5,
    Command.READ: 3,
    Command.CONFIGURE: 0.5,
    Command.SCRAP: 0.5,
    Command.NEXT: 0.2,
    Command.PAUSE: 0.2,
    Command.STOP: 0.06,
    Command.ALERT: 0.07,
}
# Each outage of the control plane follows one of these pairs at once, unless other faults delay it beyond the timeout.
REOPENING_COMMANDS = ((Command.STOP, Command.START), (Command.PAUSE, Command.RESUME))
REOPENING_TIMEOUT_S = 1.5
# For the disk space check: the data captured per fault, dumps included, as seconds of a run.
RUN_DURATION_PER_FAULT_S = 8.0
# In faults. One RackFault takes as long as 30 others, so it would dominate a shorter trial.
MIN_RACK_FAULT_TRIAL_LENGTH = 60
MAX_THREAD_COUNT = 64
MAX_LISTED_VIOLATION_COUNT = 10


class ChaosTrial:
    scheduler_type: type[Scheduler] = Scheduler
    command_weights = COMMAND_WEIGHTS

    def __init__(self, experiment: Experiment, settings: TrialSettings) -> None:
        self._experiment = experiment
        self._cluster = cluster = experiment.cluster
        self._settings = settings
        kinds: list[ActionKind] = [*FaultKind, *FREQUENT_KINDS, *CompoundFault, *OperatorCommand]
        kinds = [
            kind for kind in kinds if cluster.has_private_network or kind not in (*NETWORK_KINDS, FaultKind.SLOW_LINK)
        ]
        if settings.fault_count >= MIN_RACK_FAULT_TRIAL_LENGTH and experiment.wait_for_two_rack_tolerance():
            kinds += RackFault
        self._scheduler = self.scheduler_type(cluster.spec, settings.generator, kinds)
        self._monitor = RecoveryMonitor(cluster)
        self._sampler = ResourceSampler(cluster)
        self._executor = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._futures: list[Future[Any]] = []
        self._alerts: list[AcknowledgedAlert] = []
        self._reopenings = cycle(REOPENING_COMMANDS)
        self._reopened_run_count = 0
        self._stopped = threading.Event()
        self._max_load_average = 0.0
        self._max_sync_latency_s = 0.0
        self._start_time = time.monotonic()

    def run(self) -> Metrics:
        cluster = self._cluster
        self._clients = clients = RacingClients(
            cluster.client,
            seed=self._settings.generator.getrandbits(32),
            client_count=RACING_CLIENT_COUNT,
            mean_interval_s=MEAN_COMMAND_INTERVAL_S,
            weights=self.command_weights,
        )
        seed = self._settings.generator.getrandbits(32) if cluster.spec.trigger_types else None
        senders = None if seed is None else TriggerSenders(self._experiment, seed)
        with clients, StatusPollers(cluster.client.settings, STATUS_CLIENT_COUNT) as pollers, senders or nullcontext():
            wait_until(cluster.client.list_runs, "a racing client has started a run")
            self._run_schedule()
        schedule_metrics = self._describe_schedule()
        self._settings.report_progress("  Waiting for the repairs, and checking the promises.")
        cluster.wait_until_healthy()
        finish_captures(cluster)
        trigger_metrics = (
            senders.check_promise(self._is_trigger_loss_expected, MAX_LISTED_VIOLATION_COUNT) if senders else {}
        )
        history = clients.collect_history()
        # `verify` reads every copy, so it also reveals the damage that no scrub has reached yet.
        violations = [*check_history(history), *iterate_capture_violations(cluster)]
        wait_until(self._monitor.check_repairs, "every damaged copy is repaired")
        audit, losses = audit_cluster(cluster), list_losses(cluster)
        violations += self._list_unexpected_losses(losses)[:MAX_LISTED_VIOLATION_COUNT]
        frontend_down_ticks = audit.frontend_lost_ticks
        if audit.pending_ticks:
            violations.append(f"the audit found pending_ticks={audit.pending_ticks}")
        evidence = collect_evidence(cluster, losses)
        saves = list(evidence.iterate_saves())
        extremes = Extremes(max(save.unsaved_age_s for save in saves), compute_min_headroom(saves))
        violations += check_ring_headroom(extremes.min_ring_headroom_s)
        if extremes.peak_unsaved_age_s >= RESUME_BOUND_S:
            violations.append(f"peak_unsaved_age_s={extremes.peak_unsaved_age_s:.1f} exceeds {RESUME_BOUND_S}")
        healthy_moves = self._list_healthy_moves()
        violations += healthy_moves[:MAX_LISTED_VIOLATION_COUNT]
        reply_metrics = self._check_replies(evidence, pollers, history)
        # This feeds the meter of `duplicate_fraction`.
        list(self._experiment.read_new_saves())
        trends = list(iterate_trends(self._sampler.samples, self._sampler.warm_up_counts))
        violations += [
            f"{trend.process.name} grew from {trend.initial} to {trend.final}" for trend in trends if not trend.is_flat
        ]
        return describe_trial(self._experiment, extremes, pollers, audit) | {
            **schedule_metrics,
            **reply_metrics,
            **trigger_metrics,
            "violations": violations + reply_metrics["violations"] + trigger_metrics.get("violations", []),
            "lost_ticks": str(audit.lost_ticks - frontend_down_ticks),
            "healthy_moves": len(healthy_moves),
            "move_count": len(self._monitor.moves),
            "loan_count": len(cluster.client.list_events(kind="capacity_borrowed")),
            "frontend_down_ticks": str(frontend_down_ticks),
            "verified_ticks": str(audit.verified_ticks),
            "run_count": len(cluster.client.list_runs()),
            "dump_count": len(cluster.client.list_dumps()),
            "client_operation_count": len(history.operations),
            "resources": summarize_trends(trends),
        }

    def _check_replies(self, evidence: CaptureEvidence, pollers: StatusPollers, history: History) -> Metrics:
        cluster, clock = self._cluster, self._experiment.clock
        exclusions = replies.collect_exclusions(self._monitor.executions, clock)
        outages = list_outages(evidence, exclusions)
        claims = list(replies.iterate_health_claims(self._experiment, pollers.health_replies, history.operations))
        alerts = [*self._alerts, *replies.iterate_racing_alerts(history.operations, clock)]
        stored_ranges = replies.fetch_stored_ranges(cluster.client, cluster.spec)
        return {
            "violations": [
                *islice(iterate_health_violations(outages, claims), MAX_LISTED_VIOLATION_COUNT),
                *islice(
                    iterate_alert_violations(evidence, alerts, stored_ranges, exclusions), MAX_LISTED_VIOLATION_COUNT
                ),
            ],
            "slot_outage_count": len(outages),
            "health_claim_count": len(claims),
            "acknowledged_alert_count": len(alerts),
        }

    def _run_schedule(self) -> None:
        with self._executor, ExitStack() as cleanup:
            cleanup.callback(self._stopped.set)
            self._start_periodic_task(self._monitor.observe_cluster, min_interval_s=0.2, idle_ratio=0)
            self._start_periodic_task(self._monitor.check_repairs, min_interval_s=1.0, idle_ratio=3)
            self._start_periodic_task(self._sampler.sample_processes, min_interval_s=1.0, idle_ratio=0.5)
            self._start_periodic_task(self._probe_machine, min_interval_s=0.25, idle_ratio=0)
            self._inject_faults()
        self._raise_task_errors()
        self._sampler.complete_samples(self._scheduler.long_lived_nodes)

    def _inject_faults(self) -> None:
        while len(self._list_faults()) < self._settings.fault_count:
            # The wait for a recovery counts toward the interval.
            next_time = time.monotonic() + self._draw_action_interval_s()
            wait_until(self._try_start_action, "the cluster has recovered enough for another fault")
            time.sleep(max(0.0, next_time - time.monotonic()))
            if len(self._list_faults()) == self._settings.fault_count:
                # A fault in progress can still be refused.
                wait_until(
                    lambda: all(execution.end_time < math.inf for execution in self._list_faults()),
                    "the faults end",
                )

    def _draw_action_interval_s(self) -> float:
        return self._settings.generator.expovariate(1 / MEAN_ACTION_INTERVAL_S)

    def _start_periodic_task(self, function: Callable[[], object], min_interval_s: float, idle_ratio: float) -> None:
        """After each call, the task is idle for `idle_ratio` times its duration, which bounds the load that it adds."""

        def call_repeatedly() -> None:
            duration_s = 0.0
            while not self._stopped.wait(max(min_interval_s, idle_ratio * duration_s)):
                start_time = time.monotonic()
                function()
                duration_s = time.monotonic() - start_time

        self._futures.append(self._executor.submit(call_repeatedly))

    def _probe_machine(self) -> None:
        """All servers share the machine's cores and disk, so a stall of those is a fault beyond the schedule."""
        with tempfile.TemporaryFile(buffering=0, dir=self._cluster.directory) as file:
            start_time = time.monotonic()
            file.write(b"probe")
            os.fdatasync(file)
            self._max_sync_latency_s = max(self._max_sync_latency_s, time.monotonic() - start_time)
        self._max_load_average = max(self._max_load_average, os.getloadavg()[0])

    def _raise_task_errors(self) -> None:
        for future in filter(Future.done, self._futures):
            future.result()

    def _try_start_action(self) -> bool:
        self._raise_task_errors()
        seen = self._monitor.get_observation()
        action = self._scheduler.draw_action(seen.impact, seen.leader_nodes, seen.declared_names) if seen else None
        if action:
            self._start_action(action)
        return action is not None

    def _start_action(self, action: Action, *, reopens_run: bool = True) -> None:
        execution = Execution(action, time.monotonic())
        self._monitor.executions.append(execution)
        self._settings.report_progress(f"  {execution}")
        self._futures.append(self._executor.submit(self._execute_action, execution, reopens_run))

    def _execute_action(self, execution: Execution, reopens_run: bool) -> None:
        if reopens_run and execution.action.impact.stops_control:
            reopening = self._executor.submit(self._clients.reopen_run, *next(self._reopenings), REOPENING_TIMEOUT_S)
            self._futures.append(reopening)
            wait([reopening], REOPENING_TIMEOUT_S)
            self._reopened_run_count += reopening.done() and reopening.result()
        execution.refusal = perform_action(self._cluster, execution.action, self._alerts)
        execution.end_time = time.monotonic()
        if execution.action.kind is FaultKind.SNAPSHOT_DISK:
            self._scheduler.snapshot_targets.append(execution.action.target)

    def _list_faults(self) -> list[Execution]:
        return [
            execution for execution in self._monitor.executions if execution.action.is_fault and not execution.refusal
        ]

    def _list_unexpected_losses(self, losses: Sequence[GapInfo]) -> list[str]:
        faults, spec, to_time = self._list_faults(), self._cluster.spec, self._experiment.clock.to_monotonic_time
        executions = self._monitor.executions
        unexpected = (
            gap for gap in losses if not any(fault.explains_loss(gap, spec, to_time, executions) for fault in faults)
        )
        return [f"unexpected loss: {gap}" for gap in unexpected]

    def _is_trigger_loss_expected(self, slot: SlotId, missing: MissingRange) -> bool:
        """An exclusion can begin between a trigger's acceptance and its cut."""
        gap = GapInfo(**missing.model_dump(), slot=slot, stream=Stream.TRIGGERED, is_open=False)
        return missing.reason is GapReason.EXCLUDED or not self._list_unexpected_losses([gap])

    def _list_healthy_moves(self) -> list[str]:
        executions = self._monitor.executions
        return [
            f"slot {move.slot} left the healthy server {move.server} before {format_time(move.end_time)}"
            for move in self._monitor.moves
            if not any(execution.explains_move(move, self._cluster.spec, executions) for execution in executions)
        ]

    def _describe_schedule(self) -> Metrics:
        executions, faults = self._monitor.executions, self._list_faults()
        active_counts = [
            sum(execution.start_time <= new.start_time < execution.end_time for execution in faults) for new in faults
        ]
        outages = [execution for execution in faults if execution.action.impact.stops_control]
        rack_faults = [
            execution
            for execution in faults
            if execution.action.target.startswith("rack/") and execution.action.impact.unavailable_nodes
        ]
        return {
            "fault_count": len(faults),
            "control_outage_count": len(outages),
            "reopened_run_count": self._reopened_run_count,
            "uncontrolled_rack_fault_count": sum(
                any(outage.start_time < fault.start_time < outage.end_time for outage in outages)
                for fault in rack_faults
            ),
            "overlapping_fault_count": sum(count > 1 for count in active_counts),
            "max_concurrent_fault_count": max(active_counts, default=0),
            "action_counts": dict(
                Counter(str(execution.action.kind) for execution in executions if not execution.refusal)
            ),
            "actions": list(map(str, executions)),
            "schedule_duration_s": time.monotonic() - self._start_time,
            "load_average": self._max_load_average,
            "machine_sync_latency_s": self._max_sync_latency_s,
        }


def run_chaos_trial(settings: TrialSettings, trial_type: type[ChaosTrial]) -> Metrics:
    """After a failure, the output of all processes is kept in a file in `settings.parent_directory`."""
    run_duration_s = RUN_DURATION_PER_FAULT_S * max(settings.fault_count, settings.burst_count)
    with start_experiment(settings.config, settings.parent_directory, run_duration_s=run_duration_s) as experiment:
        metrics = trial_type(experiment, settings).run()
        if metrics["violations"] or not metrics["audit_ok"] or int(metrics["lost_ticks"]):
            metrics["log_path"] = str(save_evidence(experiment.cluster))
            settings.report_progress(f"  The trial failed. The logs are in {metrics['log_path']}.")
        return metrics
