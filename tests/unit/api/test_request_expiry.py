"""A request ID whose result the store may have lost or pruned is not applied again."""

import contextlib
import time
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.api.errors import OutcomeUnknownError, RequestExpiredError, UnavailableError
from runctl.api.schemas.base import CommandRequest
from runctl.etcd.command_history import read_command_history
from runctl.etcd.shift_tables import COMMAND_INDEX
from runctl.model.history import MAX_SUFFIX_LENGTH, HistoryPosition, join_request_id, split_request_id
from runctl.protocol.membership import GetMarks, HighWaterMarks, MarksReport
from runctl.run_control.history_retention import HistoryPruner
from tests.unit.api.test_store_backup import roll_back_store

COUNTERS = st.integers(0, 2**63 - 1)


def add_note_without_reply(api):
    """Return the request ID that the client prints."""
    api.store.lost_reply_count = 1
    with pytest.raises(OutcomeUnknownError, match="--request-id") as error:
        api.create_client(failover_timeout_s=0).add_note("text")
    return str(error.value).split()[-1]


def read_history(api):
    return api.run_coroutine(read_command_history(api.store))


def record_recovery(api):
    history = read_history(api)
    api.run_coroutine(api.store.commit(history.build_advance(0, HistoryPosition(history.position.recovery_count + 1))))


def prune_results(api, max_count):
    pruner = HistoryPruner(SimpleNamespace(etcd=api.store, commit=api.store.commit))
    api.run_coroutine(pruner.prune_table(COMMAND_INDEX, max_count))


def list_texts(api):
    return [note.text for note in api.client.list_notes()]


@given(st.text(min_size=1), COUNTERS, COUNTERS)
def test_any_request_id_is_split_from_its_position(request_id, recovery_count, revision):
    position = HistoryPosition(recovery_count, revision)
    text = join_request_id(request_id, position)
    assert split_request_id(text) == (request_id, position)
    assert len(text) <= len(request_id) + MAX_SUFFIX_LENGTH


@given(st.lists(st.sampled_from([*"a@.07\n٣", "@history-"])).map("".join))
def test_any_text_is_a_request_id(text):
    request_id, position = split_request_id(text)
    assert request_id == text if position is None else text.startswith(f"{request_id}@")


@pytest.mark.parametrize("request_ids", [["scan@0.1", "scan@0.2"], ["scan@1.5", "job@1799561307.25"]])
def test_request_ids_that_end_in_a_number_name_separate_commands(api, request_ids):
    for request_id in request_ids:
        api.client.add_note("text", request_id=request_id)
    assert list_texts(api) == ["text", "text"]


def test_longest_request_id_can_have_a_position():
    assert CommandRequest(request_id=200 * "x" + "@history-1.2").history_position == (1, 2)


def test_request_whose_result_a_rollback_has_lost_is_neither_applied_nor_called_abandoned(api, run_command):
    snapshot = api.store.take_snapshot()
    request_id = add_note_without_reply(api)
    roll_back_store(api, snapshot)
    record_recovery(api)
    with pytest.raises(OutcomeUnknownError, match="will not be applied"):
        api.client.add_note("text", request_id=request_id)
    result = run_command("abandon", request_id)
    assert (result.exit_code, "will not be applied" in result.stderr) == (3, True)
    api.client.add_note("new")
    assert list_texts(api) == ["new"]


@pytest.mark.xfail(
    reason="only the memory of the API servers has the position of a command that no controller has seen",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the request ID has applied again"),
)
def test_request_is_not_applied_again_after_a_rollback_that_no_daemon_has_noticed(api):
    api.client.add_note("first")
    api.marks, snapshot = HighWaterMarks(history_position=read_history(api).position), api.store.take_snapshot()
    api.stop_controller()
    request_id = add_note_without_reply(api)
    api.stop_server(api.endpoint)
    roll_back_store(api, snapshot)
    api.start_controller()
    client = api.create_client(endpoints=[api.start_server("first")])
    with contextlib.suppress(OutcomeUnknownError):
        client.add_note("text", request_id=request_id)
    assert [note.text for note in client.list_notes()] == ["first"], "the request ID has applied again"


def test_request_id_without_a_position_is_applied_again_once_its_result_is_lost(api):
    snapshot = api.store.take_snapshot()
    api.client.add_note("text", request_id="bare")
    roll_back_store(api, snapshot)
    record_recovery(api)
    assert list_texts(api) == []
    api.client.add_note("text", request_id="bare")
    assert list_texts(api) == ["text"]


def test_request_whose_result_has_survived_a_recovery_returns_it_with_or_without_its_position(api):
    request_id = add_note_without_reply(api)
    record_recovery(api)
    notes = [api.client.add_note("text", request_id=text) for text in (request_id, split_request_id(request_id)[0])]
    assert notes == 2 * api.client.list_notes()


def test_first_attempt_that_meets_a_recovery_is_sent_again_with_the_new_position(api):
    client, attempts = api.create_client(), []

    def recover_before_first_attempt():
        if not attempts:
            record_recovery(api)
        attempts.append(None)

    client.on_command = recover_before_first_attempt
    client.add_note("text")
    assert (len(attempts), list_texts(api)) == (2, ["text"])


def test_retry_that_meets_a_recovery_leaves_the_outcome_unknown(api):
    client, snapshot, attempts = api.create_client(), api.store.take_snapshot(), []

    def roll_back_before_second_attempt():
        if len(attempts) == 1:
            roll_back_store(api, snapshot)
            record_recovery(api)
        attempts.append(None)

    api.store.lost_reply_count, client.on_command = 1, roll_back_before_second_attempt
    with pytest.raises(OutcomeUnknownError, match="will not be applied"):
        client.add_note("text")
    assert list_texts(api) == []


def test_pruning_expires_only_the_requests_whose_results_it_may_have_deleted(api):
    request_id = add_note_without_reply(api)
    unsent_id = join_request_id("unsent", read_history(api).position)
    api.client.add_note("later")
    prune_results(api, 1)
    with pytest.raises(RequestExpiredError):
        api.client.add_note("text", request_id=request_id)
    api.client.add_note("unsent", request_id=unsent_id)
    assert list_texts(api) == ["text", "later", "unsent"]


def test_result_that_was_stored_under_a_late_wall_clock_is_not_pruned_early(api, monkeypatch):
    api.client.add_note("earlier")
    with monkeypatch.context() as patch:
        patch.setattr("runctl.etcd.command_history.time", SimpleNamespace(time=lambda: time.time() - 86_400))
        note = api.client.add_note("late", request_id="late")
    prune_results(api, 1)
    assert api.client.add_note("late", request_id="late") == note
    assert list_texts(api) == ["earlier", "late"]


def test_store_that_has_only_lost_a_note_accepts_no_command(api):
    snapshot = api.store.take_snapshot()
    api.client.add_note("forgotten")
    api.marks = HighWaterMarks(history_position=read_history(api).position)
    roll_back_store(api, snapshot)
    with pytest.raises(UnavailableError, match="older than the cluster"):
        api.create_client(failover_timeout_s=0).add_note("text")


def test_server_tells_the_controller_of_a_lost_position_that_only_it_has_seen(api):
    api.router.add(GetMarks, lambda _, request: MarksReport(HighWaterMarks(history_position=request.history_position)))
    snapshot = api.store.take_snapshot()
    api.client.add_note("forgotten")
    roll_back_store(api, snapshot)
    with pytest.raises(UnavailableError, match="older than the cluster"):
        api.create_client(failover_timeout_s=0).add_note("text")
