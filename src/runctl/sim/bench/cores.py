"""Measures the cores and wake-ups of each kind of process: with no run, in a run, in a look-back and in a dump."""

import argparse
import contextlib
import json
import time
from collections import Counter
from pathlib import Path

from runctl.sim.bench.experiment import start_experiment
from runctl.sim.processes import SimulatedProcess
from runctl.sim.profiles import PROFILES, build_profile

# The capacity probes of a new cluster, and the commits of a run's start, end within this time.
WARM_UP_S = 3.0
MEASUREMENT_S = 4.0
LOOKBACK_S = 2.0


def read_scheduler_counts(processes: list[SimulatedProcess]) -> tuple[Counter[str], Counter[str]]:
    """Return, by kind of process, the CPU time of all threads in nanoseconds, and how often they got a CPU."""
    cpu_times_ns: Counter[str] = Counter()
    wake_counts: Counter[str] = Counter()
    for process in processes:
        # A process or thread may have ended.
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{process.pid}/task").iterdir():
                cpu_time_ns, _, wake_count = (path / "schedstat").read_text().split()
                cpu_times_ns[process.kind] += int(cpu_time_ns)
                wake_counts[process.kind] += int(wake_count)
    return cpu_times_ns, wake_counts


def print_usage(phase: str, processes: list[SimulatedProcess], duration_s: float) -> None:
    start_time = time.monotonic()
    initial_times_ns, initial_counts = read_scheduler_counts(processes)
    time.sleep(duration_s)
    elapsed_s = time.monotonic() - start_time
    cpu_times_ns, wake_counts = read_scheduler_counts(processes)
    cores = {kind: time_ns / 1e9 / elapsed_s for kind, time_ns in (cpu_times_ns - initial_times_ns).most_common()}
    usage = {
        "phase": phase,
        "cluster_cores": round(sum(cores.values()), 2),
        "cores": {kind: round(core_count, 2) for kind, core_count in cores.items()},
        "wake_ups_per_s": {kind: round((wake_counts[kind] - initial_counts[kind]) / elapsed_s) for kind in cores},
    }
    print(json.dumps(usage), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="for the cluster's data")
    arguments = parser.parse_args()
    config = build_profile(arguments.profile, {"dump.duration_s": 2 * (LOOKBACK_S + MEASUREMENT_S)})
    with start_experiment(config, arguments.directory) as experiment:
        processes = experiment.cluster.list_processes()
        time.sleep(WARM_UP_S)
        print_usage("idle", processes, MEASUREMENT_S)
        experiment.start_run()
        time.sleep(WARM_UP_S)
        print_usage("run", processes, MEASUREMENT_S)
        experiment.start_dump()
        print_usage("lookback", processes, LOOKBACK_S)
        print_usage("dump", processes, MEASUREMENT_S)


if __name__ == "__main__":
    main()
