"""Boots a cluster, injects faults under load, exports everything and returns the record."""

import gzip
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from datetime import UTC, datetime

from tests.promise_check.data_checks import check_archive_copies, find_resume_tick
from tests.promise_check.data_formats import summarize_file
from tests.promise_check.follower_epochs import TRACE_DIRECTORY_VARIABLE, read_save_times, read_saves
from tests.promise_check.record import PRETRIGGER_S, REPLICA_COUNT, TICKS_PER_SECOND, iterate_logs
from tests.promise_check.recorder import RETRY_TIMEOUT_S, HttpClient, Recorder, ScenarioError
from tests.promise_check.reply_checks import DETECTION_LIMIT_S
from tests.promise_check.save_traces import open_raw_saves
from tests.promise_check.workload import Workload, request_running_state

# Longer than the ring and the limit of P5, so that the end of a fault cannot hide a missing failover.
LONG_FAULT_S = 12.0
SHORT_FAULT_S = 3.0
TAKEOVER_LIMIT_S = 3.0
# Starved controllers are asked for a start until their fault has lasted this long. It then lasts LONG_FAULT_S more, and
# must end within RETRY_TIMEOUT_S, for which the followers of final ticks wait for a controller.
STARVED_START_TIMEOUT_S = 90.0
FOLLOWER_COUNT = 6
# `record_scenario` leaves these in its directory.
RECORD_NAME, LOG_NAME = "record.json.gz", "cluster.log"
EXPORT_CONCURRENCY = min(9, len(os.sched_getaffinity(0)))
# How far a second alert's trigger precedes the first one's. The ring leaves 3.5 s for both alerts and the failover.
BACKFILL_S = 1.5
# If the second alert is sent later than this after the first, its trigger moves too. So its look-back has 2 s of ring
# headroom, and a slow cluster is not asked for ticks that have left the ring.
MAX_ALERT_INTERVAL_S = 1.5
# If that leaves less than this, the alerts have tested no backfill. They are sent again, and then the scenario fails.
MIN_BACKFILL_S = 0.5
MAX_BACKFILL_ATTEMPT_COUNT = 3
# Above the 0.5 s at which a takeover starts a spool, and below the 1 s per commit that exceeds the design.
SLOW_SYNC_DELAY_S = 0.6
# `lab` captures about 16 GB, which the archivers then write at 50 MB/s.
ARCHIVE_BACKLOG_TIMEOUT_S = 320


class Scenario:
    def __init__(self, recorder, client, record, trace_directory):
        self._recorder = recorder
        self._run_command = recorder.run_command
        self._client = client
        self._record = record
        self._trace_directory = trace_directory
        self._active_fault_count = 0
        self._first_alert_time = 0.0
        self._random = random.Random(record["seed"])
        record["slots"] = [slot["slot"] for slot in self._run_command("get", "slots")]
        self._followed_slots = self._random.sample(record["slots"], FOLLOWER_COUNT)
        client.send_run_command("start")
        self.workload = Workload(recorder, record["seed"], self._followed_slots)

    def fail_controller_rack(self):
        """An alert, a stop and the loss of the active controllers' rack coincide. A second alert extends the dump."""
        rack = self._find_rack(self._colocate_active_controllers())
        with self._inject_fault("power-loss", f"rack/{rack}", duration_s=LONG_FAULT_S):
            self._send_alert("first")
            self._client.send_run_command("stop")
            time.sleep(2)
            self._send_alert("second")
            self._send_alert("first")

    def fail_rack_without_control_plane(self):
        """An owner's rack fails and an alert arrives while every controller and etcd member is frozen.

        The writers are killed before the outage ends, so ticks that only their queues held become a loss.
        """
        rack = f"rack/{self._find_rack(self._choose_slot()['server'])}"
        processes = self._run_command("sim", "processes")
        with self._pause_control_plane():
            self._run_command("sim", "fault", "power-loss", rack)
            self._record_fault(f"power-loss {rack} without a control plane", hides_progress=True)
            self._send_alert("no-control-plane")
            time.sleep(LONG_FAULT_S)
            self._record_fault("SIGKILL of every writer", request_time=time.monotonic(), is_tolerated=False)
            for process in processes:
                if process["kind"] == "readout" and f"rack/{process['rack']}" != rack:
                    os.kill(process["pid"], signal.SIGKILL)
            self._run_command("sim", "restore", rack)

    def kill_leaders_before_backfill(self):
        """A new owner, under a new controller, must backfill a range that its predecessor skipped for a drill."""
        self._request_backfill(is_drill=True, kills_leaders=True)

    def pause_owner_during_backfill(self):
        self._request_backfill(is_drill=False)
        self.pause_owner()

    def fail_replica_rack_during_backfill(self):
        rack = self._find_rack(self._choose_slot()["storage_servers"][0])
        drill = self._request_backfill(is_drill=True)
        with self._inject_fault("power-loss", f"rack/{rack}", duration_s=LONG_FAULT_S):
            self._run_command("cancel-drill", drill["number"])
            self._record["cancelled_drills"].append(drill["number"])

    def pause_owner(self):
        pid = self._choose_slot()["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            self._record_fault(f"SIGSTOP pid={pid}")
            time.sleep(LONG_FAULT_S)
        finally:
            os.kill(pid, signal.SIGCONT)

    def kill_owner_and_leaders(self):
        self._kill_owner_and_leaders(self._list_owner_and_leader_pids())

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

    def kill_owner_while_all_disks_are_slow(self):
        """The fault begins after a dump's look-back is saved, so the takeover has the whole ring depth."""
        self._wait_until_raw_tick_is_saved(int(self._start_raw_capture(is_drill=False)["accepted_tick"]))
        servers = [disk["server"] for disk in self._client.get_json("/storage") if disk["kind"] == "storage"]
        targets = [f"process/storage-{server}" for server in servers]
        with self._inject_fault("slow-disk", *targets, options=["--delay-s", str(SLOW_SYNC_DELAY_S)]):
            time.sleep(SHORT_FAULT_S)
            os.kill(self._choose_slot()["pid"], signal.SIGKILL)
            self._record_fault("SIGKILL of an owner while all storage disks are slow")
            time.sleep(LONG_FAULT_S)

    def wipe_archiver_disk(self):
        """Wipe the archiver that holds the most fully replicated files."""

        def list_replicated_files():
            return [file for file in self._list_archive_files() if len(file["copies"]) >= REPLICA_COUNT]

        self._wait_until(f"archive file with {REPLICA_COUNT} copies", list_replicated_files)
        files = self._record["archive_files_before_wipe"] = list_replicated_files()
        ((server, _),) = Counter(copy["server"] for file in files for copy in file["copies"]).most_common(1)
        with self._inject_fault("wipe-disk", f"process/archiver-{server}"):
            pass

    def throttle_owner_and_controller(self):
        targets = f"process/{self._choose_slot()['process']}", *self._list_active_controllers()
        with self._inject_fault("slow-cpu", *targets, duration_s=LONG_FAULT_S):
            self._send_alert("slow-cpu")

    def start_run_before_control_outage(self):
        self._open_window_before_control_outage("stop", "start")

    def resume_run_before_control_outage(self):
        self._open_window_before_control_outage("pause", "resume")

    def starve_active_controller(self):
        servers = self._wait_for_controller_servers()

        def are_all_replaced():
            pairs = zip(servers, self._list_controller_servers(), strict=False)
            return all(new_server not in (None, old_server) for old_server, new_server in pairs)

        with self._inject_fault("slow-cpu", *format_controller_targets(servers), options=["--cpu-percent=2"]):
            self._wait_until(f"takeover from the starved controllers on {servers}", are_all_replaced, TAKEOVER_LIMIT_S)

    def starve_all_controllers(self):
        """A run resumes during the fault, which then outlasts the ring. Then it stops, and a start is requested.

        The racing operators go on. Their stops are deferred until the end of the first part, because a start needs a
        health report that confirms capture, and a resume does not.
        """
        targets, options = self._list_processes("controller"), ["--cpu-percent=1"]
        with ExitStack() as stack:
            with self.workload.defer_stops():
                self._wait_until("state=running", lambda: request_running_state(self._client))
                stack.enter_context(self._inject_fault("slow-cpu", *targets, options=options, hides_progress=True))
                deadline = time.monotonic() + STARVED_START_TIMEOUT_S
                time.sleep(SHORT_FAULT_S)
                self._wait_until(
                    "state=paused", lambda: self._client.send_run_command("pause")["response"].get("state") == "paused"
                )
                self._wait_until("resume with starved controllers", lambda: request_running_state(self._client))
                time.sleep(LONG_FAULT_S)
            if self._restart_run_unless_degraded(deadline):
                time.sleep(LONG_FAULT_S)

    def advance_frontend_clock(self):
        """One module's clock is 30 s ahead when an alert arrives."""
        target, options = f"module/{self._choose_slot()['module']}", ["--offset-s", "30"]
        with self._inject_fault("frontend-clock", target, options=options):
            time.sleep(SHORT_FAULT_S / 2)
            self._send_alert("frontend-clock")

    def cut_frontend_link(self):
        """The front-end answers with gaps for one slot, so no server or connection fails."""
        self._stop_races()
        slot = self._choose_slot()
        target, options = f"module/{slot['module']}", ["--slots", str(slot["slot"])]
        with self._inject_fault("frontend-link-down", target, options=options, is_tolerated=False):
            time.sleep(DETECTION_LIMIT_S)
            self._client.send_run_command("next")
            self._send_alert("frontend-link-down")
            time.sleep(1)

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

    def run_step(self, step):
        """Record a failed step in `step_errors` and end its faults, so that the other checks still get a record."""
        self.wait_until_healthy()
        print_progress(f"Step {step.__name__}")
        try:
            step(self)
        except ScenarioError as error:
            self._record["step_errors"].append(f"{step.__name__}: {error}")
            print_progress(f"Failed: {error}")
            for fault in self._record["faults"]:
                if "recovery_time" not in fault:
                    fault.setdefault("restore_time", time.monotonic())
            self._active_fault_count = 0
            self._run_command("sim", "restore", "all")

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
        stop_ticks = {
            stream: max((int(window["stop_tick"]) for window in self._client.get_json(path)), default=0)
            for stream, path in [("reduced", "/runs"), ("raw", "/dumps")]
        }
        self._wait_until(f"followers at {stop_ticks}", lambda: self.workload.have_followers_reached(stop_ticks))

    def wait_for_archive_copies(self):
        """A file whose ticks are still underground is copied only after the backlog of dumps."""

        def are_copies_restored():
            self._record["final_archive_files"] = self._list_archive_files()
            return not any(check_archive_copies(self._record))

        self._wait_until("restored archive copies", are_copies_restored, ARCHIVE_BACKLOG_TIMEOUT_S)

    def export_windows(self, output_directory):
        def export_window(kind, window, config_path):
            selection = f"--{kind}", window["number"]
            directory = output_directory / f"{kind}-{window['number']}"
            paths = self._run_command("export", *selection, "--output", directory, config_path=config_path)["files"]
            files = list(parser_pool.map(summarize_file, paths, itertools.repeat(self._followed_slots)))
            shutil.rmtree(directory)
            gaps = self._run_command("get", "gaps", *selection)
            verification = self._run_command("verify", *selection, allowed_exit_codes=(0, 1), config_path=config_path)
            # A `verify` that fails with an error prints no report.
            verification = verification or {"ok": False, "violations": ["the command printed no report"]}
            return {**window, "files": files, "gaps": gaps, "verification": verification}

        config_paths = itertools.cycle(self._recorder.write_rotated_configs())
        with (
            ProcessPoolExecutor(EXPORT_CONCURRENCY, multiprocessing.get_context("spawn")) as parser_pool,
            ThreadPoolExecutor(EXPORT_CONCURRENCY) as executor,
        ):
            futures = {
                key: [
                    executor.submit(export_window, kind, window, next(config_paths))
                    for window in self._run_command("get", key)
                ]
                for kind, key in [("dump", "dumps"), ("run", "runs")]
            }
        self._record.update({key: [future.result() for future in futures[key]] for key in futures})

    def _open_window_before_control_outage(self, closing_action, opening_action):
        """Signals freeze the control plane as soon as the command is acknowledged, for longer than the ring."""
        self._stop_races()
        self._client.send_run_command(closing_action)
        self._wait_until(
            "closed window", lambda: self._client.get_json("/runs", limit=1)[0]["state"] in ("stopped", "paused")
        )
        processes = self._run_command("sim", "processes")
        pids = [process["pid"] for process in processes if process["kind"] in ("controller", "etcd")]
        self._wait_until(opening_action, lambda: self._client.send_run_command(opening_action)["status"] == 200)
        request_time = time.monotonic()
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            name = f"SIGSTOP of the control plane after {opening_action}"
            fault = self._record_fault(name, request_time=request_time, hides_progress=True, stops_control_plane=True)
            time.sleep(LONG_FAULT_S)
            fault["restore_time"] = time.monotonic()
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def _restart_run_unless_degraded(self, deadline):
        """Stop the run, request starts until the monotonic `deadline`, and return whether a later run was running.

        The stop must finish, and only `degraded` health excuses a missing start.
        """
        (run,) = self._client.get_json("/runs", limit=1)
        self._client.send_run_command("stop")
        call_count = len(self._recorder.calls)
        while time.monotonic() < deadline:
            is_running = request_running_state(self._client)
            if is_running and self._client.get_json("/runs", limit=1)[0]["number"] > run["number"]:
                return True
            time.sleep(0.1)
        if (state := self._client.get_json(f"/runs/{run['number']}")["state"]) != "stopped":
            raise ScenarioError(f"run={run['number']} has not stopped with starved controllers; state={state}")
        starts = [call for call in self._recorder.calls[call_count:] if call["path"] == "/runs/start"]
        refusals = [call["response"]["message"] for call in starts if call["status"] != 200]
        if not any("is degraded" in message for message in refusals):
            raise ScenarioError(f"no start with starved controllers; the last refusals were {refusals[-3:]}")
        print_progress("No start with starved controllers, because health was degraded")
        return False

    def _stop_races(self):
        self.workload.stop_operators()
        self._wait_until("state=running", lambda: request_running_state(self._client))

    def _wait_until_stopped(self):
        self._wait_until("state=stopped", lambda: self._client.get_json("/runs", limit=1)[0]["state"] == "stopped")

    def _wait_until(self, description, predicate, timeout_s=RETRY_TIMEOUT_S):
        deadline = time.monotonic() + timeout_s
        while not predicate():
            if time.monotonic() > deadline:
                reasons = self._client.get_json("/status")["reasons"]
                raise ScenarioError(f"no {description} within {timeout_s} s; reasons={reasons}")
            time.sleep(0.1)

    def _send_alert(self, alert_id, **fields):
        return self._client.call_api("POST", "/alerts", body={"id": alert_id, **fields})["response"]

    def _start_raw_capture(self, is_drill):
        """Return a new dump when every slot has saved its start, and so has skipped at least BACKFILL_S before it.

        After MAX_ALERT_INTERVAL_S, it is enough that one slot has.
        """
        idle_tick = max((int(dump["stop_tick"]) for dump in self._client.get_json("/dumps")), default=0)
        alert_tick = idle_tick + int((PRETRIGGER_S + BACKFILL_S) * TICKS_PER_SECOND)
        self._wait_until(
            f"present_tick>{alert_tick}",
            lambda: int(self._client.get_json("/status")["present_tick"] or 0) > alert_tick,
        )
        # On `lab`, `/slots` and the followers show a dump's first saves several seconds late, so this reads the traces.
        with open_raw_saves(self._trace_directory) as saves:
            self._first_alert_time = time.monotonic()
            dump = self._send_alert(f"after-{idle_tick}", is_drill=is_drill)

            def is_start_saved():
                slot_count = saves.count_slots_saved_beyond(int(dump["start_tick"]))
                return slot_count >= (1 if self._measure_alert_delay() else len(self._record["slots"]))

            self._wait_until(f"raw saved_tick>{dump['start_tick']}", is_start_saved)
        return dump

    def _wait_until_raw_tick_is_saved(self, tick):
        self._wait_until(
            f"raw saved_tick>{tick} on every slot",
            lambda: all(int(slot["saved_ticks"]["raw"]) > tick for slot in self._client.get_json("/slots")),
        )

    def _list_archive_files(self):
        files = []
        while page := self._client.get_json("/files", after=files[-1]["name"] if files else ""):
            files += page
        return files

    def _measure_alert_delay(self):
        """Return by how many seconds an alert that is sent now would exceed MAX_ALERT_INTERVAL_S."""
        return max(0.0, time.monotonic() - self._first_alert_time - MAX_ALERT_INTERVAL_S)

    def _request_backfill(self, is_drill, kills_leaders=False):
        """Send an alert, and then one whose trigger is at least MIN_BACKFILL_S earlier. Return the first one's dump."""
        for _ in range(MAX_BACKFILL_ATTEMPT_COUNT):
            pids = self._list_owner_and_leader_pids() if kills_leaders else []
            dump = self._start_raw_capture(is_drill)
            if kills_leaders:
                self._kill_owner_and_leaders(pids)
            if (backfill_s := BACKFILL_S - self._measure_alert_delay()) >= MIN_BACKFILL_S:
                trigger_time = datetime.fromtimestamp(int(dump["accepted_tick"]) / TICKS_PER_SECOND - backfill_s, UTC)
                self._send_alert(f"before-{dump['number']}", trigger_time=trigger_time.isoformat())
                return dump
            self.wait_until_healthy()
        raise ScenarioError(f"backfill_s was below {MIN_BACKFILL_S} in {MAX_BACKFILL_ATTEMPT_COUNT} attempts")

    def _list_owner_and_leader_pids(self):
        status = self._client.get_json("/status")
        leaders = [f"process/etcd-{status['store_leader']}", f"process/api-{status['api_server']}"]
        leaders += self._list_active_controllers()
        processes = self._run_command("sim", "processes")
        pids = [process["pid"] for process in processes if f"process/{process['name']}" in leaders]
        return [*pids, self._choose_slot()["pid"]]

    def _kill_owner_and_leaders(self, pids, **fields):
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        self._record_fault("SIGKILL of an owner, the active controller, the etcd leader and an API server", **fields)

    def _pause_control_plane(self):
        targets = self._list_processes("controller", "etcd")
        return self._inject_fault("pause", *targets, hides_progress=True, stops_control_plane=True)

    def _list_controller_servers(self):
        """Return the server of the active run controller, and then that of each cell's. None stands for an election."""
        status = self._client.get_json("/status")
        return [status["active_controller"], *status["cell_controllers"]]

    def _wait_for_controller_servers(self):
        servers = []

        def refresh_servers():
            servers[:] = self._list_controller_servers()
            return None not in servers

        self._wait_until("active run controller and cell controllers", refresh_servers)
        return servers

    def _list_active_controllers(self):
        return format_controller_targets(self._wait_for_controller_servers())

    def _colocate_active_controllers(self):
        """Force elections until all active controllers are on the server of the first cell's, and return its name."""
        servers = self._wait_for_controller_servers()
        expected_servers = [servers[1]] * len(servers)
        if servers != expected_servers:
            targets = sorted({*self._list_processes("controller")} - {*format_controller_targets(expected_servers)})
            with self._inject_fault("pause", *targets):
                self._wait_until(
                    f"active controllers on {servers[1]}", lambda: self._list_controller_servers() == expected_servers
                )
            self._wait_until("healthy status", lambda: self._client.get_json("/status")["health"] == "healthy")
        return servers[1]

    def _list_processes(self, *kinds):
        processes = self._run_command("sim", "processes")
        return [f"process/{process['name']}" for process in processes if process["kind"] in kinds]

    def _find_rack(self, server_name):
        return next(server["rack"] for server in self._client.get_json("/servers") if server["name"] == server_name)

    def _choose_slot(self):
        """Return a current description, because the steps inject faults into the processes that it names."""
        path, description = f"/slots/{self._random.choice(self._followed_slots)}", {}

        def refresh_description():
            description.update(self._client.get_json(path))
            return not description["age_s"]

        self._wait_until(f"current reply of {path}", refresh_description)
        return description

    def _record_fault(self, name, **fields):
        fault = {"name": name, "time": time.monotonic(), "is_tolerated": True, "load_average": os.getloadavg()[0]}
        self._record["faults"].append(fault := fault | fields)
        print_progress(f"Injected {name}")
        return fault

    @contextmanager
    def _inject_fault(self, kind, *targets, options=(), duration_s=SHORT_FAULT_S, **fields):
        # Inside another fault, the control plane may not answer.
        if not self._active_fault_count:
            # The order matters: every loss before a saved tick must be in a list of gaps that is read later.
            slots, gaps = self._client.get_json("/slots"), self._client.get_json("/gaps")
            self._record["checkpoints"].append({"slots": slots, "gaps": gaps})
        request_time = time.monotonic()
        self._run_command("sim", "fault", kind, *targets, *options)
        name = " ".join([kind, targets[0] if len(targets) == 1 else f"{len(targets)} targets", *options])
        fault = self._record_fault(name, request_time=request_time, **fields)
        end_time = time.monotonic() + duration_s
        self._active_fault_count += 1
        yield
        self._active_fault_count -= 1
        time.sleep(max(0, end_time - time.monotonic()))
        fault["restore_time"] = time.monotonic()
        self._run_command("sim", "restore", *targets)


def print_progress(message):
    print(f"{time.strftime('%T')} {message}", file=sys.stderr)


def format_controller_targets(servers):
    """`servers` has the server of a run controller, and then that of a controller of each cell."""
    suffixes = ["", *(f"@cell{cell}" for cell in range(len(servers) - 1))]
    return [f"process/controller-{server}{suffix}" for server, suffix in zip(servers, suffixes, strict=True)]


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
    Scenario.fail_rack_without_control_plane,
    Scenario.kill_leaders_before_backfill,
    Scenario.partition_owner,
    Scenario.pause_owner_during_backfill,
    Scenario.fail_replica_disks,
    Scenario.fail_replica_rack_during_backfill,
    Scenario.kill_owner_and_leaders,
    Scenario.wipe_archiver_disk,
    Scenario.kill_owner_while_all_disks_are_slow,
    Scenario.throttle_owner_and_controller,
    Scenario.starve_active_controller,
    Scenario.starve_all_controllers,
    Scenario.advance_frontend_clock,
    Scenario.start_run_before_control_outage,
    Scenario.resume_run_before_control_outage,
    Scenario.cut_frontend_link,
    Scenario.exhaust_capacity,
    Scenario.cut_all_power,
)


def copy_process_output(cluster_directory, output_path):
    with output_path.open("w") as output:
        for path in sorted(cluster_directory.glob("*/**/logs/*.log")):
            output.writelines(f"{path.stem} {line}\n" for line in path.read_text(errors="replace").splitlines())


def record_scenario(directory, profile, seed, dump_duration_s, steps=ALL_STEPS, overrides=(), scenario_type=Scenario):
    recorder = Recorder(directory / "cluster")
    record = {key: [] for key in ("faults", "checkpoints", "capacity_shortages", "errors", "runs", "dumps")}
    record.update(profile=profile, seed=seed, dump_duration_s=dump_duration_s, cancelled_drills=[], step_errors=[])
    options = [f"--set={override}" for override in (f"dump.duration_s={dump_duration_s}", *overrides)]
    environment = os.environ | {TRACE_DIRECTORY_VARIABLE: str(directory)}
    recorder.run_command("sim", "up", "--profile", profile, *options, environment=environment)
    try:
        with closing(HttpClient(recorder)) as client:
            scenario = scenario_type(recorder, client, record, directory)
            try:
                for step in steps:
                    scenario.run_step(step)
                scenario.wait_until_healthy()
                print_progress("Stopping the run")
                scenario.finish_capture()
            finally:
                record["errors"] += scenario.workload.stop_clients()
            print_progress("Exporting")
            scenario.export_windows(directory / "exports")
            print_progress("Waiting for archive copies")
            scenario.wait_for_archive_copies()
    except ScenarioError as error:
        record["errors"].append(str(error))
    finally:
        copy_process_output(directory / "cluster", directory / LOG_NAME)
        recorder.run_command("sim", "down")
    record["saves"] = read_saves(directory, {log["slot"] for _, log in iterate_logs(record) if log["fragments"]})
    record.update(calls=recorder.calls, commands=recorder.commands)
    if faults := [fault for fault in record["faults"] if fault.get("hides_progress") and not record["errors"]]:
        ticks = [find_resume_tick(record, fault) for fault in faults]
        for fault, save_time in zip(faults, read_save_times(directory, record["slots"], ticks), strict=True):
            fault["save_time"] = save_time
    (directory / RECORD_NAME).write_bytes(gzip.compress(json.dumps(record).encode(), compresslevel=1))
    return record
