"""Shows where the time goes in a dump through a rack loss: each phase's tail, and what the servers did meanwhile."""

import argparse
import random
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from runctl.api.schemas.slots import SlotInfo
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.schedule import Window
from runctl.node.spans import SpanKind
from runctl.sim.audit.cluster import audit_cluster
from runctl.sim.bench import real_rate
from runctl.sim.bench.experiment import Experiment, start_experiment
from runctl.sim.bench.failover import Failure, plan_group_loss, start_cpu_meter
from runctl.sim.bench.load import MIN_ROOFLINE_S, scale_dump_rate
from runctl.sim.bench.roofline import measure_roofline
from runctl.sim.bench.saves import Extremes, Save
from runctl.sim.bench.throughput import MEMORY_DIRECTORY
from runctl.sim.bench.usage import ProcessSampler, measure_coverage, read_spans
from runctl.sim.faults import FaultKind
from runctl.sim.processes import SimulatedProcess
from runctl.sim.profiles import PROFILES, build_profile

DATA_PATH_KINDS = (NodeKind.READOUT, NodeKind.STORAGE, "frontend")


class Phase(NamedTuple):
    name: str
    start_time: float
    # By the readout process that owns the slots at the end of the trial.
    end_times: Mapping[str, float]


class Breakdown:
    def __init__(
        self,
        experiment: Experiment,
        processes: Iterable[SimulatedProcess],
        sampler: ProcessSampler,
        owners: Mapping[int, SlotInfo],
        successors: set[str],
    ) -> None:
        """`processes` survived the fault, and `successors` took over slots."""
        self._processes, self._sampler, self._successors = list(processes), sampler, successors
        directory = experiment.cluster.layout.logs_directory
        self._spans = {item.name: read_spans(directory, item.name) for item in self._processes if item.server}
        self._rates: Counter[str] = Counter()
        for slot, info in owners.items():
            self._rates[str(info.process)] += round(experiment.spec.slots_by_id[SlotId(slot)].dump_bytes_per_s)

    def describe_phase(self, phase: Phase) -> str:
        durations_s = {name: end_time - phase.start_time for name, end_time in phase.end_times.items()}
        half_s, most_s, last_s = np.percentile(list(durations_s.values()), [50, 90, 100], method="inverted_cdf")
        last = max(durations_s, key=durations_s.__getitem__)
        load = self._rates[last] / np.median(list(self._rates.values()))
        runnable = self._sampler.measure_usage(last, phase.start_time, phase.end_times[last]).runnable
        return (
            f"{phase.name}: n={len(durations_s)} half={half_s:.2f} 90%={most_s:.2f} last={last_s:.2f} s "
            f"(last: load={load:.1f}x runnable={runnable:.0%} successor={last in self._successors})\n"
            + self.describe_usage(phase.start_time, phase.start_time + most_s, phase.end_times)
        )

    def describe_usage(self, start_time: float, end_time: float, end_times: Mapping[str, float]) -> str:
        """Give each kind's mean percentages, and its busiest process's. A writer counts until its `end_times`."""
        parts = []
        for kind in DATA_PATH_KINDS:
            names = [item.name for item in self._processes if item.kind == kind]
            rows = [
                self._measure_fractions(kind, name, start_time, min(end_time, end_times.get(name, end_time)))
                for name in names
                if kind != NodeKind.READOUT or name in end_times
            ]
            busiest = max(rows, key=lambda row: row[0] + row[1])
            parts.append(f"{kind} {format_percentages(np.mean(rows, axis=0))} ({format_percentages(busiest)})")
        return "  " + ", ".join(parts)

    def describe_requests(self, start_time: float, end_time: float) -> str:
        parts = []
        for kind in SpanKind:
            spans = np.concatenate([spans_by_kind[kind] for spans_by_kind in self._spans.values()])
            spans = spans[(spans[:, 0] >= start_time) & (spans[:, 0] < end_time)]
            parts.append(f"{kind.name.lower()} {format_latencies(spans[:, 1] - spans[:, 0])}")
        return ", ".join(parts)

    def _measure_fractions(self, kind: str, name: str, start_time: float, end_time: float) -> list[float]:
        fractions = list(self._sampler.measure_usage(name, start_time, end_time))
        if kind == NodeKind.READOUT:
            reads, appends = self._spans[name][SpanKind.RING_READ], self._spans[name][SpanKind.APPEND]
            busy = measure_coverage(np.concatenate([reads, appends]), start_time, end_time)
            fractions += [*(measure_coverage(spans, start_time, end_time) for spans in (reads, appends)), 1 - busy]
        elif kind == NodeKind.STORAGE:
            fractions.append(measure_coverage(self._spans[name][SpanKind.DISK_WRITE], start_time, end_time))
        return fractions


def format_percentages(fractions: Iterable[float]) -> str:
    return "/".join(f"{100 * fraction:.0f}" for fraction in fractions)


def format_latencies(durations_s: ArrayLike) -> str:
    return "{:.0f}/{:.0f}".format(*np.percentile(np.multiply(durations_s, 1000), [50, 99]))


def find_end_times(
    saves: Iterable[Save], owners: Mapping[int, SlotInfo], select: Callable[[float, float], float]
) -> dict[str, float]:
    """Return for each owner the time of its slowest slot. `select` chooses a slot's first or last save."""
    slot_times: dict[int, float] = {}
    for save in saves:
        slot_times[save.slot] = select(save.time, slot_times.get(save.slot, save.time))
    return {str(owners[slot].process): slot_times[slot] for slot in sorted(slot_times, key=slot_times.__getitem__)}


def list_phases(
    experiment: Experiment,
    dump: Window,
    saves: list[Save],
    owners: Mapping[int, SlotInfo],
    orphans: set[int],
    fault_time: float,
) -> list[Phase]:
    """A slot belongs to its final owner. The first two phases omit orphans, unless there are no other slots."""
    alert_time, stop_time = map(experiment.clock.to_monotonic_time, (dump.accepted_tick, dump.stop_tick))
    unmoved = [save for save in saves if save.slot not in orphans] or [save for save in saves if save.time > fault_time]
    resumed = [save for save in saves if save.slot in orphans and save.produced_time > fault_time]
    return [
        Phase("first save", alert_time, find_end_times(unmoved, owners, min)),
        Phase("look-back", alert_time, find_end_times([save for save in unmoved if save.is_lookback], owners, max)),
        Phase("failover", fault_time, find_end_times(resumed, owners, min)),
        Phase("end", stop_time, find_end_times(saves, owners, max)),
    ]


def run_trial(experiment: Experiment, failure: Failure, fault_delay_s: float, slots: Collection[int]) -> None:
    """The phases and the unsaved ages are those of `slots`."""
    cluster, to_time = experiment.cluster, experiment.clock.to_monotonic_time
    processes = [item for item in cluster.list_processes() if item.server not in failure.servers]
    sampled = [item for item in processes if item.kind in DATA_PATH_KINDS]
    experiment.start_run()
    orphans = {slot for slot, info in experiment.get_slots().items() if failure.is_owner_lost(info)}
    with ProcessSampler(sampled) as sampler:
        time.sleep(real_rate.WARM_UP_S)
        measure_cores = start_cpu_meter([item.pid for item in processes])
        dump = experiment.start_dump()
        alert_time, stop_time = to_time(dump.accepted_tick), to_time(dump.stop_tick)
        fault_time = cluster.inject_fault_at(alert_time + fault_delay_s, failure.kind, failure.target)
        experiment.sleep_until(dump.stop_tick)
        core_count = measure_cores()
        settle_s = experiment.measure_settle_time()
        experiment.stop_run()
        saves = [save for save in experiment.read_remaining_saves() if save.stream_code == dump.stream.code]
    extremes, saves = Extremes().add_saves(saves), [save for save in saves if save.slot in slots]
    owners = experiment.get_slots()
    breakdown = Breakdown(experiment, sampled, sampler, owners, {str(owners[slot].process) for slot in orphans})
    phases = list_phases(experiment, dump, saves, owners, orphans, fault_time)
    print("Percent of the time, as user/kernel/runnable, then read/append/neither or disk write in flight (busiest).")
    print(*map(breakdown.describe_phase, phases), sep="\n")
    steady_time = (alert_time + stop_time) / 2
    ages_s = [save.unsaved_age_s for save in saves if save.produced_time > steady_time]
    print(f"second half, p50/p99 ms: unsaved age {format_latencies(ages_s)}, ", end="")
    print(breakdown.describe_requests(steady_time, stop_time))
    print(breakdown.describe_usage(steady_time, stop_time, phases[-1].end_times))
    audit = audit_cluster(cluster)
    print(
        f"saved_gb={experiment.count_saved_bytes(dump) / 1e9:.1f} cores={core_count:.1f} settle_s={settle_s:.2f} "
        f"fault_s={fault_time - alert_time:.2f} peak_age_s={extremes.peak_unsaved_age_s:.2f} "
        f"headroom_s={extremes.min_ring_headroom_s:.2f} duplicates={experiment.meter.duplicate_fraction:.0%} "
        f"lost_ticks={audit.lost_ticks} audit_ok={audit.ok}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument(
        "--directory", type=Path, help="for the cluster's data; default: /var/tmp, or /dev/shm for real-rate"
    )
    parser.add_argument("--bytes-per-s", type=float, help="the raw rate of all slots; default: the profile's")
    parser.add_argument("--dump-s", type=float, default=100.0)
    parser.add_argument(
        "--fault-s", type=float, help="from the alert to the rack loss; default: 20, or 0.25 for real-rate"
    )
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    is_real_rate = arguments.profile == real_rate.NAME
    directory = arguments.directory or (MEMORY_DIRECTORY if is_real_rate else Path("/var/tmp"))
    if arguments.fault_s is None:
        arguments.fault_s = real_rate.MAX_FAULT_DELAY_S / 2 if is_real_rate else 20.0
    if not 0 <= arguments.fault_s < arguments.dump_s:
        parser.error(f"--fault-s {arguments.fault_s} must be inside the dump of --dump-s {arguments.dump_s}")
    overrides = {"dump.duration_s": arguments.dump_s, "simulation.seed": arguments.seed}
    config = build_profile(arguments.profile, overrides)
    if arguments.bytes_per_s:
        config = scale_dump_rate(config, arguments.bytes_per_s)
    with start_experiment(config, directory, is_archive_awaited=False, traces_spans=True) as experiment:
        if is_real_rate:
            failure, slots = real_rate.plan_fast_rack_loss(experiment), real_rate.list_fast_slots(experiment.spec)
        else:
            failure = plan_group_loss(FaultKind.POWER_LOSS, "rack", experiment, random.Random(arguments.seed))
            slots = list(experiment.spec.slots_by_id)
        run_trial(experiment, failure, arguments.fault_s, set(slots))
    if is_real_rate:
        print("These figures are a CPU ceiling: the disks keep only checksums.")
    else:
        # It comes last, because a burst can slow a virtual disk for a while.
        roofline = measure_roofline(directory, duration_s=MIN_ROOFLINE_S)
        print(f"roofline_gb_per_s={roofline.sustained_bytes_per_s / 1e9:.2f}")


if __name__ == "__main__":
    main()
