"""Request IDs and revoked tokens, for every changing endpoint of the API's route table."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import pytest
from msgspec.structs import replace

from runctl.api.schemas.base import CommandRequest
from runctl.api_server.commands import build_command_key
from runctl.api_server.routes import load_route_modules
from runctl.etcd.process_tables import RESTART
from runctl.etcd.shift_tables import ALARMS, COMMANDS, TOKENS
from runctl.etcd.store import Entry, Transaction
from runctl.model.alarms import advance_alarm
from runctl.model.control import ControlRecord, PartitionRecord, PartitionState
from runctl.model.health import Condition, Health
from runctl.model.identifiers import NodeKind
from runctl.model.processes import RestartRecord
from runctl.protocol.archive import MarkedFiles, MarkFilesCopied, ReleaseArchiveFiles, ReleasedFiles
from runctl.protocol.maintenance import CheckDeclareLost, CheckDrain, LossEstimate
from runctl.protocol.processes import GetProcesses, ProcessState, ProcessStatus, ProcessStatusList, RestartProcess
from runctl.protocol.queries import MoveSlots, RebalanceSlots, SlotMove, SlotMoveList
from runctl.reconciliation.command_guard import begin_command
from runctl.runs.tables import CONTROL
from runctl.transport.connection import INTERNAL_ERROR
from runctl.transport.errors import RefusedError
from tests.support.api_server import CONFIG_TEXT
from tests.support.command_results import get_state_entries

# The POST endpoints that have no request ID in their body, and why they need none.
EXEMPT_PATHS = {
    "/follow": "It only reads.",
    "/alerts": "An alert's ID makes a second copy a duplicate, and no state refuses it.",
    "/alerts/notice": "It is an alert.",
    "/triggers": "A decision's ID makes a second copy a duplicate, and etcd stores nothing.",
    "/requests/abandon": "It writes the record of another request ID, once.",
    "/replica/checkpoint": "It overwrites the caller's own record, under the guard of its epoch.",
    "/replica/alarm": "It overwrites the caller's own record, under the guard of its epoch.",
    "/store/recover": "etcd has no quorum, so nothing can be stored. The client never resends it.",
    "/store/restore": "It adds only what the store lacks. A refusal after a lost reply is an unknown outcome.",
}
EXTENDED_CONFIG_TEXT = CONFIG_TEXT.replace(
    "modules:", "          - {name: s4, host: s4.invalid, roles: [storage]}\nreboot_command: [sleep, '0']\nmodules:"
)


def put_record(api, table, value, *key_parts):
    api.run_coroutine(api.store.commit(Transaction({}, {table.build_key(*key_parts): table.encode(value)})))


def configure_partition(api):
    put_record(api, CONTROL, ControlRecord(partitions={"main": PartitionRecord(state=PartitionState.CONFIGURED)}))


def start_run(api):
    configure_partition(api)
    api.client.start_run(wait=False)


def pause_run(api):
    start_run(api)
    api.client.pause_run(wait=False)


def extend_config(api):
    api.client.apply_config(EXTENDED_CONFIG_TEXT)


def scale_process(api):
    api.client.apply_config(CONFIG_TEXT.replace("replicas: 12", "replicas: 2"))


def drain_new_server(api):
    extend_config(api)
    build_setup("/servers/drain")(api)


def mute_new_source(api):
    create_source(api)
    api.client.mute_source("snews", "stuck")


def create_source(api):
    api.client.create_token("snews", "alert")


def raise_alarm(api):
    condition = Condition(key="k", health=Health.AT_RISK, cause="c", remedy="r")
    put_record(api, ALARMS, advance_alarm(None, condition, 1.8e9, False), "k")


def start_rolling_restart(api):
    put_record(api, RESTART, RestartRecord(operator="admin", start_time=1.0, rack_count=1, remaining_racks=("r1",)))


def build_setup(path):
    return lambda api: api.create_http_client(api.expert_token).post(f"/api/v1{path}", json=CASES[path].body)


class Case(NamedTuple):
    body: dict[str, Any]
    # Fields, or a path, that make it a command with another target.
    other_target: dict[str, Any] | str
    # The command is refused in the fixture's initial state, and accepted after this and `allow_request`.
    setup: Any = lambda api: None
    query: dict[str, Any] | None = None


NO_WAIT = {"wait": False}
OTHER_PARTITION = {"partition": "other"}
CASES = {
    "/alarms/acknowledge": Case({"key": "k"}, {"key": "other"}, raise_alarm),
    "/alarms/shelve": Case({"key": "k", "duration_s": 600, "reason": "r"}, {"key": "other"}, raise_alarm),
    "/alarms/unshelve": Case({"key": "k"}, {"key": "other"}, raise_alarm),
    "/alerts/mute": Case({"source": "snews", "reason": "r"}, {"source": "other"}, create_source),
    "/alerts/unmute": Case({"source": "snews"}, {"source": "other"}, mute_new_source),
    "/config": Case({"text": EXTENDED_CONFIG_TEXT}, {"text": CONFIG_TEXT}),
    "/config/rollback": Case({"expected_generation": 2}, {"generation": 2}, scale_process),
    "/dumps/cancel": Case({"number": 1}, {"number": 2}, lambda api: api.client.send_alert(is_drill=True)),
    "/files/mark-copied": Case({"runs": [1], "location": "tape"}, {"runs": [2]}),
    "/files/release": Case({"runs": [1], "reason": "r"}, {"runs": [2]}),
    "/locks/acquire": Case({}, OTHER_PARTITION),
    "/locks/release": Case({}, OTHER_PARTITION),
    "/logbook": Case({"text": "t", "run_number": 1}, {"run_number": 2}, start_run),
    "/partitions/configure": Case({}, OTHER_PARTITION, query=NO_WAIT),
    "/partitions/scrap": Case({}, OTHER_PARTITION, configure_partition, NO_WAIT),
    "/processes/{name}/restart": Case({}, "/processes/dqm-1/restart"),
    "/queue": Case({"duration_s": 60}, OTHER_PARTITION),
    "/queue/clear": Case({"queue_digest": "q1"}, OTHER_PARTITION, build_setup("/queue")),
    "/queue/remove": Case({"position": 1}, {"position": 2}, build_setup("/queue")),
    "/reboot": Case({}, {"racks": ["r1"]}, extend_config),
    "/restart": Case({}, "/reboot"),
    "/restart/cancel": Case({"restart_id": "r3e8"}, {"restart_id": "r1"}, start_rolling_restart),
    "/runs/next": Case({}, OTHER_PARTITION, start_run, NO_WAIT),
    "/runs/pause": Case({}, "/runs/stop", start_run, NO_WAIT),
    "/runs/resume": Case({}, OTHER_PARTITION, pause_run, NO_WAIT),
    "/runs/start": Case({}, OTHER_PARTITION, configure_partition, NO_WAIT),
    "/runs/stop": Case({}, {"run_number": 2}, start_run, NO_WAIT),
    "/runs/tag": Case({"run_number": 1, "tag": "good", "reason": "r"}, {"run_number": 2}, start_run),
    "/servers/declare-lost": Case({"server": "s2"}, {"server": "s3"}),
    "/servers/drain": Case({"server": "s4"}, {"server": "s3"}, extend_config),
    "/servers/undrain": Case({"server": "s4"}, {"server": "s3"}, drain_new_server),
    "/slots/exclude": Case({"slots": [0], "reason": "r"}, {"slots": [1]}),
    "/slots/include": Case({"slots": [0]}, {"slots": [1]}, build_setup("/slots/exclude")),
    "/slots/move": Case({"slots": [0]}, {"slots": [1]}),
    "/slots/rebalance": Case({}, "/restart"),
    "/tokens": Case(
        {"name": "day-shift", "role": "viewer"}, {"name": "other"}, lambda api: api.client.revoke_token("day-shift")
    ),
    "/tokens/revoke": Case({"name": "snews"}, {"name": "day-shift"}, create_source),
}
# The commands that a controller carries out, and its reply to each.
CONTROLLER_REPLIES = {
    "/files/mark-copied": (MarkFilesCopied, MarkedFiles(["a.hdf5"])),
    "/files/release": (ReleaseArchiveFiles, ReleasedFiles([], {})),
    "/processes/{name}/restart": (RestartProcess, None),
    "/slots/move": (MoveSlots, SlotMoveList([SlotMove(0, "s1", "s2", 2)])),
    "/slots/rebalance": (RebalanceSlots, SlotMoveList([])),
}


def get_command_key(message):
    return message.plan.command_key if hasattr(message, "plan") else message.command_key


class Command:
    """Sends one request of the token `caller`. Another operator holds the control lock until `allow_request`."""

    def __init__(self, api, path):
        self.api, self.path, self.case = api, path.format(name="dqm-0"), CASES[path]
        self.http = api.create_http_client(api.client.create_token("caller", "expert").token)
        self.lock_holder = api.create_user("day-shift", "operator")
        self.lock_holder.acquire_lock()
        self.controller_changes = []
        self.is_allowed = False
        self.controller_error = None
        self.is_controller_reachable = True
        status = ProcessStatus(name="dqm-0", kind=NodeKind.READOUT, server="s1", state=ProcessState.RUNNING, pid=7)
        api.router.add(GetProcesses, lambda *_: ProcessStatusList([status]))
        api.router.add(CheckDrain, lambda *_: None)
        api.router.add(CheckDeclareLost, lambda *_: LossEstimate(["storage-s2"], []))
        for message_type, _ in CONTROLLER_REPLIES.values():
            api.router.add(message_type, self._handle_message)

    async def _handle_message(self, _, message):
        if not self.is_allowed:
            raise RefusedError("run 1 has not ended")
        if not getattr(message, "is_dry_run", False):
            if not self.is_controller_reachable:
                raise RefusedError("no controller is active", "unavailable")
            await begin_command(self.api.store, get_command_key(message))
            self.controller_changes.append(message)
            if self.controller_error:
                raise self.controller_error
        return dict(CONTROLLER_REPLIES.values())[type(message)]

    def allow_request(self):
        self.is_allowed = True
        self.lock_holder.release_lock()
        self.case.setup(self.api)

    def send_request(self, other_target=None):
        path = other_target if isinstance(other_target, str) else self.path
        body = self.case.body | (other_target if isinstance(other_target, dict) else {}) | {"request_id": "r1"}
        response = self.http.post(f"/api/v1{path}", json=body, params=self.case.query)
        # Without waiting, a run command returns the run's present tick counts.
        return response.status_code, {key: value for key, value in response.json().items() if "_ticks" not in key}

    def get_state(self):
        return get_state_entries(self.api.store), len(self.controller_changes)

    def delay_commit(self, run_meanwhile):
        """Send the request, and call `run_meanwhile` just before it commits. Return its reply."""
        commit, arrived, resumed = self.api.store.commit, threading.Event(), threading.Event()

        async def commit_late(transaction, *arguments):
            if not arrived.is_set() and any(key.startswith(COMMANDS.prefix) for key in transaction.puts):
                arrived.set()
                await asyncio.to_thread(resumed.wait)
            return await commit(transaction, *arguments)

        self.api.store.commit = commit_late
        with ThreadPoolExecutor() as executor:
            reply = executor.submit(self.send_request)
            try:
                assert arrived.wait(30), reply.result()
                run_meanwhile()
            finally:
                resumed.set()
        return reply.result()

    def revoke_token_unnoticed(self):
        """No watch reports this change, as on an API server whose mirror has not caught up."""
        store, key = self.api.store, TOKENS.build_key()
        records = {
            digest: replace(record, revoked_by="admin") if record.name == "caller" else record
            for digest, record in TOKENS.decode(store.entries[key].value).items()
        }
        store.revision += 1
        store.entries[key] = Entry(key, TOKENS.encode(records), store.revision)


@pytest.fixture(params=CASES)
def command(api, request):
    return Command(api, request.param)


def test_every_changing_endpoint_has_a_case():
    routes = [route for module in load_route_modules() for route in module.router.routes]
    assert {route.path for route in routes if route.methods - {"GET", "HEAD"}} == {*CASES, *EXEMPT_PATHS}


def test_refused_command_is_not_applied_by_a_later_attempt(command):
    state = command.get_state()
    refusal = command.send_request()
    assert refusal[0] in (404, 409) and command.get_state() == state, refusal
    command.allow_request()
    state = command.get_state()
    assert command.send_request() == refusal
    assert command.get_state() == state


def test_command_whose_reply_is_lost_applies_once_and_keeps_its_result(command):
    command.allow_request()
    command.api.store.lost_reply_count = 1
    assert command.send_request()[0] == 504
    entries, _ = command.get_state()
    result = command.send_request()
    assert result[0] == 200, result
    command.api.client.acquire_lock(force=True, expected_holder="caller", reason="r")
    command.is_allowed = False
    state = command.get_state()
    assert all(state[0][key] == entry for key, entry in entries.items() if "/locks/" not in key) and state[1] <= 1

    assert command.send_request() == result
    status_code, body = command.send_request(command.case.other_target)
    assert status_code == 400 and "different command" in body["message"], body
    assert command.get_state() == state


def test_attempt_that_is_delayed_past_its_retry_changes_nothing(command):
    command.allow_request()
    expected = []
    reply = command.delay_commit(lambda: expected.extend([command.send_request(), command.get_state()]))
    assert [reply, command.get_state()] == expected
    assert reply[0] == 200 and len(command.controller_changes) <= 1


def test_token_that_is_revoked_before_the_commit_changes_nothing(command):
    command.allow_request()
    states = []
    reply = command.delay_commit(lambda: (command.revoke_token_unnoticed(), states.append(command.get_state())))
    assert (reply[0], command.send_request()[0]) == (401, 401)
    assert [command.get_state()] == states and not command.controller_changes


def test_revoked_token_cannot_abandon_restore_or_read_secrets(api):
    command = Command(api, "/logbook")
    command.revoke_token_unnoticed()
    replies = [command.http.get(f"/api/v1{path}") for path in ("/config", "/tokens", "/store/backup")]
    replies.append(command.http.post("/api/v1/requests/abandon", json={"request_id": "r1"}))
    replies.append(command.http.post("/api/v1/store/restore", json={}))
    assert [reply.status_code for reply in replies] == [401] * 5


@pytest.mark.parametrize("command", CONTROLLER_REPLIES, indirect=True)
def test_error_of_a_controller_that_may_have_acted_is_an_unknown_outcome(command):
    command.allow_request()
    for code in (INTERNAL_ERROR, "refused", "unavailable"):
        command.controller_error = RefusedError("etcd confirmed only 0 of 1 changes", code)
        assert command.send_request()[0] == 504
    command.controller_error = None
    assert command.send_request()[0] == 200


def test_abandoned_command_is_not_applied_by_its_delayed_attempt(command):
    command.allow_request()
    results = []
    reply = command.delay_commit(
        lambda: results.extend([command.api.client.abandon_request("r1").is_abandoned, command.get_state()])
    )
    assert (reply[0], command.send_request()[0]) == (409, 409)
    assert results == [True, command.get_state()]


@pytest.mark.parametrize("command", CONTROLLER_REPLIES, indirect=True)
@pytest.mark.parametrize("has_begun", [False, True])
def test_command_with_an_unknown_outcome_can_be_abandoned(command, has_begun):
    command.allow_request()
    command.is_controller_reachable, command.controller_error = has_begun, RefusedError("timeout", "unavailable")
    assert command.send_request()[0] == 504
    command.is_controller_reachable, command.controller_error = True, None
    assert [command.api.client.abandon_request("r1").is_abandoned for _ in range(2)] == [not has_begun] * 2
    assert (command.send_request()[0], len(command.controller_changes)) == ((502, 1) if has_begun else (409, 0))
    with pytest.raises(RefusedError, match="no unfinished command"):
        command.api.run_coroutine(begin_command(command.api.store, build_command_key(CommandRequest(request_id="r1"))))


@pytest.mark.parametrize("command", ["/processes/{name}/restart", "/slots/move", "/slots/rebalance"], indirect=True)
def test_repeat_of_a_command_with_an_unknown_outcome_respects_a_later_lock(command):
    command.allow_request()
    command.is_controller_reachable = False
    assert command.send_request()[0] == 504
    command.is_controller_reachable = True
    command.lock_holder.acquire_lock()
    status_code, body = command.send_request()
    assert status_code == 504 and "day-shift has held" in body["message"] and not command.controller_changes
    command.lock_holder.release_lock()
    assert command.send_request()[0] == 200
