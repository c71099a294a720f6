"""Triggers through HTTP, the client, the SDK and the command."""

import asyncio
import json
import socket
import threading
from unittest.mock import Mock, patch

import httpx
import numpy as np
import pytest

from runctl import sdk
from runctl.api.errors import ForbiddenError, OutcomeUnknownError
from runctl.client.hedging import HedgedRequest
from runctl.model.control import ControlRecord, PartitionRecord, PartitionState
from runctl.protocol.frontend import ReadRings, RingData, SubmitDecisions
from runctl.runs.tables import CONTROL
from runctl.sdk.triggers import _get_client
from tests.support.api_server import CONFIG_TEXT
from tests.support.trigger_frontend import ModelFrontend, count_refusals
from tests.support.waiting import wait_until
from tests.unit.api.test_every_command import put_record

TRIGGER_TYPES_TEXT = """\
trigger_types:
  - {name: cosmic, before_s: 0.001, after_s: 0.002, max_rate_hz: 1000}
"""


@pytest.fixture
def frontend(api):
    """A run is open, and has begun before the present tick."""
    frontend = ModelFrontend(api._get_present_tick)
    api.router.add(SubmitDecisions, frontend.submit_decisions)
    api.client.apply_config(CONFIG_TEXT + TRIGGER_TYPES_TEXT)
    put_record(api, CONTROL, ControlRecord(partitions={"main": PartitionRecord(state=PartitionState.CONFIGURED)}))
    start_tick = api.client.start_run(wait=False).start_tick
    wait_until(lambda: api.client.get_clock().present_tick > start_tick + 10_000_000)
    return frontend


def test_the_command_reports_acceptance_duplicates_and_refusals(frontend, run_command):
    first = run_command("trigger", "--type", "cosmic", "--slots", "2-3", "--id", "a", "--json").parse_json()
    assert (first["id"], first["disposition"], first["slots"]) == ("a", "accepted", "2-3")
    assert (int(first["end_tick"]) - int(first["start_tick"]), first["unconfirmed_slots"]) == (187_500, [])
    assert "is a duplicate: 3 ms of slots 2-3" in run_command("trigger", "--type", "cosmic", "--id", "a").stdout
    refused = run_command("trigger", "--type", "cosmic", "--tick", int(first["start_tick"]) - 10**9, "--json")
    assert (refused.exit_code, json.loads(refused.stdout)["disposition"]) == (1, "expired")
    assert "has left the ring" in refused.stderr
    assert run_command("trigger", "--type", "cosmic", "--slots", "x").exit_code == 2
    assert (list(frontend.recorded), count_refusals([frontend])) == (["a"], {"expired": 1})


def test_a_cluster_without_trigger_types_names_the_cause(api):
    result = api.client.send_trigger("cosmic")
    assert (result.disposition, result.message) == ("unknown_type", "unknown trigger type 'cosmic'; none exists")


def test_a_long_list_keeps_its_order_and_writes_nothing_to_etcd(api, frontend, monkeypatch):
    monkeypatch.setattr(api.store, "commit", commit := Mock(wraps=api.store.commit))
    tick = np.int64(api.client.get_clock().present_tick)
    decisions = [{"type": "cosmic", "id": str(index), "tick": tick, "slots": np.arange(3)} for index in range(1500)]
    results = api.client.send_triggers([*decisions, decisions[0]])
    assert [result.id for result in results] == [*map(str, range(1500)), "0"]
    assert all(result.disposition.has_record for result in results)
    assert (results[-1].disposition, len(frontend.recorded)) == ("duplicate", 1500)
    assert {(decision.tick, decision.slots) for decision in frontend.recorded.values()} == {(int(tick), "0-2")}
    commit.assert_not_called()


def test_http_needs_only_a_type(api, frontend):
    http = api.create_http_client(api.expert_token)
    [result] = http.post("/api/v1/triggers", json={"decisions": [{"type": "cosmic"}]}).json()["results"]
    assert (result["disposition"], result["slots"], list(frontend.recorded)) == ("accepted", "0-15", [result["id"]])
    response = http.post("/api/v1/triggers", json={"decisions": 1001 * [{"type": "cosmic"}]})
    assert (response.status_code, "at most 1000 items" in response.text) == (400, True)


def test_roles_and_mutes_apply_as_to_alerts(api, frontend):
    with pytest.raises(ForbiddenError):
        api.create_user("reader", "viewer").send_trigger("cosmic")
    source = api.create_user("source", "alert")
    assert source.send_trigger("cosmic").disposition == "accepted"
    api.client.mute_source("source", "it floods")
    wait_until(lambda: source.send_trigger("cosmic").disposition == "muted")


def test_the_sdk_sends_with_and_without_an_event_loop(api, frontend, monkeypatch):
    monkeypatch.setenv("RUNCTL_CONFIG", str(api.client_config_path))
    _get_client.cache_clear()
    with _get_client():
        results = sdk.send_triggers([{"type": "cosmic"}]) + asyncio.run(sdk.send_triggers_async([{"type": "cosmic"}]))
    _get_client.cache_clear()
    assert [result.id for result in results] == list(frontend.recorded)


def test_a_silent_server_is_left_without_waiting_for_its_timeout(api, frontend):
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        client = api.create_client(endpoints=[f"https://127.0.0.1:{silent_server.getsockname()[1]}", api.endpoint])
        send_request, failures = client._send_request, []

        def send_without_timeout(endpoint, *arguments):
            if endpoint != api.endpoint:
                failures.append(endpoint)
                return send_request(endpoint, *arguments[:3], 600, 600)
            return send_request(endpoint, *arguments)

        client._send_request = send_without_timeout
        assert client.send_trigger("cosmic").disposition == "accepted"
        assert failures


def test_an_unknown_outcome_says_how_to_repeat_the_trigger(api, frontend):
    def answer_only_lookups(connection, request):
        return None if request.submissions else frontend.submit_decisions(connection, request)

    api.router.add(SubmitDecisions, answer_only_lookups)
    tick = api.client.get_clock().present_tick
    with pytest.raises(OutcomeUnknownError, match=f"Repeat it with --id a --tick {tick}"):
        api.create_client(failover_timeout_s=0.3).send_trigger("cosmic", tick, trigger_id="a")


@pytest.mark.parametrize(
    ("late_outcome", "expected_disposition"),
    [
        ("accepted", "accepted"),
        ("rate_limited", "rate_limited"),
        (httpx.ConnectTimeout("no route"), "rate_limited"),
        (httpx.ReadTimeout("no reply"), "outcome_unknown"),
    ],
)
def test_a_refusal_waits_for_the_attempt_that_may_be_accepted(api, late_outcome, expected_disposition):
    client, refused = api.create_client(endpoints=["https://slow.invalid", "https://quick.invalid"]), threading.Event()
    iterate_later_replies = HedgedRequest.iterate_later_replies

    def answer_request(endpoint, *_):
        is_slow = "slow" in endpoint
        if is_slow and refused.wait(30) and isinstance(late_outcome, Exception):
            raise late_outcome
        result = {"id": "a", "disposition": late_outcome if is_slow else "rate_limited"}
        return httpx.Response(200, json={"results": [result], "present_tick": "1"})

    def release_slow_server(request):
        refused.set()
        return iterate_later_replies(request)

    client._send_request = answer_request
    with patch.object(HedgedRequest, "iterate_later_replies", release_slow_server):
        assert client.send_trigger("cosmic", 1, trigger_id="a").disposition == expected_disposition


def test_a_frontend_that_does_not_offer_cuts_is_named(api, frontend):
    api.router.add(ReadRings, lambda *_: RingData(api._get_present_tick(), 0, 0, []))
    message = wait_until(lambda: api.client.send_trigger("cosmic", slots="3").message)
    assert message == "front-end frontend.invalid:7300 cannot cut trigger windows; leave out slots 3"
