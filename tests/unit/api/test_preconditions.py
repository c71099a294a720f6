"""Commands that must not apply to a state other than the one that their operator saw."""

import shlex

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.tokens import Role
from runctl.etcd.store import Transaction
from runctl.runs.tables import CONTROL
from tests.support.api_server import CONFIG_TEXT
from tests.unit.api.test_run_commands import store_configured_partition


def test_takeover_is_refused_if_the_holder_is_not_the_expected_one(api, run_command):
    api.create_user("day-shift", Role.OPERATOR).acquire_lock()
    result = run_command("lock", "take", "--force", "--reason", "handover", "--from", "night-shift")
    assert result.exit_code == 1 and "day-shift holds" in result.stderr
    assert api.client.acquire_lock(force=True, reason="handover", expected_holder="day-shift").holder == "admin"


def test_one_queued_run_is_removed_unless_the_queue_has_changed(api, run_command):
    partitions = [api.client.enqueue_run(60, run_type=run_type) for run_type in ("pedestal", "laser", "noise")]
    partition = run_command("queue", "remove", 2, "--json").parse_json()
    assert [run["run_type"] for run in partition["queue"]] == ["pedestal", "noise"]
    with pytest.raises(CommandRefusedError, match="has changed"):
        api.client.remove_queued_run(2, queue_digest=partitions[-1].queue_digest)
    assert "has no position 3" in run_command("queue", "remove", 3).stderr
    assert run_command("queue", "remove", 0).exit_code == 2
    assert len(api.client.list_partitions()[0].queue) == 2


def test_abandoned_request_is_never_applied(api, run_command):
    assert run_command("abandon", "delayed").exit_code == 0
    assert api.client.abandon_request("delayed").is_abandoned
    with pytest.raises(CommandRefusedError, match="was abandoned"):
        api.client.add_note("too late", request_id="delayed")
    assert api.client.list_notes() == []


def test_applied_request_cannot_be_abandoned(api, run_command):
    note = api.client.add_note("in time", request_id="applied")
    assert run_command("abandon", "applied").exit_code == 1
    assert api.client.add_note("in time", request_id="applied") == note


def list_queued_runs(api):
    return [(run.id, run.run_type) for run in api.client.list_partitions()[0].queue]


def test_position_is_refused_once_the_queue_has_moved(api, run_command):
    store_configured_partition(api)
    api.client.start_run(wait=False)
    for run_type in ("pedestal", "laser", "noise"):
        api.client.enqueue_run(60, run_type=run_type)
    api.client.next_run(wait=False)

    result = run_command("queue", "remove", 2)

    assert result.exit_code == 1 and "runctl queue remove q3" in result.stderr
    assert run_command("queue", "remove", "q1").exit_code == 1
    assert run_command("queue", "remove", "laser").exit_code == 2
    assert run_command("queue", "remove", "q2").exit_code == 0
    assert list_queued_runs(api) == [("q3", "noise")]


@pytest.mark.parametrize("command", ["queue clear", "run start --queued --no-wait", "run next --no-wait"])
def test_command_is_refused_unless_the_queue_is_the_expected_one(api, run_command, command):
    store_configured_partition(api)
    if "next" in command:
        api.client.start_run(wait=False)
    for _ in range(2):
        api.client.enqueue_run(60)
    result = run_command(*command.split(), "--expect-queue", "q1")
    assert result.exit_code == 1 and "changed from q1 to q1,q2" in result.stderr
    assert run_command(*command.split(), "--expect-queue", "q1,q2").exit_code == 0


def test_queue_of_an_earlier_release_gets_ids_that_are_not_reused(api):
    value = b'{"partitions":{"main":{"queue":[{"run_type":"a","duration_s":5},{"run_type":"b","duration_s":5}]}}}'
    api.store.apply_transaction(Transaction({}, {CONTROL.prefix: value}))
    api.client.remove_queued_run("q2")
    api.client.enqueue_run(5, run_type="c")
    assert list_queued_runs(api) == [("q1", "a"), ("q3", "c")]


def test_rollback_and_apply_are_refused_after_an_unexpected_generation(api, run_command):
    for replica_count in (3, 4):
        api.client.apply_config(CONFIG_TEXT.replace("replicas: 12", f"replicas: {replica_count}"))
    result = run_command("config", "rollback", "--expect-generation", 2)
    assert result.exit_code == 1 and "generation is 3, not 2" in result.stderr
    with pytest.raises(CommandRefusedError, match="generation is 3, not 2"):
        api.client.apply_config(CONFIG_TEXT, expected_generation=2)
    assert api.client.roll_back_config(expected_generation=3).generation == 4


def parse_suggested_command(result):
    return shlex.split(result.stderr.split("`")[-2])[1:]


def test_rollback_that_names_no_generation_is_refused_and_says_what_it_would_undo(api, run_command):
    for replica_count in (3, 4):
        api.client.apply_config(CONFIG_TEXT.replace("replicas: 12", f"replicas: {replica_count}"))
    result = run_command("config", "rollback")
    assert result.exit_code == 1 and "the current one is 3, in which admin changed" in result.stderr
    assert run_command("config", "rollback", "--dry-run").exit_code == 0
    assert api.client.get_config().generation == 3
    assert run_command(*parse_suggested_command(result)).exit_code == 0
    assert run_command(*parse_suggested_command(result)).exit_code == 1
    assert "replicas: 3" in api.client.get_config().text
    assert run_command("config", "rollback", "--generation", 1).exit_code == 0


def test_clear_that_names_no_runs_is_refused_and_lists_them(api, run_command):
    for run_type in ("pedestal", "laser"):
        api.client.enqueue_run(60, run_type=run_type)
    result = run_command("queue", "clear")
    assert result.exit_code == 1 and "has q1 (pedestal), q2 (laser)" in result.stderr
    assert len(list_queued_runs(api)) == 2
    assert run_command(*parse_suggested_command(result)).exit_code == 0
    assert list_queued_runs(api) == []
    assert run_command("queue", "clear").exit_code == 0


def test_cancellation_of_one_rolling_restart_does_not_cancel_the_next(api, run_command):
    first = api.client.start_rolling_restart()
    api.client.cancel_rolling_restart(restart_id=first.id)
    second = api.client.start_rolling_restart()
    assert run_command("restart", "cancel", "--id", first.id).exit_code == 1
    assert api.client.cancel_rolling_restart(restart_id=second.id).state == "cancelled"


def test_cancellation_that_names_no_restart_is_refused_and_describes_the_running_one(api, run_command):
    restart = api.client.start_rolling_restart()
    result = run_command("restart", "cancel")
    assert result.exit_code == 1 and f"admin has started {restart.id}" in result.stderr
    assert api.client.get_rolling_restart().state == "running"
    assert run_command(*parse_suggested_command(result)).exit_code == 0
    assert api.client.get_rolling_restart().state == "cancelled"


def test_takeover_that_names_no_holder_is_refused_and_names_the_holder(api, run_command):
    api.create_user("day-shift", Role.OPERATOR).acquire_lock()
    result = run_command("lock", "take", "--force", "--reason", "handover")
    assert result.exit_code == 1 and "day-shift has held" in result.stderr
    night_shift = api.create_user("night-shift", Role.OPERATOR)
    night_shift.acquire_lock(force=True, reason="handover", expected_holder="day-shift")
    result = run_command(*parse_suggested_command(result))
    assert result.exit_code == 1 and api.client.list_locks()[0].holder == "night-shift"
    assert run_command(*parse_suggested_command(run_command("lock", "take"))).exit_code == 0
    assert api.client.list_locks()[0].holder == "admin"


def test_queued_start_that_names_no_queue_is_refused_once_the_queue_has_moved(api, run_command):
    store_configured_partition(api)
    for run_type in ("pedestal", "laser"):
        api.client.enqueue_run(60, run_type=run_type)
    api.client.remove_queued_run("q1")
    result = run_command("run", "start", "--queued", "--no-wait")
    assert result.exit_code == 1 and "the laser run q2" in result.stderr
    assert api.client.list_runs() == []
    assert run_command(*parse_suggested_command(result), "--no-wait").exit_code == 0
    assert [run.run_type for run in api.client.list_runs()] == ["laser"]


def test_next_run_that_names_no_queue_is_refused_once_another_operator_has_moved_the_queue(api, run_command):
    store_configured_partition(api)
    api.client.start_run(wait=False)
    for run_type in ("pedestal", "laser", "noise", "pulser"):
        api.client.enqueue_run(60, run_type=run_type)
    assert [api.client.next_run(wait=False).run_type for _ in range(2)] == ["pedestal", "laser"]
    api.create_user("night-shift", Role.OPERATOR).remove_queued_run("q3")

    result = run_command("run", "next", "--no-wait")

    assert result.exit_code == 1 and "the pulser run q4" in result.stderr
    assert run_command(*parse_suggested_command(result), "--no-wait").exit_code == 0
    assert api.client.next_run(wait=False).run_type == "pulser"
