"""A loopback server with a certificate from a test cluster's authority."""

import ssl
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from runctl.node.certificates import issue_identity
from runctl.node.credentials import CA_IDENTITY_FILE


class EmptyPage(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()


@contextmanager
def serve_https(api, host, directory):
    """Yield the port of a server whose certificate names `host`."""
    authority, path = (api.credentials_directory / CA_IDENTITY_FILE).read_bytes(), directory / f"{host}.pem"
    path.write_bytes(issue_identity(authority, "test", [host], is_client=False))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    with ThreadingHTTPServer(("127.0.0.1", 0), EmptyPage) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()
