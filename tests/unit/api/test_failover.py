"""The client's failover, and what it reports about a command's outcome."""

import asyncio
import contextlib
import socket
import ssl
import threading

import pytest
from msgspec.structs import replace

from runctl.api.errors import BadInputError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.events import AddNoteRequest, LogbookNote
from runctl.client.client import Client
from runctl.client.settings import ClientSettings, write_client_settings
from runctl.node.credentials import API_IDENTITY_FILE, CA_BUNDLE_FILE, generate_credentials
from runctl.protocol.queries import RebalanceSlots, SlotMoveList


def format_endpoint(listener):
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


@pytest.fixture
def refusing_endpoint():
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        yield format_endpoint(bound_socket)


@pytest.fixture
def silent_listener():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


def test_client_skips_refusing_and_silent_endpoints(api, refusing_endpoint, silent_listener):
    client = api.create_client(endpoints=[refusing_endpoint, format_endpoint(silent_listener), api.endpoint])
    assert client.add_note("text").author == "admin"
    assert len(client.list_notes()) == 1


def test_client_leaves_a_server_that_freezes_after_receiving_the_command(api, silent_listener):
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(api.credentials_directory / API_IDENTITY_FILE)
    received = []
    with contextlib.ExitStack() as resources:

        def receive_one_request():
            connection = tls_context.wrap_socket(silent_listener.accept()[0], server_side=True)
            assert resources.enter_context(connection).recv(4096).startswith(b"GET /api/v1/identity")
            body = b'{"name": "admin", "role": "expert", "history_position": "history-0.0"}'
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
            received.append(connection.recv(4096))

        threading.Thread(target=receive_one_request, daemon=True).start()
        client = api.create_client(endpoints=[format_endpoint(silent_listener), api.endpoint])
        # The timeout exceeds the test's own, so only a failed probe can end the first attempt.
        client.post("/logbook", LogbookNote, AddNoteRequest(text="text"), timeout_s=3600)
    assert received[0].startswith(b"POST /api/v1/logbook")
    assert len(api.client.list_notes()) == 1


def test_slow_command_on_a_responsive_server_is_sent_once(api):
    requests = []

    async def rebalance_slowly(_connection, request):
        requests.append(request)
        await asyncio.sleep(1.5)
        return SlotMoveList([])

    api.router.add(RebalanceSlots, rebalance_slowly)
    assert api.client.rebalance_slots().moves == []
    assert len(requests) == 1


def test_command_whose_reply_is_lost_applies_once(api):
    api.store.lost_reply_count = 1
    note = api.client.add_note("text")
    assert api.store.lost_reply_count == 0
    assert api.client.list_notes() == [note]


def test_unknown_outcome_names_the_request_id_that_resolves_it(api):
    api.store.lost_reply_count = 1
    with pytest.raises(OutcomeUnknownError, match="--request-id") as error:
        api.create_client(failover_timeout_s=0).add_note("text")
    note = api.client.add_note("text", request_id=str(error.value).split()[-1])
    assert api.client.list_notes() == [note]
    assert error.value.exit_code == 3


def test_request_id_cannot_be_reused_for_another_command(api):
    api.client.add_note("first", request_id="r1")
    with pytest.raises(BadInputError, match="different command"):
        api.client.add_note("second", request_id="r1")


def test_command_that_reached_no_server_changed_nothing(api, refusing_endpoint):
    with pytest.raises(UnavailableError, match=refusing_endpoint):
        api.create_client(endpoints=[refusing_endpoint], failover_timeout_s=0).add_note("text")


def test_client_rejects_the_server_of_another_cluster(api, tmp_path):
    generate_credentials(tmp_path / "other", api.spec)
    other_authority = (tmp_path / "other" / CA_BUNDLE_FILE).read_text()
    settings = ClientSettings(endpoints=[api.endpoint], token=api.expert_token, ca_certificate=other_authority)
    with Client(settings, failover_timeout_s=0) as client, pytest.raises(UnavailableError, match="certificate"):
        client.get_status()


def test_retry_with_a_token_that_was_revoked_meanwhile_has_an_unknown_outcome(api):
    client = api.create_user("second", "expert")
    api.store.lost_reply_count = 1
    with pytest.raises(OutcomeUnknownError, match="was revoked"):
        client.revoke_token("second")


def test_client_finds_an_endpoint_that_was_added_to_its_file(api, refusing_endpoint, tmp_path):
    path = tmp_path / "moved.yaml"
    write_client_settings(path, replace(api.client.settings, endpoints=[refusing_endpoint]))
    with Client.from_file(path) as client:
        write_client_settings(path, api.client.settings)
        assert client.list_notes() == []
