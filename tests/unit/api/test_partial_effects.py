"""Exit codes 1 and 2 and status 4xx mean that a command has changed nothing, and never will."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from runctl.api.errors import CommandFailedError, OutcomeUnknownError, UnauthenticatedError
from runctl.client import store as store_methods
from runctl.client.client import Client
from runctl.etcd.process_tables import RESTART
from runctl.runs import transitions
from runctl.runs.tables import CONTROL
from tests.support.waiting import wait_until
from tests.unit.api.test_every_command import Command, put_record
from tests.unit.api.test_repeated_transitions import TYPED_CONFIG_TEXT, finish_transition


def call_while_configuring(api, send_command, run_meanwhile=lambda: None, failures=()):
    api.client.apply_config(TYPED_CONFIG_TEXT)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(send_command)
        wait_until(lambda: api.client.list_partitions()[0].state == "configuring")
        run_meanwhile()
        finish_transition(api, transitions.finish_configuring, "main", failures)
        return result.result()


@pytest.mark.parametrize("command", ["configure", "run start"])
def test_failed_configure_exits_with_4(api, run_command, command):
    arguments = [*command.split(), "--request-id", "r1"]
    result = call_while_configuring(api, lambda: run_command(*arguments), failures=["process dqm-0: no pulser"])
    assert result.exit_code == 4 and "no pulser" in result.stderr
    control = api.store.get_entry(CONTROL.prefix)
    assert run_command(*arguments) == result and api.store.get_entry(CONTROL.prefix) == control


@pytest.mark.parametrize("action", ["lock", "abandon"])
def test_start_that_is_prevented_after_its_configure_fails_and_never_starts(api, action):
    other_operator = api.create_user("day-shift", "operator")

    def prevent_start():
        if action == "lock":
            other_operator.acquire_lock()
        else:
            assert not other_operator.abandon_request("r1").is_abandoned

    with pytest.raises(CommandFailedError, match="began to configure"):
        call_while_configuring(api, lambda: api.client.start_run(request_id="r1", wait=False), prevent_start)
    if action == "lock":
        other_operator.release_lock()
    with pytest.raises(CommandFailedError, match="began to configure"):
        api.client.start_run(request_id="r1", wait=False)
    assert not api.client.list_runs()


def test_start_whose_token_is_revoked_after_its_configure_has_an_unknown_outcome(api):
    http = api.create_http_client(api.client.create_token("night-shift", "operator").token)
    response = call_while_configuring(
        api, lambda: http.post("/api/v1/runs/start", json={}), lambda: api.client.revoke_token("night-shift")
    )
    assert response.status_code == 504


def test_delayed_attempt_of_an_abandoned_start_does_not_configure(api):
    command = Command(api, "/runs/start")
    command.lock_holder.release_lock()
    results = []
    reply = command.delay_commit(lambda: results.append(api.client.abandon_request("r1")))
    assert results[0].is_abandoned and reply[0] == 409
    assert api.client.list_partitions()[0].state == "initial"


@pytest.mark.parametrize(("ending", "expected_code"), [("failure", 4), ("cancellation", 4), ("revocation", 3)])
def test_rolling_restart_that_ends_early_does_not_exit_with_1(api, run_command, ending, expected_code):
    other_expert = api.create_user("other", "expert")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_command, "restart", "cluster")
        record = RESTART.decode(wait_until(lambda: api.store.get_entry(RESTART.prefix).value))
        if ending == "revocation":
            other_expert.revoke_token("admin")
        else:
            is_failure = ending == "failure"
            put_record(api, RESTART, replace(record, failure="f" if is_failure else "", is_cancelled=not is_failure))
    assert result.result().exit_code == expected_code


def test_restore_that_is_refused_after_its_first_page_has_an_unknown_outcome(api, tmp_path, monkeypatch):
    snapshot = api.store.take_snapshot()
    for name in ("a", "b"):
        api.client.create_token(name, "viewer")
    api.client.back_up_store(tmp_path / "backup.json.gz")
    for key in api.store.entries.keys() - {entry.key for entry in snapshot.entries}:
        del api.store.entries[key]
    monkeypatch.setattr(store_methods, "MAX_RESTORED_KEY_COUNT", 1)
    post, restored_counts = Client.post, []

    def post_until_changed(client, path, response_type, body, **options):
        if any(restored_counts):
            raise UnauthenticatedError("the token was revoked")
        result = post(client, path, response_type, body, **options)
        restored_counts.append(0 if body.dry_run else result.restored_key_count)
        return result

    monkeypatch.setattr(Client, "post", post_until_changed)
    with pytest.raises(OutcomeUnknownError, match="partly applied"):
        api.client.restore_store(tmp_path / "backup.json.gz")
