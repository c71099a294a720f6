"""Times archiving, `verify` and `export`: `python -m runctl.sim.bench.archive [--case CASE]`.

`dump` is a 1 GB dump with the slots of `lab`, and `run` a 5 s run with the slots of `large`. Both use 12 underground
servers. `real-rate` is a 5 GB dump of two slots of 1.7 GB/s, whose repair is timed too. It needs 30 GB of space.
`first-file` times the first files of a default dump during a run on `small`, and `first-file-lab` on all of `lab`.
To time another version, run this file with that version's `python -P`.
"""

import argparse
import dataclasses
import json
import math
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from runctl.api.schemas.archive import FileInfo
from runctl.model.identifiers import NodeKind, SlotId
from runctl.model.names import parse_slots
from runctl.model.ticks import Tick, TickRange, subtract_ranges, to_ticks
from runctl.sim.bench.commands import REPEAT_COUNT, RUN_DURATION_S
from runctl.sim.bench.experiment import Experiment, start_experiment, wait_until
from runctl.sim.bench.saves import Extremes
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.documents import Document
from runctl.sim.errors import SimulationError
from runctl.sim.faults import FaultKind, list_process_targets
from runctl.sim.profiles import PROFILES, REAL_RAW_BYTES_PER_S, build_profile, define_real_rate_profile
from runctl.storage.offline import list_log_files

PROFILES_BY_CASE = {"dump": "lab", "run": "large", "real-rate": "real-rate"}
FIRST_FILE_PROFILES = {"first-file": "small", "first-file-lab": "lab"}
# The time until the archive has this much of a dump, for every slot, is measured.
PREFIX_DURATIONS_S = (1, 8)
RACK_SIZES = (3,) * 4
SLOTS_PER_READOUT_PROCESS = 100
SAMPLE_INTERVAL_S = 0.01
LIST_INTERVAL_S = 0.25
ARCHIVE_TIMEOUT_S = 300.0
REPAIR_IDLE_S = 3.0
# Less growth of the logs may be metadata.
MIN_REPAIR_BYTES = 2**20
MEASURED_KINDS = ("api", "archiver", "controller", "storage")


def build_config(case: str, slot_count: int | None, has_all_servers: bool) -> Document:
    if case in FIRST_FILE_PROFILES:
        return build_profile(PROFILES[FIRST_FILE_PROFILES[case]], {})
    if case == "real-rate":
        profile = define_real_rate_profile(2, REAL_RAW_BYTES_PER_S)
        profile = dataclasses.replace(profile, surface_server_count=4, archiver_count=4)
        overrides = {"ring_depth_s": 60, "dump.pretrigger_s": 1, "dump.duration_s": 0.5}
        return build_profile(profile, overrides | {"simulation.checksum_disks": False})
    profile = PROFILES[PROFILES_BY_CASE[case]]
    profile = dataclasses.replace(profile, slot_count=slot_count or profile.slot_count)
    if not has_all_servers:
        profile = dataclasses.replace(
            profile,
            rack_sizes=RACK_SIZES,
            racks_per_row=None,
            surface_server_count=profile.archiver_count,
            slot_capacity=profile.slot_count // 7,
            etcd_member_count=3,
            trigger_replica_count=0,
            monitor_replica_count=0,
        )
    config = build_profile(profile, {"dump.pretrigger_s": 1, "dump.duration_s": 9})
    slots_per_server = profile.slot_count / sum(profile.rack_sizes)
    for rack in config["sites"][0]["racks"]:
        for server in rack["servers"]:
            server["readout_process_count"] = math.ceil(slots_per_server / SLOTS_PER_READOUT_PROCESS)
    return config


def read_cpu_times(cluster: SimulatedCluster) -> dict[str, float]:
    times_s = dict.fromkeys(MEASURED_KINDS, 0.0)
    for process in cluster.list_processes():
        if process.kind in times_s:
            times_s[process.kind] += sum(psutil.Process(process.pid).cpu_times()[:2])
    return times_s | {"client": sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])}


def measure_cpu_times(cluster: SimulatedCluster, initial_times_s: dict[str, float]) -> dict[str, float]:
    return {kind: round(time_s - initial_times_s[kind], 2) for kind, time_s in read_cpu_times(cluster).items()}


def measure_repair(cluster: SimulatedCluster, server_name: str) -> dict[str, object]:
    """Wipe a server's disks, and wait until the logs have grown and then stayed the same for REPAIR_IDLE_S."""

    def count_log_bytes() -> int:
        directories = [cluster.get_node_directory(node.name) for node in cluster.spec.list_nodes(NodeKind.STORAGE)]
        return sum(path.stat().st_size for directory in directories for path in list_log_files(directory))

    cluster.inject_fault(FaultKind.WIPE_DISK, f"server/{server_name}")
    wipe_time, initial_bytes = time.monotonic(), count_log_bytes()
    wait_until(lambda: count_log_bytes() > initial_bytes + MIN_REPAIR_BYTES, "repair starts")
    start_time, start_bytes, cpu_times_s = time.monotonic(), count_log_bytes(), read_cpu_times(cluster)
    end_time, end_bytes = start_time, start_bytes
    while time.monotonic() < end_time + REPAIR_IDLE_S:
        time.sleep(SAMPLE_INTERVAL_S)
        if (byte_count := count_log_bytes()) > end_bytes + MIN_REPAIR_BYTES:
            end_time, end_bytes = time.monotonic(), byte_count
    return {
        "wall_s": round(end_time - wipe_time, 2),
        "copied_bytes": end_bytes - initial_bytes,
        "busy_mb_per_s": round((end_bytes - start_bytes) / max(end_time - start_time, SAMPLE_INTERVAL_S) / 1e6),
        "cpu_s": measure_cpu_times(cluster, cpu_times_s),
    }


def is_archiver_busy(directory: Path, label: str) -> bool:
    """The manifest is written when the data file is synced and verified."""
    paths = directory.glob(f"files/{label}*.writing")
    return not all((directory / "manifests" / f"{path.stem}.json").exists() for path in paths)


def measure_archiving(cluster: SimulatedCluster, label: str, slot_count: int) -> dict[str, object]:
    """Wait until each slot is in a file with every copy. An archiver is busy until its file has a manifest."""
    nodes = cluster.spec.list_nodes(NodeKind.ARCHIVER)
    directories = [cluster.get_node_directory(node.name) for node in nodes]
    busy_times_s = dict.fromkeys(directories, 0.0)
    slot_counts: Counter[Path] = Counter()
    cpu_times_s = read_cpu_times(cluster)
    start_time = previous_time = time.monotonic()
    any_busy_s = 0.0
    while slot_counts.total() < cluster.spec.replica_count * slot_count:
        time.sleep(SAMPLE_INTERVAL_S)
        now = time.monotonic()
        if now - start_time > ARCHIVE_TIMEOUT_S:
            raise SimulationError(f"{label} was not archived within {ARCHIVE_TIMEOUT_S:g} s")
        busy_directories = [directory for directory in directories if is_archiver_busy(directory, label)]
        for directory in busy_directories:
            busy_times_s[directory] += now - previous_time
        any_busy_s += bool(busy_directories) * (now - previous_time)
        previous_time = now
        for directory in directories:
            for path in set(directory.glob(f"files/{label}*.hdf5")) - slot_counts.keys():
                ranges = json.loads((directory / "manifests" / f"{path.name}.json").read_bytes())["file"]["extents"]
                slot_counts[path] = sum(last + 1 - first for _, _, slots in ranges for first, last in slots)
    rates = [
        sum(path.stat().st_size for path in slot_counts if directory in path.parents) / busy_s
        for directory, busy_s in busy_times_s.items()
        if busy_s
    ]
    return {
        "wall_s": round(previous_time - start_time, 2),
        "any_archiver_busy_s": round(any_busy_s, 2),
        "file_count": len({path.name for path in slot_counts}),
        "archiver_count": len(nodes),
        "busy_archivers_mb_per_s": [round(rate / 1e6) for rate in rates],
        "cpu_s": measure_cpu_times(cluster, cpu_times_s),
    }


def measure_first_files(experiment: Experiment) -> dict[str, object]:
    """Times count from the alert, and are missing if the dump ended first. The extremes cover the whole dump."""
    experiment.start_run()
    time.sleep(RUN_DURATION_S)
    window = experiment.start_dump()
    alert_time, stop_time = map(experiment.clock.to_monotonic_time, (window.accepted_tick, window.stop_tick))
    metrics: dict[str, object] = {}
    while time.monotonic() < stop_time:
        time.sleep(LIST_INTERVAL_S)
        files, elapsed_s = experiment.client.list_files(dump_number=1), round(time.monotonic() - alert_time, 1)
        if files:
            metrics.setdefault("first_file_s", elapsed_s)
        for duration_s in PREFIX_DURATIONS_S:
            prefix = window.start_tick, Tick(window.start_tick + to_ticks(duration_s))
            if all(_has_range(files, slot.slot, prefix) for slot in experiment.spec.slots):
                metrics.setdefault(f"first_{duration_s}_s_archived_s", elapsed_s)
    experiment.stop_run()
    saves = experiment.read_remaining_saves()
    later = Extremes().add_saves(save for save in saves if save.produced_time > alert_time)
    return metrics | {
        "state": experiment.wait_for_dump(),
        "min_ring_headroom_s": round(Extremes().add_saves(saves).min_ring_headroom_s, 3),
        "min_ring_headroom_after_lookback_s": round(later.min_ring_headroom_s, 3),
    }


def _has_range(files: list[FileInfo], slot: SlotId, ticks: TickRange) -> bool:
    ranges = [(file.start_tick, file.stop_tick) for file in files if slot in parse_slots(file.slots)]
    return not subtract_ranges([ticks], ranges)


def measure_command(cluster: SimulatedCluster, command: str) -> dict[str, object]:
    cpu_times_s = read_cpu_times(cluster)
    arguments = [sys.executable, "-P", "-m", "runctl", "--json", "--config", str(cluster.client_config_path)]
    with tempfile.TemporaryDirectory(dir=cluster.layout.directory) as working_directory:
        start_time = time.monotonic()
        report = json.loads(subprocess.check_output([*arguments, *command.split()], cwd=working_directory))
        wall_time_s = time.monotonic() - start_time
    return {
        "wall_s": round(wall_time_s, 2),
        "cpu_s": measure_cpu_times(cluster, cpu_times_s),
        **{name: report[name] for name in ("payload_bytes", "lost_ticks", "pending_ticks")},
    }


def run_case(experiment: Experiment, case: str, repeat_count: int) -> None:
    def print_metrics(step: str, metrics: dict[str, object]) -> None:
        print(json.dumps({"case": case, "step": step, **metrics}), flush=True)

    if case in FIRST_FILE_PROFILES:
        print_metrics("archive", measure_first_files(experiment))
        return
    cluster = experiment.cluster
    kind = "run" if case == "run" else "dump"
    if case == "run":
        experiment.start_run()
        time.sleep(RUN_DURATION_S)
        experiment.stop_run()
    elif case == "dump":
        experiment.start_dump()
        experiment.wait_for_dump()
    else:
        archivers = list_process_targets(cluster.spec, NodeKind.ARCHIVER)
        cluster.inject_fault(FaultKind.PAUSE, *archivers)
        experiment.start_dump()
        experiment.measure_settle_time()
        print_metrics("repair", measure_repair(cluster, experiment.get_slots()[0].storage_servers[0]))
        print_metrics("export from storage", measure_command(cluster, "export --dump 1 --output files"))
        cluster.restore(*archivers)
    print_metrics("archive", measure_archiving(cluster, f"{kind}000001", len(cluster.spec.slots)))
    wait_until(lambda: not any(disk.backlog_bytes for disk in cluster.client.list_storage()), "the logs are trimmed")
    for command in repeat_count * [f"verify --{kind} 1", f"export --{kind} 1 --output files"]:
        print_metrics(command.split()[0], measure_command(cluster, command))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--case", choices=PROFILES_BY_CASE | FIRST_FILE_PROFILES, help="the default is dump, run and real-rate"
    )
    parser.add_argument("--slots", type=int, help="replaces the case's slot count, at the same total rate")
    parser.add_argument("--all-servers", action="store_true", help="use every server of `lab` and `large`")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="for the cluster's data")
    parser.add_argument("--repeats", type=int, default=REPEAT_COUNT, help="the calls of `verify` and of `export`")
    arguments = parser.parse_args()
    for case in [arguments.case] if arguments.case else PROFILES_BY_CASE:
        config = build_config(case, arguments.slots, arguments.all_servers)
        with start_experiment(config, arguments.directory, intercept_disk_calls=False) as experiment:
            run_case(experiment, case, arguments.repeats)


if __name__ == "__main__":
    main()
