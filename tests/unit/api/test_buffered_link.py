"""On a link with a deep queue, a client's probes wait behind the response that it is receiving."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler

import pytest
from msgspec.structs import replace

from runctl.api.errors import UnavailableError
from runctl.client.client import Client
from runctl.client.export_fetchers import BulkClient
from tests.support import https_server

# The response takes at least six times the timeout of the first probe.
RESPONSE_BYTES, BYTE_INTERVAL_S = 300, 0.01


@pytest.fixture
def buffered_endpoint(api, tmp_path, monkeypatch):
    """Its server sends one byte of a response at a time, and answers a probe only after that response."""
    link_lock, test_ended = threading.Lock(), threading.Event()

    class BufferedLinkHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def do_GET(self):
            byte_count = RESPONSE_BYTES if self.path.endswith("/data") else 0
            with link_lock, contextlib.suppress(OSError):
                self.send_response(200)
                self.send_header("Content-Length", str(byte_count))
                self.end_headers()
                for _ in range(byte_count):
                    self.wfile.write(b"x")
                    test_ended.wait(BYTE_INTERVAL_S)

    monkeypatch.setattr(https_server, "EmptyPage", BufferedLinkHandler)
    with https_server.serve_https(api, "127.0.0.1", tmp_path) as port:
        yield f"https://127.0.0.1:{port}"
        test_ended.set()


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(UnavailableError, match="probe failed"),
    reason="a failed probe ends a request although its response keeps arriving",
)
@pytest.mark.parametrize("client_type", [Client, BulkClient])
def test_response_that_keeps_arriving_outlasts_a_failed_probe(api, buffered_endpoint, client_type):
    with client_type(replace(api.client.settings, endpoints=[buffered_endpoint]), failover_timeout_s=60) as client:
        # This opens the connection, so that the single attempt below needs no handshake.
        client.get_bytes("/clock")
        client.failover_timeout_s = 0
        assert client.get_bytes("/data") == b"x" * RESPONSE_BYTES
