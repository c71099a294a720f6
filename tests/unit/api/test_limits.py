"""Every request, queue and wait of an API server is bounded, and nothing in a request is silently ignored."""

import asyncio
import contextlib
import socket
import ssl
import time

import httpx
import pytest

from runctl.api.errors import NotFoundError
from runctl.api_server.routes import data
from tests.support.waiting import wait_until

REQUEST_START = b"GET /api/v1/identity HTTP/1.1\r\nHost: api\r\n"


@pytest.fixture
def open_connection(api):
    tls_context = ssl.create_default_context(cafile=api.ca_path)
    with contextlib.ExitStack() as connections:

        def send_bytes(content=b""):
            url = httpx.URL(api.endpoint)
            plain_socket = socket.create_connection((url.host, url.port), 20)
            connection = connections.enter_context(tls_context.wrap_socket(plain_socket, server_hostname=url.host))
            connection.sendall(content)
            return connection

        yield send_bytes


def read_until_closed(connection):
    with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
        while connection.recv(65536):
            pass


def send_repeatedly(connection, content, count, interval_s=0.0):
    for _ in range(count):
        connection.sendall(content)
        time.sleep(interval_s)


@pytest.mark.parametrize(
    ("start", "unit"),
    [
        (b"GET /", b"a"),
        (REQUEST_START + b"Name: ", b"a"),
        (REQUEST_START, b"Name: value\r\n"),
        (REQUEST_START + b"Transfer-Encoding: chunked\r\n\r\n0\r\n", b"Name: value\r\n"),
        (b"", REQUEST_START + b"\r\n"),
    ],
    ids=["target", "header", "headers", "trailers", "pipelined-requests"],
)
def test_oversized_request_without_a_token_closes_the_connection(api, open_connection, start, unit):
    connection = open_connection(start)
    with pytest.raises((ConnectionError, ssl.SSLError)):
        send_repeatedly(connection, unit * (2**20 // len(unit)), 32)
    assert api.client.list_notes() == []


def test_oversized_header_gets_a_response_that_names_the_limit(open_connection):
    connection = open_connection((REQUEST_START + b"Name: ").ljust(65537, b"a"))
    assert b"exceed the limit of 65536 bytes" in connection.recv(65536)


def test_unfinished_requests_time_out(open_connection):
    starts = [b"", REQUEST_START, REQUEST_START + b"Content-Length: 9\r\n\r\nhalf", REQUEST_START + b"\r\nGET"]
    connections = list(map(open_connection, starts))
    with pytest.raises((ConnectionError, ssl.SSLError)):
        send_repeatedly(open_connection(REQUEST_START), b"a", 200, 0.1)
    for connection in connections:
        read_until_closed(connection)


def test_idle_connections_make_room_for_an_alert(api, open_connection, monkeypatch):
    monkeypatch.setattr("runctl.api_server.http_protocol.MAX_CONNECTION_COUNT", 5)
    monkeypatch.setattr("runctl.api_server.http_protocol.REQUEST_TIMEOUT_S", 60)
    oldest, *_ = (open_connection() for _ in range(10))
    assert api.create_client().send_alert().number == 1
    read_until_closed(oldest)


def test_verifications_are_queued_and_end_when_their_clients_leave(api, open_connection, monkeypatch):
    running = []

    async def read_until_cancelled(*_, **__):
        running.append(None)
        try:
            await asyncio.Future()
        finally:
            running.pop()

    monkeypatch.setattr(data, "build_read_plan", read_until_cancelled)
    request = f"GET /api/v1/verify?run=1 HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {api.expert_token}\r\n\r\n"
    connections = [open_connection(request.encode()) for _ in range(210)]
    assert api.client.send_alert().number == 1
    assert len(running) == 2
    assert connections[-1].recv(12) == b"HTTP/1.1 503"
    assert len(api.client.list_dumps()) == 1
    for connection in connections:
        connection.close()
    wait_until(lambda: not running)


def test_unknown_or_repeated_query_parameter_is_refused_with_a_hint(api):
    http = api.create_http_client(api.expert_token)
    for method, target, hint in [
        ("GET", "runs?partiton=cal", "did you mean 'partition'"),
        ("GET", "events?sinse=2030-01-01", "did you mean 'since'"),
        ("GET", "verify?run=1&slot=3", "did you mean 'slots'"),
        ("GET", "gaps?run=1&run=2", "is repeated"),
        ("POST", "partitions/scrap?wiat=false", "did you mean 'wait'"),
    ]:
        response = http.request(method, f"/api/v1/{target}", json={})
        assert (response.status_code, hint in response.text) == (400, True), target


def test_note_for_a_run_that_does_not_exist_is_refused(api):
    with pytest.raises(NotFoundError, match="unknown run 999; see `runctl get runs`"):
        api.client.add_note("text", run_number=999)
    assert api.client.list_notes() == []
