"""The clients that run during the faults: racing operators, pollers and followers."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, nullcontext

from tests.promise_check.data_formats import STREAM_CODES, summarize_log_page
from tests.promise_check.recorder import HttpClient, ScenarioError

OPERATOR_COUNT = 8
RACE_INTERVAL_S = 5.0
POLL_INTERVAL_S = 0.5
ACTION_WEIGHTS = {"start": 3, "next": 2, "stop": 1, "pause": 3, "resume": 3}
SLOT_FIELDS = ("slot", "epoch", "process", "pid", "saved_ticks")


def decode_slots(body):
    return [{field: slot[field] for field in SLOT_FIELDS} for slot in json.loads(body)]


def request_running_state(client):
    """Return whether the latest run is running. If it is not, send the command that leads there."""
    (run,) = client.get_json("/runs", limit=1)
    if run["state"] == "stopped":
        client.send_run_command("start")
    elif run["state"] == "paused" or run["deferred_action"] == "pause":
        client.send_run_command("resume", run_number=run["number"])
    return run["state"] == "running" and not run["deferred_action"]


def read_log_page(client, slot, **parameters):
    call = client.call_api("GET", f"/slots/{slot}/log", parameters, decode_body=summarize_log_page)
    if call["status"] != 200:
        raise ScenarioError(f"the follower of slot={slot} received {call['response']}")
    return call


class Workload:
    def __init__(self, recorder, seed, followed_slots):
        self._recorder = recorder
        self._races_ended, self._reads_ended = threading.Event(), threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=64)
        # Each operator holds its own while it sends a stop.
        self._stop_locks = [threading.Lock() for _ in range(OPERATOR_COUNT)]
        self._operators = [
            self._start_client(index, self._race_commands, random.Random(f"{seed}/{index}"), stop_lock)
            for index, stop_lock in enumerate(self._stop_locks)
        ]
        self._operators.append(self._start_client(0, self._restart_runs))
        self._readers = [self._start_client(index, self._poll_slots) for index in range(3)]
        # `/slots` can lack an answer without a control plane, and must not keep `/status` from being asked then.
        self._readers += [self._start_client(index, self._poll_path, "/status") for index in range(3)]
        self._readers.append(self._start_client(0, self._poll_path, "/alarms"))
        self._readers.append(self._start_client(0, self._poll_dump_reports))
        self._follower_ticks = {(slot, stream): 0 for slot in followed_slots for stream in STREAM_CODES}
        self._plain_follower_ticks = {(followed_slots[0], stream): 0 for stream in STREAM_CODES}
        self._readers += [self._start_client(log[0], self._follow_log, *log) for log in self._follower_ticks]
        self._readers += [
            self._start_client(log[0], self._follow_without_epoch, *log) for log in self._plain_follower_ticks
        ]
        self._readers += [self._start_client(log[0], self._follow_final_log, *log) for log in self._follower_ticks]

    def have_followers_reached(self, stream_ticks):
        positions = [*self._follower_ticks.items(), *self._plain_follower_ticks.items()]
        return all(tick >= stream_ticks[stream] for (_, stream), tick in positions)

    def start_repeating(self, endpoint_index, interval_s, function, *arguments):
        """Call `function` with a client of its own and `arguments` until `stop_clients`."""

        def call_repeatedly(client):
            while not self._reads_ended.wait(interval_s):
                function(client, *arguments)

        self._readers.append(self._start_client(endpoint_index, call_repeatedly))

    @contextmanager
    def defer_stops(self):
        """Wait for the stops in progress. An operator that draws another one sends it when the block has ended."""
        with ExitStack() as stack:
            for stop_lock in self._stop_locks:
                stack.enter_context(stop_lock)
            yield

    def stop_operators(self):
        self._races_ended.set()
        for future in self._operators:
            future.exception()

    def stop_clients(self):
        """Return the errors that ended clients early."""
        self._races_ended.set()
        self._reads_ended.set()
        self._executor.shutdown()
        return [repr(future.exception()) for future in self._operators + self._readers if future.exception()]

    def _start_client(self, endpoint_index, function, *arguments):
        def run_client():
            with closing(HttpClient(self._recorder, endpoint_index)) as client:
                function(client, *arguments)

        return self._executor.submit(run_client)

    def _race_commands(self, client, generator, stop_lock):
        # All operators wake at the same multiples of the interval, so that their commands overlap.
        while not self._races_ended.wait(-time.monotonic() % RACE_INTERVAL_S):
            (run,) = client.get_json("/runs", limit=1)
            (action,) = generator.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values())
            with stop_lock if action == "stop" else nullcontext():
                call = client.send_run_command(action, **({} if action == "start" else {"run_number": run["number"]}))
            client.switch_endpoint()
            client.get_json("/runs", limit=1)
            if generator.random() < 0.5:
                client.send_run_command(action, **call["body"])

    def _restart_runs(self, client):
        while not self._races_ended.wait(POLL_INTERVAL_S):
            request_running_state(client)

    def _poll_slots(self, client):
        while not self._reads_ended.wait(POLL_INTERVAL_S):
            client.call_api("GET", "/slots", decode_body=decode_slots)

    def _poll_path(self, client, path):
        while not self._reads_ended.wait(POLL_INTERVAL_S):
            client.get_json(path)

    def _poll_dump_reports(self, client):
        while not self._reads_ended.wait(POLL_INTERVAL_S):
            for dump in client.get_json("/dumps")[-1:]:
                client.get_json("/gaps", dump=dump["number"])

    def _follow_log(self, client, slot, stream):
        epoch = 0
        while not self._reads_ended.wait(0.1):
            start_tick = self._follower_ticks[slot, stream]
            call = read_log_page(client, slot, stream=stream, start_tick=start_tick, min_epoch=epoch, wait_s=1)
            epoch = max([epoch, *(row[2] for block in call["response"] for row in block["fragments"])])
            if call["response"]:
                self._follower_ticks[slot, stream] = call["response"][-1]["end_tick"]

    def _follow_without_epoch(self, client, slot, stream):
        """This follower omits `min_epoch`, and asks another API server for each page."""
        while not self._reads_ended.wait(0.1):
            start_tick = self._plain_follower_ticks[slot, stream]
            if blocks := read_log_page(client, slot, stream=stream, start_tick=start_tick, wait_s=1)["response"]:
                self._plain_follower_ticks[slot, stream] = blocks[-1]["end_tick"]
            client.switch_endpoint()

    def _follow_final_log(self, client, slot, stream):
        """This follower reads only up to the final tick, below which the log's epochs no longer change."""
        next_tick = 0
        while not self._reads_ended.wait(2 * POLL_INTERVAL_S):
            final_tick = int(client.get_json(f"/slots/{slot}")["final_ticks"][stream])
            if next_tick < final_tick:
                call = read_log_page(client, slot, stream=stream, start_tick=next_tick, end_tick=final_tick)
                if call["response"]:
                    next_tick = call["response"][-1]["end_tick"]
