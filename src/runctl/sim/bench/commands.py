"""Prints the time that each command and endpoint takes: `python -m runctl.sim.bench.commands PROFILE`."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from runctl.etcd.backup import decode_backup, encode_backup
from runctl.model.identifiers import RunNumber
from runctl.model.ticks import to_ticks
from runctl.runs.tables import CONTROL, RUNS
from runctl.sim.bench.experiment import start_experiment
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.documents import apply_overrides, format_document
from runctl.sim.profiles import PROFILES, build_profile

REPEAT_COUNT = 3
RUN_DURATION_S = 5.0
PAST_RUN_COUNT = 10_000
PAST_RUN_TICKS = to_ticks(3600)
HISTORY_COMMANDS = ["status", "get runs", "get runs --json", "get gaps", "report uptime"]
HISTORY_ENDPOINTS = ["/status", "/runs", "/gaps", "/reports/uptime", "/metrics", "/store/backup"]
RESOURCES = ["config", "servers", "slots", "processes", "partitions", "dumps", "storage", "events", "alarms", "files"]
TRANSITION_COMMANDS = ["run start", "run next", "run stop"]


def print_times(phase: str, actions: dict[str, Callable[[], object]]) -> None:
    """Run `actions` in order, REPEAT_COUNT times, and print their wall times."""
    times_s: dict[str, list[float]] = {name: [] for name in actions}
    for name, action in REPEAT_COUNT * list(actions.items()):
        start_time = time.monotonic()
        action()
        times_s[name].append(round(time.monotonic() - start_time, 3))
    print(json.dumps({phase: times_s}), flush=True)


def run_command(cluster: SimulatedCluster, command: str) -> None:
    """Run `command` in an empty directory, whose parent holds the configuration file."""
    environment = os.environ | {"RUNCTL_CONFIG": str(cluster.client_config_path)}
    with tempfile.TemporaryDirectory(dir=cluster.layout.config_path.parent) as directory:
        arguments = [sys.executable, "-P", "-m", "runctl", *command.split()]
        subprocess.run(arguments, env=environment, cwd=directory, stdout=subprocess.DEVNULL, check=True)


def time_commands(cluster: SimulatedCluster, phase: str, commands: list[str]) -> None:
    print_times(phase, {command: partial(run_command, cluster, command) for command in commands})


def time_endpoints(cluster: SimulatedCluster, phase: str, paths: list[str]) -> None:
    print_times(phase, {path: partial(cluster.client.get_bytes, path) for path in paths})


def time_reads(cluster: SimulatedCluster, run_number: int) -> None:
    subjects = {"server": cluster.spec.servers[0].name, "slot": cluster.spec.slots[0].slot, "run": run_number}
    paths = [*(f"/{resource}" for resource in RESOURCES), *(f"/{kind}s/{name}" for kind, name in subjects.items())]
    time_endpoints(cluster, "one_run_s", [*paths, *HISTORY_ENDPOINTS])
    commands = [f"get {resource}" for resource in RESOURCES]
    commands += [f"describe {kind} {name}" for kind, name in subjects.items()]
    time_commands(cluster, "one_run_s", ["status --help", *commands, *HISTORY_COMMANDS])


def time_changes(cluster: SimulatedCluster) -> None:
    path = cluster.layout.config_path
    changed_config = apply_overrides(cluster.read_config(), {"dump.duration_s": cluster.spec.dump.duration_s - 1})
    path.with_name("changed.yaml").write_text(format_document(changed_config))
    time_commands(cluster, "unchanged_s", [f"apply -f ../{path.name}"])
    time_commands(cluster, "changes_s", TRANSITION_COMMANDS)
    time_commands(cluster, "changes_s", ["apply -f ../changed.yaml", f"apply -f ../{path.name}"])


def add_past_runs(cluster: SimulatedCluster, last_run_number: int) -> None:
    """Restore a backup to which PAST_RUN_COUNT copies of the latest run, with earlier ticks, have been added."""
    path = cluster.layout.simulator_directory / "past-runs.backup"
    cluster.client.back_up_store(path)
    backup = decode_backup(path.read_bytes(), str(path))
    run = cluster.client.get_run_record(last_run_number)
    for _ in range(PAST_RUN_COUNT):
        start_tick = run.start_tick - PAST_RUN_TICKS
        run = replace(run, number=RunNumber(run.number + 1), start_tick=start_tick, stop_tick=run.start_tick)
        backup.values[RUNS.build_key(run.number)] = RUNS.encode(run).decode()
    control = CONTROL.decode(backup.values[CONTROL.prefix].encode())
    backup.values[CONTROL.prefix] = CONTROL.encode(replace(control, last_run_number=run.number)).decode()
    path.write_bytes(encode_backup(backup))
    cluster.client.restore_store(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="for the cluster's data")
    arguments = parser.parse_args()
    start_time = time.monotonic()
    with start_experiment(build_profile(arguments.profile), arguments.directory) as experiment:
        cluster = experiment.cluster
        print(json.dumps({"boot_s": round(time.monotonic() - start_time, 1)}), flush=True)
        run_number = experiment.start_run()
        time.sleep(RUN_DURATION_S)
        experiment.stop_run()
        time_reads(cluster, run_number)
        time_changes(cluster)
        add_past_runs(cluster, cluster.client.list_runs()[-1].number)
        time_endpoints(cluster, "past_runs_s", HISTORY_ENDPOINTS)
        time_commands(cluster, "past_runs_s", HISTORY_COMMANDS)
        # These come last, so that the run has reached the archive.
        for command in (f"verify --run {run_number}", f"export --run {run_number} --output files"):
            time_commands(cluster, "archived_run_s", [command])
        print(json.dumps({"run_count": len(cluster.client.list_runs())}), flush=True)


if __name__ == "__main__":
    main()
