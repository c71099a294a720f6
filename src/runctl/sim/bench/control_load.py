"""Times many runs back to back, and then `GET /slots` and `GET /status` through a dump with a rack loss."""

import argparse
import json
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import msgspec
from msgspec.structs import replace

from runctl.api.errors import ApiError
from runctl.client.client import Client
from runctl.client.settings import ClientSettings
from runctl.sim.bench.experiment import Experiment, start_experiment
from runctl.sim.bench.pollers import CLIENT_COUNT, StatusPollers
from runctl.sim.bench.transitions import RUN_DURATION_RANGE_S
from runctl.sim.bench.trial import Metrics, compute_p99
from runctl.sim.faults import FaultKind
from runctl.sim.profiles import PROFILES, build_profile

WARM_UP_S = 3.0
# The slowest start and stop are listed for each group of this many runs, which shows whether they grow.
GROUP_RUN_COUNT = 10
SLOTS_POLL_INTERVAL_S = 1.0
# In one process, the clients of `/slots` would wait for each other's GIL for seconds.
POLLING_PROCESS_COUNT = 5
# Both count from the alert.
FAULT_DELAY_S = 4.0
POLLING_S = 14.0


class _SlotState(msgspec.Struct):
    state: str


def measure_runs(experiment: Experiment, run_count: int) -> Metrics:
    durations_s: dict[str, list[float]] = {"start": [], "stop": []}
    with StatusPollers(experiment.client.settings) as pollers:
        for _ in range(run_count):
            request_time = time.monotonic()
            experiment.start_run()
            durations_s["start"].append(time.monotonic() - request_time)
            time.sleep(random.uniform(*RUN_DURATION_RANGE_S))
            request_time = time.monotonic()
            experiment.stop_run()
            durations_s["stop"].append(time.monotonic() - request_time)
    metrics: Metrics = {"status_p99_s": round(compute_p99(pollers.latencies_s), 3)}
    for name, samples_s in durations_s.items():
        groups = (samples_s[index : index + GROUP_RUN_COUNT] for index in range(0, run_count, GROUP_RUN_COUNT))
        metrics[f"median_{name}_s"] = round(sorted(samples_s)[run_count // 2], 3)
        metrics[f"slowest_{name}s_s"] = [round(max(group), 2) for group in groups]
    return metrics


def _poll_slots(settings: ClientSettings, end_time: float, index: int) -> list[tuple[float, bool]]:
    """Return the latency of each request, and whether it gave the state of every slot."""
    offset, results = index % len(settings.endpoints), []
    time.sleep(index * SLOTS_POLL_INTERVAL_S / CLIENT_COUNT)
    with Client(replace(settings, endpoints=settings.endpoints[offset:] + settings.endpoints[:offset])) as client:
        while (request_time := time.monotonic()) < end_time:
            try:
                slots = msgspec.json.decode(client.get_bytes("/slots"), type=list[_SlotState])
                is_known = all(slot.state != "unknown" for slot in slots)
            except ApiError:
                is_known = False
            results.append((time.monotonic() - request_time, is_known))
            time.sleep(max(0.0, request_time + SLOTS_POLL_INTERVAL_S - time.monotonic()))
    return results


def _run_slot_pollers(settings: ClientSettings, end_time: float, first_index: int) -> list[tuple[float, bool]]:
    indexes = range(first_index, CLIENT_COUNT, POLLING_PROCESS_COUNT)
    with ThreadPoolExecutor(len(indexes)) as threads:
        return [result for poll in threads.map(partial(_poll_slots, settings, end_time), indexes) for result in poll]


def measure_polling(experiment: Experiment, rack: str) -> Metrics:
    settings = experiment.client.settings
    experiment.start_run()
    with (
        ProcessPoolExecutor(POLLING_PROCESS_COUNT, get_context("spawn")) as processes,
        StatusPollers(settings) as pollers,
    ):
        run_pollers = partial(_run_slot_pollers, settings, time.monotonic() + WARM_UP_S + POLLING_S)
        polls = processes.map(run_pollers, range(POLLING_PROCESS_COUNT))
        time.sleep(WARM_UP_S)
        experiment.start_dump()
        time.sleep(FAULT_DELAY_S)
        experiment.cluster.inject_fault(FaultKind.POWER_LOSS, f"rack/{rack}")
        results = [result for poll in polls for result in poll]
    return {
        "slots_p99_s": round(compute_p99([latency_s for latency_s, _ in results]), 3),
        "slots_requests": len(results),
        "slots_unknown": sum(not is_known for _, is_known in results),
        "status_p99_s": round(compute_p99(pollers.latencies_s), 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--runs", type=int, default=100)
    parser.add_argument("--rack", default="r1", help="the rack that loses power")
    parser.add_argument("--directory", type=Path, default=Path("."))
    arguments = parser.parse_args()
    if arguments.runs < 1:
        parser.error(f"--runs={arguments.runs} must be at least 1")
    config = build_profile(arguments.profile, {"dump.duration_s": POLLING_S})
    with start_experiment(config, arguments.directory.resolve(), run_duration_s=arguments.runs) as experiment:
        experiment.client.configure_partition()
        time.sleep(WARM_UP_S)
        print(json.dumps({"phase": "runs", **measure_runs(experiment, arguments.runs)}), flush=True)
        print(json.dumps({"phase": "rack_loss", **measure_polling(experiment, arguments.rack)}), flush=True)


if __name__ == "__main__":
    main()
