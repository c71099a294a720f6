"""The limit on an API server's connections includes those whose TLS handshake has not finished."""

import contextlib
import selectors
import socket

import httpx
import pytest

MAX_CONNECTION_COUNT = 5


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the server keeps 15 connections without a handshake"),
    reason="BoundedHttpProtocol learns of a connection only after its handshake",
)
def test_connections_without_a_handshake_count_toward_the_limit(api, monkeypatch):
    monkeypatch.setattr("runctl.api_server.http_protocol.MAX_CONNECTION_COUNT", MAX_CONNECTION_COUNT)
    monkeypatch.setattr("runctl.api_server.http_protocol.REQUEST_TIMEOUT_S", 60)
    url = httpx.URL(api.endpoint)
    with contextlib.ExitStack() as connections, selectors.DefaultSelector() as selector:
        for _ in range(3 * MAX_CONNECTION_COUNT):
            connection = connections.enter_context(socket.create_connection((url.host, url.port), 20))
            selector.register(connection, selectors.EVENT_READ)
        # The server accepts connections in order, so it has all of them once it has answered on a later one.
        assert api.create_http_client(api.expert_token).get("/api/v1/identity").is_success
        # The server sends nothing before a handshake, so only a closed connection is readable.
        open_count = len(selector.get_map()) - len(selector.select(0))
    assert open_count <= MAX_CONNECTION_COUNT, f"the server keeps {open_count} connections without a handshake"
