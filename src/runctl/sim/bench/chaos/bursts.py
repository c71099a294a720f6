"""A chaos trial in which a trigger must turn every injected burst into a complete dump.

Only the trigger sends alerts, and each burst needs an alert with its own time, so no other dump can hide a missed
burst. Front-ends get no faults, because a burst that the detector did not record cannot be dumped.

The random schedule runs beside each burst's own fault, unless `fault_count` is 0, which measures each fault alone.
"""

import math
import random
import statistics
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import StrEnum
from operator import itemgetter
from pathlib import Path

from runctl.api.errors import UnavailableError
from runctl.api.schemas.dumps import DumpInfo, DumpState
from runctl.model.identifiers import NodeKind, Stream
from runctl.model.processes import format_replica_name
from runctl.model.spec import ClusterSpec
from runctl.model.ticks import MAX_TICK, Tick, subtract_ranges, to_seconds, to_ticks
from runctl.protocol.processes import ProcessState
from runctl.sim.bench.chaos.monitor import format_time
from runctl.sim.bench.chaos.schedule import Action, ActionKind, CompoundFault, OperatorCommand, Scheduler
from runctl.sim.bench.chaos.tolerance import Impact, combine_impacts, iterate_exceeded_limits
from runctl.sim.bench.chaos.trial import COMMAND_WEIGHTS, ChaosTrial, run_chaos_trial
from runctl.sim.bench.experiment import Experiment, wait_until
from runctl.sim.bench.saves import TraceReader
from runctl.sim.bench.trial import Metrics, TrialSettings
from runctl.sim.documents import Document
from runctl.sim.faults import FRONTEND_KINDS, FaultKind
from runctl.sim.frontend.bursts import inject_burst
from runctl.sim.linearizability.history import Command

TRIGGER_NAME = "supernova"
# Nothing replaces a replica during an outage of the control plane, so one is not enough.
REPLICA_NAMES = [format_replica_name(TRIGGER_NAME, index) for index in range(2)]
# A replica counts as working again this long after a fault or a restart.
REPLICA_RECOVERY_S = 2.0
# The first bursts of a trial precede all faults.
FAULT_FREE_FRACTION = 0.2
BURST_DELAY_S = 2.5
# How long before a burst its own fault starts. A power loss is worst at about the burst's time, when nothing has been
# replaced yet. An outage of the control plane starts earlier, so that it is certainly in effect during the burst.
POWER_LOSS_LEAD_RANGE_S = (0.0, 0.5)
CONTROL_OUTAGE_LEAD_RANGE_S = (0.5, 2.0)
MAX_TRIGGER_ERROR_S = 0.3


class Scenario(StrEnum):
    NO_FAULT = "no-fault"
    # Whatever the schedule is doing at the time.
    RANDOM_FAULTS = "random-faults"
    CONTROL_OUTAGE = "control-outage"
    # The servers of all replicas lose power together, or one of them if the design does not tolerate that.
    TRIGGER_SERVERS = "trigger-servers"
    # All API servers but one lose power together.
    API_SERVERS = "api-servers"


@dataclass(frozen=True)
class Burst:
    scenario: Scenario
    start_tick: Tick
    end_tick: Tick


def add_trigger(config: Document, program: Path) -> Document:
    trigger = {
        "name": TRIGGER_NAME,
        "command": ["python3", str(program.resolve())],
        "replicas": len(REPLICA_NAMES),
        "placement": {"site": "underground"},
        "api_role": "operator",
    }
    return config | {"processes": [*config["processes"], trigger]}


def find_first_alert(burst: Burst, dumps: Sequence[DumpInfo]) -> tuple[Tick, DumpInfo] | None:
    """Return the `accepted_tick` and the dump of the first alert for the time of `burst`."""
    matches = [
        (alert.accepted_tick, dump)
        for dump in dumps
        for alert in dump.alerts
        if abs(to_seconds(alert.trigger_tick - burst.start_tick)) <= MAX_TRIGGER_ERROR_S
    ]
    return min(matches, key=itemgetter(0), default=None)


def describe_miss(burst: Burst, dump: DumpInfo | None, pretrigger_s: float) -> str:
    """Return what `dump` lacks of `burst` and its look-back, or an empty string."""
    if dump is None:
        return "no alert has its time"
    if dump.start_tick > burst.start_tick - to_ticks(pretrigger_s) or dump.stop_tick < burst.end_tick:
        return f"dump {dump.number} covers only ticks [{dump.start_tick}, {dump.stop_tick})"
    if dump.state is not DumpState.COMPLETE or dump.lost_ticks or dump.pending_ticks:
        return f"dump {dump.number} is {dump.state}, lost_ticks={dump.lost_ticks} pending_ticks={dump.pending_ticks}"
    return ""


def summarize_bursts(reports: Sequence[Metrics]) -> Metrics:
    """Return the counts of bursts, and the latency of their alerts with and without a fault."""
    summary: Metrics = {
        "burst_count": len(reports),
        "missed_burst_count": sum(bool(report["miss"]) for report in reports),
        "between_runs_burst_count": sum(not report["is_in_run"] for report in reports),
    }
    for prefix, has_fault in (("no_fault", False), ("fault", True)):
        latencies_s = [
            report["alert_s"]
            for report in reports
            if report["alert_s"] is not None and has_fault == (report["scenario"] != Scenario.NO_FAULT)
        ]
        if latencies_s:
            summary[f"{prefix}_alert_median_s"] = statistics.median(latencies_s)
            summary[f"{prefix}_alert_max_s"] = max(latencies_s)
    return summary


class BurstScheduler(Scheduler):
    """Draws only actions that leave one of the trigger's replicas working."""

    def __init__(self, spec: ClusterSpec, generator: random.Random, kinds: Sequence[ActionKind]) -> None:
        super().__init__(
            spec, generator, [kind for kind in kinds if kind not in (*FRONTEND_KINDS, OperatorCommand.ALERT)]
        )
        # The server of each working replica. The caller keeps it current.
        self.working_replicas: dict[str, str] = {}

    def draw_scenario_actions(self, scenario: Scenario, current: Impact) -> list[Action] | None:
        """Return the faults of `scenario`, or None if the design does not tolerate them in addition to `current`."""
        if scenario is Scenario.CONTROL_OUTAGE:
            target = self._draw_target(CompoundFault.CONTROL_OUTAGE, "control", [], [])
            if current.stops_control or target is None:
                return None
            action = self._build_action(CompoundFault.CONTROL_OUTAGE, target)
            actions = [replace(action, duration_s=self._get_fault_duration_s(CONTROL_OUTAGE_LEAD_RANGE_S))]
        elif scenario is Scenario.TRIGGER_SERVERS:
            if current.stops_control or len(self.working_replicas) < len(REPLICA_NAMES):
                return None
            actions = [self._build_power_loss(server) for server in sorted(set(self.working_replicas.values()))]
            # For example, the replicas run beside two of three etcd members. No recovery would ever allow that fault.
            if not self._is_tolerated(actions, Impact()):
                actions = [self._generator.choice(actions)]
        elif scenario is Scenario.API_SERVERS:
            servers = [node.server.name for node in self._spec.list_nodes(NodeKind.API)]
            actions = [self._build_power_loss(server) for server in self._generator.sample(servers, len(servers) - 1)]
            if not self._leaves_working_replica(actions):
                return None
        else:
            return []
        return actions if self._is_tolerated(actions, current) else None

    def _is_tolerated(self, actions: list[Action], current: Impact) -> bool:
        added = combine_impacts(*(action.impact for action in actions))
        return not any(iterate_exceeded_limits(self._spec, current, added))

    def _get_fault_duration_s(self, lead_range_s: tuple[float, float]) -> float:
        """An alert that waited for the end of so long a fault would be too late for its look-back."""
        return self._spec.ring_depth_s - self._spec.dump.pretrigger_s + max(lead_range_s) + 0.5

    def _build_power_loss(self, server: str) -> Action:
        nodes = frozenset(node.name for node in self._spec.list_daemons(self._spec.servers_by_name[server]))
        impact = Impact(nodes, halted_nodes=nodes)
        duration_s = self._get_fault_duration_s(POWER_LOSS_LEAD_RANGE_S)
        return Action(FaultKind.POWER_LOSS, f"server/{server}", impact, duration_s)

    def _leaves_working_replica(self, actions: list[Action]) -> bool:
        return any(
            not any(_affects_replica(action, name, server) for action in actions)
            for name, server in self.working_replicas.items()
        )

    def _is_allowed(self, action: Action, current: Impact) -> bool:
        if action.target.startswith("module/") or not self._leaves_working_replica([action]):
            return False
        return super()._is_allowed(action, current)


def _affects_replica(action: Action, name: str, server: str) -> bool:
    return action.target == f"process/{name}" or f"{NodeKind.AGENT}-{server}" in action.impact.unavailable_nodes


class BurstTrial(ChaosTrial):
    scheduler_type = BurstScheduler
    # No run is capturing for about half of the time.
    command_weights = COMMAND_WEIGHTS | {Command.ALERT: 0, Command.START: 0.5, Command.RESUME: 0.5, Command.STOP: 0.3}
    _scheduler: BurstScheduler

    def __init__(self, experiment: Experiment, settings: TrialSettings) -> None:
        super().__init__(experiment, settings)
        self._bursts: list[Burst] = []
        scenarios = [Scenario.NO_FAULT] * round(FAULT_FREE_FRACTION * settings.burst_count)
        faulty = [scenario for scenario in Scenario if scenario is not Scenario.NO_FAULT]
        if not settings.fault_count:
            faulty.remove(Scenario.RANDOM_FAULTS)
        while len(scenarios) < settings.burst_count:
            scenarios += settings.generator.sample(faulty, len(faulty))
        self._scenarios = scenarios[: settings.burst_count]
        # The server and PID of each running replica, and when each such pair was first seen.
        self._replicas: dict[str, tuple[str, int | None]] = {}
        self._start_times: dict[tuple[str, int | None], float] = {}

    def run(self) -> Metrics:
        metrics = super().run()
        reports = self._describe_bursts()
        misses = [
            f"the burst at {item['time']} ({item['scenario']}): {item['miss']}" for item in reports if item["miss"]
        ]
        for item in reports:
            acceptance = "" if item["alert_s"] is None else f"accepted after {item['alert_s']:.2f} s"
            outcome = "; ".join(filter(None, [acceptance, item["miss"]]))
            self._settings.report_progress(f"  {item['time']} burst {item['scenario']}: {outcome}")
        return metrics | {"bursts": reports, "violations": misses + metrics["violations"]}

    def _inject_faults(self) -> None:
        self._start_periodic_task(self._observe_replicas, min_interval_s=0.2, idle_ratio=0)
        wait_until(lambda: len(self._find_working_replicas()) == len(REPLICA_NAMES), "the trigger runs")
        generator, dump = self._settings.generator, self._cluster.spec.dump
        burst_time = time.monotonic()
        for scenario in self._scenarios:
            while time.monotonic() < burst_time:
                if self._settings.fault_count and scenario is not Scenario.NO_FAULT:
                    self._scheduler.working_replicas = self._find_working_replicas()
                    self._try_start_action()
                time.sleep(self._draw_action_interval_s())
            self._inject_burst(scenario)
            burst_time = time.monotonic() + dump.pretrigger_s + dump.duration_s + generator.uniform(-1.0, 0.0)
        wait_until(lambda: all(item.end_time < math.inf for item in self._monitor.executions), "the faults end")
        # The last burst's alert may come as late as its look-back allows.
        self._experiment.sleep_until(self._bursts[-1].start_tick + to_ticks(self._cluster.spec.ring_depth_s))

    def _inject_burst(self, scenario: Scenario) -> None:
        actions: list[Action] | None = None

        def try_draw_actions() -> bool:
            nonlocal actions
            self._raise_task_errors()
            self._scheduler.working_replicas = self._find_working_replicas()
            if observation := self._monitor.get_observation():
                actions = self._scheduler.draw_scenario_actions(scenario, observation.impact)
            return actions is not None

        wait_until(try_draw_actions, f"the cluster has recovered enough for the scenario {scenario}")
        injected = inject_burst(self._cluster.frontends_directory, delay_s=BURST_DELAY_S)
        self._bursts.append(Burst(scenario, injected.start_tick, injected.end_tick))
        lead_range_s = CONTROL_OUTAGE_LEAD_RANGE_S if scenario is Scenario.CONTROL_OUTAGE else POWER_LOSS_LEAD_RANGE_S
        lead_s = self._settings.generator.uniform(*lead_range_s)
        self._experiment.sleep_until(injected.start_tick - to_ticks(lead_s))
        for action in actions or ():
            # Reopening a run first would delay an outage beyond the burst, and no outage would be between runs.
            self._start_action(action, reopens_run=False)

    def _observe_replicas(self) -> None:
        try:
            processes = [self._cluster.client.get_process(name) for name in REPLICA_NAMES]
        except UnavailableError:
            return
        replicas = {
            item.name: (item.server, item.pid)
            for item in processes
            if item.server and item.state is ProcessState.RUNNING
        }
        for instance in replicas.values():
            self._start_times.setdefault(instance, time.monotonic())
        self._replicas = replicas

    def _find_working_replicas(self) -> dict[str, str]:
        recovered_time = time.monotonic() - REPLICA_RECOVERY_S
        actions = [item.action for item in self._monitor.executions if item.end_time > recovered_time]
        return {
            name: server
            for name, (server, pid) in self._replicas.items()
            if self._start_times[server, pid] < recovered_time
            and not any(_affects_replica(action, name, server) for action in actions)
        }

    def _describe_bursts(self) -> list[Metrics]:
        """`alert_s` ends at the alert's `accepted_tick`, and `first_save_s` at the dump's first acknowledgement."""
        cluster, client = self._cluster, self._cluster.client
        dumps = client.list_dumps()
        run_ranges = []
        for run in (client.get_run(run.number) for run in client.list_runs()):
            pauses = [(start_tick, end_tick or MAX_TICK) for start_tick, end_tick in run.pauses]
            run_ranges += subtract_ranges([(run.start_tick, run.stop_tick or MAX_TICK)], pauses)
        records = TraceReader(cluster.layout.logs_directory).read_new_records()
        raw_saves = [record for record in records if record.stream_code == Stream.RAW.code]
        reports = []
        for burst in self._bursts:
            accepted_tick, dump = find_first_alert(burst, dumps) or (None, None)
            start_time = self._experiment.clock.to_monotonic_time(burst.start_tick)
            report: Metrics = {
                "time": format_time(start_time),
                "scenario": str(burst.scenario),
                "is_in_run": any(start_tick <= burst.start_tick < end_tick for start_tick, end_tick in run_ranges),
                "miss": describe_miss(burst, dump, cluster.spec.dump.pretrigger_s),
                "alert_s": None if accepted_tick is None else to_seconds(accepted_tick - burst.start_tick),
                "first_save_s": None,
            }
            # After a late alert, the next burst can extend the same dump, whose first save is then not its own.
            if dump and accepted_tick == min(alert.accepted_tick for alert in dump.alerts):
                saves = (save for save in raw_saves if dump.start_tick <= save.start_tick < dump.stop_tick)
                report["first_save_s"] = next((save.monotonic_time - start_time for save in saves), None)
            reports.append(report)
        return reports


def run_chaos_or_burst_trial(settings: TrialSettings) -> Metrics:
    return run_chaos_trial(settings, BurstTrial if settings.burst_count else ChaosTrial)
