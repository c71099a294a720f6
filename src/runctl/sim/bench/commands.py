"""Prints the time that each command takes: `python -m runctl.sim.bench.commands PROFILE`."""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from runctl.etcd.backup import decode_backup, encode_backup
from runctl.model.identifiers import RunNumber
from runctl.model.ticks import to_ticks
from runctl.runs.tables import CONTROL, RUNS
from runctl.sim.bench.experiment import start_experiment
from runctl.sim.cluster import SimulatedCluster
from runctl.sim.profiles import PROFILES, build_profile

REPEAT_COUNT = 3
RUN_DURATION_S = 5.0
PAST_RUN_COUNT = 10_000
PAST_RUN_TICKS = to_ticks(3600)
HISTORY_COMMANDS = [["status"], ["get", "runs"], ["get", "runs", "--json"], ["get", "gaps"], ["report", "uptime"]]
RESOURCES = ("config", "servers", "slots", "processes", "dumps", "storage", "events", "alarms", "files")


def time_commands(cluster: SimulatedCluster, commands: list[list[str]]) -> dict[str, list[float]]:
    """Return the wall times of each command, from the start of its process to its exit."""
    environment = os.environ | {"RUNCTL_CONFIG": str(cluster.client_config_path)}

    def time_command(arguments: list[str]) -> float:
        start_time = time.monotonic()
        command = [sys.executable, "-P", "-m", "runctl", *arguments]
        directory = cluster.layout.config_path.parent
        subprocess.run(command, env=environment, cwd=directory, stdout=subprocess.DEVNULL, check=True)
        return round(time.monotonic() - start_time, 3)

    return {" ".join(arguments): [time_command(arguments) for _ in range(REPEAT_COUNT)] for arguments in commands}


def list_commands(cluster: SimulatedCluster, run_number: int) -> list[list[str]]:
    return [
        ["status", "--help"],
        ["apply", "-f", cluster.layout.config_path.name],
        *(["get", resource] for resource in RESOURCES),
        *HISTORY_COMMANDS,
        ["verify", "--run", str(run_number)],
    ]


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
        print(json.dumps({"one_run_s": time_commands(cluster, list_commands(cluster, run_number))}), flush=True)
        add_past_runs(cluster, run_number)
        times_s = time_commands(cluster, HISTORY_COMMANDS)
        print(json.dumps({"run_count": len(cluster.client.list_runs()), "past_runs_s": times_s}), flush=True)


if __name__ == "__main__":
    main()
