"""Boots a cluster, injects faults under load, exports everything and returns the record."""

import os
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

from tests.promise_check.data_formats import summarize_file
from tests.promise_check.recorder import RETRY_TIMEOUT_S, HttpClient, Recorder, ScenarioError
from tests.promise_check.workload import Workload, request_running_state

# Longer than the ring and the limit of P5, so that the end of a fault cannot hide a missing failover.
LONG_FAULT_S = 12.0
SHORT_FAULT_S = 3.0
FOLLOWER_COUNT = 6


class Scenario:
    def __init__(self, recorder, client, record):
        self._run_command = recorder.run_command
        self._client = client
        self._record = record
        self._random = random.Random(record["seed"])
        record["slots"] = [slot["slot"] for slot in self._run_command("get", "slots")]
        self._followed_slots = self._random.sample(record["slots"], FOLLOWER_COUNT)
        start_tick = client.send_run_command("start")["response"]["start_tick"]
        self.workload = Workload(recorder, record["seed"], self._followed_slots, int(start_tick))

    def fail_controller_rack(self):
        """An alert, a stop and the loss of the active controller's rack coincide. A second alert extends the dump."""
        servers = {server["name"]: server for server in self._client.get_json("/servers")}
        rack = servers[self._client.get_json("/status")["active_controller"]]["rack"]
        with self._inject_fault("power-loss", f"rack/{rack}", duration_s=LONG_FAULT_S):
            self._send_alert("first")
            self._client.send_run_command("stop")
            time.sleep(2)
            self._send_alert("second")
            self._send_alert("first")

    def pause_owner(self):
        pid = self._choose_slot()["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            self._record_fault(f"SIGSTOP pid={pid}")
            time.sleep(LONG_FAULT_S)
        finally:
            os.kill(pid, signal.SIGCONT)

    def kill_owner_and_leaders(self):
        status = self._client.get_json("/status")
        leaders = [("controller", status["active_controller"]), ("etcd", status["store_leader"])]
        leaders.append(("api", status["api_server"]))
        processes = self._run_command("sim", "processes")
        pids = [process["pid"] for process in processes if (process["kind"], process["server"]) in leaders]
        for pid in [*pids, self._choose_slot()["pid"]]:
            os.kill(pid, signal.SIGKILL)
        self._record_fault("SIGKILL of an owner, the active controller, the etcd leader and an API server")

    def partition_owner(self):
        direction = self._random.choice(["both", "inbound", "outbound"])
        target, options = f"server/{self._choose_slot()['server']}", ["--direction", direction]
        with self._inject_fault("network-partition", target, options=options, duration_s=LONG_FAULT_S):
            pass

    def fail_replica_disks(self):
        for kind in ("slow-disk", "full-disk", "wipe-disk"):
            self.wait_until_healthy()
            with self._inject_fault(kind, f"process/storage-{self._choose_slot()['storage_servers'][0]}"):
                pass

    def exhaust_capacity(self):
        self._stop_races()
        servers = select_capacity_targets(self._client.get_json("/servers"), len(self._record["slots"]))
        targets = [f"server/{server['name']}" for server in servers]
        with self._inject_fault("kill", *targets, is_tolerated=False):
            time.sleep(LONG_FAULT_S)
            observation = {"health": self._run_command("status")["health"]}
            observation["next"] = self._client.send_run_command("next")["status"]
            observation["stop"] = self._client.send_run_command("stop")["status"]
            self._wait_until_stopped()
            observation["start"] = self._client.send_run_command("start")["status"]
            self._record["capacity_shortages"].append(observation)

    def cut_all_power(self):
        self._stop_races()
        time.sleep(SHORT_FAULT_S)
        with self._inject_fault("power-loss", "all", is_tolerated=False):
            pass

    def wait_until_healthy(self):
        # Status may be cached, so the first answer can precede the latest fault.
        time.sleep(1)
        self._wait_until("health=healthy", lambda: self._client.get_json("/status")["health"] == "healthy")
        for fault in self._record["faults"]:
            fault.setdefault("recovery_time", time.monotonic())

    def finish_capture(self):
        self._stop_races()
        self._client.send_run_command("stop")
        self._wait_until_stopped()

        def is_settled():
            windows = self._run_command("get", "runs") + self._run_command("get", "dumps")
            return all(window["pending_ticks"] == "0" and window["state"] != "capturing" for window in windows)

        self._wait_until("pending_ticks=0", is_settled)

    def export_windows(self, output_directory):
        def export_window(kind, window):
            selection = f"--{kind}", window["number"]
            directory = output_directory / f"{kind}-{window['number']}"
            paths = self._run_command("export", *selection, "--output", directory)["files"]
            files = [summarize_file(path, self._followed_slots) for path in paths]
            shutil.rmtree(directory)
            gaps = self._run_command("get", "gaps", *selection)
            verification = self._run_command("verify", *selection, allowed_exit_codes=(0, 1))
            return {**window, "files": files, "gaps": gaps, "verification": verification}

        with ThreadPoolExecutor(max_workers=4) as executor:
            futures = {
                key: [executor.submit(export_window, kind, window) for window in self._run_command("get", key)]
                for kind, key in [("dump", "dumps"), ("run", "runs")]
            }
        self._record.update({key: [future.result() for future in futures[key]] for key in futures})

    def _stop_races(self):
        self.workload.stop_operators()
        self._wait_until("state=running", lambda: request_running_state(self._client))

    def _wait_until_stopped(self):
        self._wait_until("state=stopped", lambda: self._client.get_json("/runs", limit=1)[0]["state"] == "stopped")

    def _wait_until(self, description, predicate):
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while not predicate():
            if time.monotonic() > deadline:
                reasons = self._client.get_json("/status")["reasons"]
                raise ScenarioError(f"no {description} within {RETRY_TIMEOUT_S} s; reasons={reasons}")
            time.sleep(0.25)

    def _send_alert(self, alert_id):
        self._client.call_api("POST", "/alerts", body={"id": alert_id})

    def _choose_slot(self):
        return self._client.get_json(f"/slots/{self._random.choice(self._followed_slots)}")

    def _record_fault(self, name, **fields):
        fault = {"name": name, "time": time.monotonic(), "is_tolerated": True, "load_average": os.getloadavg()[0]}
        self._record["faults"].append(fault | fields)
        print(f"Injected {name}", file=sys.stderr)

    @contextmanager
    def _inject_fault(self, kind, *targets, options=(), duration_s=SHORT_FAULT_S, is_tolerated=True):
        # The order matters: every loss before a saved tick must be in a list of gaps that is read later.
        slots, gaps = self._client.get_json("/slots"), self._client.get_json("/gaps")
        self._record["checkpoints"].append({"slots": slots, "gaps": gaps})
        request_time = time.monotonic()
        self._run_command("sim", "fault", kind, *targets, *options)
        name = " ".join([kind, targets[0] if len(targets) == 1 else f"{len(targets)} servers", *options])
        self._record_fault(name, request_time=request_time, is_tolerated=is_tolerated)
        end_time = time.monotonic() + duration_s
        yield
        time.sleep(max(0, end_time - time.monotonic()))
        self._run_command("sim", "restore", *targets)


def select_capacity_targets(servers, slot_count):
    """Return servers whose loss leaves too little readout capacity, but a control plane and two storage racks."""
    etcd_count = sum("etcd" in server["roles"] for server in servers)
    min_rack_counts = {"etcd": etcd_count // 2 + 1, "controller": 1, "api": 1, "storage": 2}
    target_servers = []
    for target_server in sorted(servers, key=lambda server: len(server["roles"])):
        remaining_servers = [server for server in servers if server not in [*target_servers, target_server]]
        if target_server["slot_capacity"] and all(
            len({server["rack"] for server in remaining_servers if role in server["roles"]}) >= rack_count
            for role, rack_count in min_rack_counts.items()
        ):
            target_servers.append(target_server)
            if sum(server["slot_capacity"] for server in remaining_servers) < slot_count:
                return target_servers
    raise ScenarioError(f"no set of servers leaves a capacity below slot_count={slot_count}")


ALL_STEPS = (
    Scenario.fail_controller_rack,
    Scenario.kill_owner_and_leaders,
    Scenario.pause_owner,
    Scenario.partition_owner,
    Scenario.fail_replica_disks,
    Scenario.kill_owner_and_leaders,
    Scenario.exhaust_capacity,
    Scenario.cut_all_power,
)


def record_scenario(directory, profile, seed, dump_duration_s, steps=ALL_STEPS):
    recorder = Recorder(directory / "cluster")
    record = {key: [] for key in ("faults", "checkpoints", "capacity_shortages", "errors", "runs", "dumps")}
    record.update(profile=profile, seed=seed, dump_duration_s=dump_duration_s)
    recorder.run_command("sim", "up", "--profile", profile, "--set", f"dump.duration_s={dump_duration_s}")
    try:
        with closing(HttpClient(recorder)) as client:
            scenario = Scenario(recorder, client, record)
            try:
                for run_step in steps:
                    scenario.wait_until_healthy()
                    run_step(scenario)
                scenario.wait_until_healthy()
                scenario.finish_capture()
            finally:
                record["errors"] += scenario.workload.stop_clients()
            scenario.export_windows(directory / "exports")
    except ScenarioError as error:
        record["errors"].append(str(error))
    finally:
        recorder.run_command("sim", "down")
    return {**record, "calls": recorder.calls, "commands": recorder.commands}
