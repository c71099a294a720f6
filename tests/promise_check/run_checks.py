"""P3 and P6: run commands and alerts. Each check yields its violations."""

from datetime import UTC, datetime, timedelta
from itertools import pairwise

from tests.promise_check.record import PRETRIGGER_S, TICKS_PER_SECOND, list_calls

# The model's state is the latest run's number and phase. `pausing` is a pause that waits for a dump.
SPONTANEOUS_PHASES = {"stopping": "stopped", "pausing": "paused"}
OPEN_PHASES = {"running", "pausing", "paused"}
# For each action, the phases in which it is accepted and the phases in which it may leave the run.
TRANSITIONS = {
    "start": ({"stopped"}, {"running"}),
    "next": ({"running", "paused"}, {"running"}),
    "stop": (OPEN_PHASES | {"stopping"}, {"stopping"}),
    "pause": ({"running", "pausing"}, {"pausing", "paused"}),
    "resume": ({"pausing", "paused"}, {"running"}),
}


def get_run_state(run):
    return run["number"], "pausing" if run["deferred_action"] == "pause" else run["state"]


def apply_call(state, call):
    """Return the model's state after `call`, or None if its response is impossible in `state`."""
    (number, phase), response = state, call["response"]
    if call["path"] == "/runs":
        return state if state == (get_run_state(response[-1]) if response else (0, "stopped")) else None
    action = call["path"].removeprefix("/runs/")
    source_phases, target_phases = TRANSITIONS[action]
    opens_run = action in ("start", "next")
    is_allowed = phase in source_phases and call["body"].get("run_number", number) == number
    if call["status"] != 200:
        is_justified = not is_allowed or (opens_run and "degraded" in response["message"])
        # A start that has configured the partition and then lost a race has status 502.
        is_refusal = call["status"] == 409 or (action == "start" and call["status"] == 502)
        return state if is_refusal and is_justified else None
    new_number, new_phase = get_run_state(response)
    is_valid = is_allowed and new_number == number + opens_run and new_phase in target_phases
    return (new_number, new_phase) if is_valid else None


def group_run_commands(record):
    """Return the calls of each request ID, in order."""
    groups = {}
    for call in record["calls"]:
        if call["path"].startswith("/runs/") and call["body"]:
            groups.setdefault(call["body"]["request_id"], []).append(call)
    return list(groups.values())


def check_linearizability(record):
    """Search for an order of the commands and reads that respects real time and the model."""
    calls = [group[0] for group in group_run_commands(record)] + list_calls(record, "/runs")
    events = [(call["start_time"], False, index) for index, call in enumerate(calls)]
    events += [(call["end_time"], True, index) for index, call in enumerate(calls)]
    # Each candidate is a state and the calls that have started but have not taken effect.
    candidates = {((0, "stopped"), frozenset())}
    for _, is_response, index in sorted(events):
        if not is_response:
            candidates = {(state, pending | {index}) for state, pending in candidates}
            continue
        stack = list(candidates)
        while stack:
            state, pending = stack.pop()
            successors = {(apply_call(state, calls[other]), pending - {other}) for other in pending}
            successors.add(((state[0], SPONTANEOUS_PHASES.get(state[1], state[1])), pending))
            unvisited = [successor for successor in successors - candidates if successor[0]]
            candidates.update(unvisited)
            stack += unvisited
        states = sorted({state for state, _ in candidates})
        candidates = {(state, pending) for state, pending in candidates if index not in pending}
        if not candidates:
            yield f"no linearization explains call={calls[index]} in states={states}"
            return


def check_retries(record):
    for group in group_run_commands(record):
        fields = ("number", "state", "start_tick", "stop_tick", "message")
        results = {(call["status"], *map(call["response"].get, fields)) for call in group}
        if len(results) > 1:
            yield f"request={group[0]['body']} has several results={results}"


def check_registry(record):
    """The final list has exactly the acknowledged runs, with the boundaries that clients were given."""
    runs = {run["number"]: run for run in record["runs"]}
    commands = [group[0] for group in group_run_commands(record) if group[0]["status"] == 200]
    numbers = sorted(call["response"]["number"] for call in commands if call["path"] in ("/runs/start", "/runs/next"))
    if numbers != [run["number"] for run in record["runs"]] or len(runs) != len(numbers):
        yield f"acknowledged run numbers={numbers} differ from the registry's={list(runs)}"
        return
    responses = [call["response"] for call in commands]
    for run in responses + [run for call in list_calls(record, "/runs") for run in call["response"]]:
        for field in ("start_tick", "stop_tick"):
            if run[field] not in (None, runs.get(run["number"], {}).get(field)):
                yield f"run={run['number']} had {field}={run[field]}, which changed later"
    for call in list_calls(record, "/runs/next"):
        number = call["response"]["number"]
        if runs[number - 1]["stop_tick"] != runs[number]["start_tick"]:
            yield f"`next` left dead time before run={number}"


def check_run_boundaries(record):
    for run in record["runs"]:
        if run["state"] != "stopped" or int(run["start_tick"]) >= int(run["stop_tick"]):
            yield f"run={run['number']} ends with state={run['state']} stop_tick={run['stop_tick']}"
    for earlier, later in pairwise(record["runs"]):
        if int(earlier["stop_tick"]) > int(later["start_tick"]):
            yield f"run={earlier['number']} overlaps run={later['number']}"


def parse_tick(iso_time):
    microseconds = (datetime.fromisoformat(iso_time) - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
    return microseconds * TICKS_PER_SECOND // 1_000_000


def check_alerts(record):
    accepted_ticks = {}
    for call in [call for call in record["calls"] if call["path"] == "/alerts"]:
        alert_id = call["body"]["id"]
        if call["status"] != 200:
            yield f"alert={alert_id} was refused: {call['response']}"
            continue
        tick = int(call["response"]["accepted_tick"])
        if accepted_ticks.setdefault(alert_id, tick) != tick:
            yield f"alert={alert_id} was accepted twice"
        trigger_tick = parse_tick(call["body"]["trigger_time"]) if "trigger_time" in call["body"] else tick
        start_tick = min(int(call["response"]["start_tick"]), trigger_tick - PRETRIGGER_S * TICKS_PER_SECOND)
        stop_tick = max(int(call["response"]["stop_tick"]), tick + int(record["dump_duration_s"] * TICKS_PER_SECOND))
        if call["response"]["number"] in record["cancelled_drills"]:
            stop_tick = tick
        dumps = [dump for dump in record["dumps"] if dump["is_drill"] == call["body"].get("is_drill", False)]
        dump_ranges = [(int(dump["start_tick"]), int(dump["stop_tick"])) for dump in dumps]
        if not any(start <= start_tick and stop_tick <= stop for start, stop in dump_ranges):
            yield f"no dump covers [{start_tick}, {stop_tick}) of alert={alert_id}"


def check_deferred_stops(record):
    """A stop that is first requested after a real alert was acknowledged must not end its run inside the dump."""
    for run in record["runs"]:
        stops = [call for call in list_calls(record, "/runs/stop") if call["response"]["number"] == run["number"]]
        for alert in list_calls(record, "/alerts"):
            if alert["body"].get("is_drill"):
                continue
            is_later = stops and all(alert["end_time"] < stop["start_time"] for stop in stops)
            if is_later and int(run["stop_tick"]) < int(alert["response"]["stop_tick"]):
                yield f"run={run['number']} stopped before the end of the dump of alert={alert['body']['id']}"
