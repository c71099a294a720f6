"""Commands that must not apply to a state other than the one that their operator saw."""

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.api.schemas.tokens import Role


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
