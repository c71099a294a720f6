"""A command that waits for the controller returns its own result, whatever other operators do afterwards."""

import pytest

from runctl.api.errors import CommandFailedError, OutcomeUnknownError
from runctl.config import load_config
from runctl.model.ticks import to_ticks
from runctl.runs import transitions
from runctl.runs.change import ControlChange
from runctl.runs.tables import CONTROL
from tests.support.api_server import CONFIG_TEXT

TYPED_CONFIG_TEXT = f"""{CONFIG_TEXT}\
    required: true
    follows_run_state: true
run_types: [{{name: physics}}, {{name: pulser}}]
"""


@pytest.fixture
def client(api):
    api.client.apply_config(TYPED_CONFIG_TEXT)
    return api.client


def finish_transition(api, step=None, *arguments, delay_s=0):
    """Act as the run controller, `delay_s` from now."""
    entry = api.store.get_entry(CONTROL.prefix)
    tick = api.client.get_clock().present_tick + to_ticks(delay_s)
    change = ControlChange(CONTROL.decode(entry.value), load_config(TYPED_CONFIG_TEXT), tick, "controller")
    if step:
        step(change, *arguments)
    change.update_partition("main", finished_sequence=change.control.get_partition("main").sequence)
    api.run_coroutine(api.store.commit(change.build_transaction(entry.revision)))


def configure_partition(api, run_type, failures=(), request_id=None):
    api.client.configure_partition(run_type=run_type, request_id=request_id, wait=False)
    finish_transition(api, transitions.finish_configuring, "main", failures)


def stop_for_pulser_run(api):
    configure_partition(api, "physics")
    api.client.start_run(wait=False)
    api.client.enqueue_run(run_type="pulser", duration_s=600)
    with pytest.raises(OutcomeUnknownError, match="no run has followed it yet"):
        api.create_client(failover_timeout_s=0).next_run(request_id="next", wait=False)
    finish_transition(api, lambda change: transitions.close_run(change, 1, has_pending_ticks=False, is_settled=True))


def test_repeated_configure_returns_its_own_result(api, client):
    configure_partition(api, "pulser", ["process dqm-0: no pulser"], "failing")
    with pytest.raises(CommandFailedError, match="no pulser"):
        client.configure_partition(run_type="pulser", request_id="failing")
    configure_partition(api, "physics", request_id="working")
    result = client.configure_partition(run_type="physics", request_id="working")
    with pytest.raises(CommandFailedError, match="no pulser"):
        client.configure_partition(run_type="pulser", request_id="failing")
    configure_partition(api, "pulser", ["process dqm-0: no pulser"])
    assert client.configure_partition(run_type="physics", request_id="working") == result


def test_configure_whose_result_was_never_seen_does_not_return_that_of_another(api, client):
    configure_partition(api, "pulser", ["process dqm-0: no pulser"], "failing")
    configure_partition(api, "physics")
    with pytest.raises(OutcomeUnknownError, match="later commands"):
        api.create_client(failover_timeout_s=0).configure_partition(run_type="pulser", request_id="failing")


@pytest.mark.parametrize("settings", [{}, {"run_type": "pulser", "duration_s": 600, "rolls_over": False}])
def test_repeated_next_does_not_return_the_run_of_another_command(api, client, settings):
    stop_for_pulser_run(api)
    client.clear_queue(queue_digest="q1")
    if settings:
        configure_partition(api, "pulser")
    client.start_run(wait=False, **settings)
    finish_transition(api)
    with pytest.raises(CommandFailedError, match="has started run 2 instead"):
        api.create_client(failover_timeout_s=0).next_run(request_id="next")


@pytest.mark.parametrize("wait", [True, False])
@pytest.mark.parametrize(
    "withdraw_run",
    [lambda client: client.clear_queue(queue_digest="q1"), lambda client: client.scrap_partition(wait=False)],
    ids=["clear", "scrap"],
)
def test_next_whose_following_run_was_withdrawn_has_failed(api, client, withdraw_run, wait):
    stop_for_pulser_run(api)
    finish_transition(api, transitions.apply_due_transitions, "main", list)
    finish_transition(api, transitions.finish_configuring, "main", ["process dqm-0: no pulser"])
    repeating_client = api.create_client(failover_timeout_s=0)
    with pytest.raises(OutcomeUnknownError, match="no pulser"):
        repeating_client.next_run(request_id="next", wait=wait)
    withdraw_run(client)
    with pytest.raises(CommandFailedError, match="withdrew the following run"):
        repeating_client.next_run(request_id="next", wait=wait)


def test_repeated_next_with_a_configure_needs_no_second_confirmation(api, client):
    stop_for_pulser_run(api)
    finish_transition(api, transitions.apply_due_transitions, "main", list)
    finish_transition(api, transitions.finish_configuring, "main", [])
    finish_transition(api, transitions.apply_due_transitions, "main", list)
    first = client.next_run(request_id="next", wait=False)
    api.held_slots.remove(3)
    assert api.create_client(failover_timeout_s=0).next_run(request_id="next", wait=False) == first


def test_next_with_a_configure_succeeds_only_when_the_writers_confirm_the_run(api, client):
    stop_for_pulser_run(api)
    finish_transition(api, transitions.apply_due_transitions, "main", list)
    finish_transition(api, transitions.finish_configuring, "main", [])
    finish_transition(api, transitions.apply_due_transitions, "main", list)
    api.held_slots.remove(3)
    for wait in (True, False):
        with pytest.raises(OutcomeUnknownError, match="no writer of slots 3 "):
            api.create_client(failover_timeout_s=0).next_run(request_id="next", wait=wait)
    api.held_slots.append(3)
    assert client.next_run(request_id="next", wait=False).number == 2
    assert client.next_run(request_id="next").number == 2


def test_repeated_deferred_pause_returns_its_first_result(api, client):
    configure_partition(api, "physics")
    client.start_run(wait=False)
    client.send_alert()
    assert client.pause_run(request_id="pause", wait=False).deferred_action == "pause"
    finish_transition(api, transitions.apply_due_transitions, "main", list, delay_s=api.spec.dump.duration_s + 1)
    assert client.pause_run(request_id="pause").state == "paused"
    client.resume_run(wait=False)
    finish_transition(api)
    assert client.pause_run(request_id="pause").state == "paused"


def test_next_with_a_configure_needs_the_writers_even_without_waiting(api, client):
    configure_partition(api, "physics")
    client.start_run(wait=False)
    client.enqueue_run(run_type="pulser", duration_s=600)
    api.held_slots.clear()
    response = api.create_http_client(api.expert_token).post("/api/v1/runs/next?wait=false", json={})
    assert not response.is_success
