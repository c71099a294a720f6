"""Adds SASL/PLAIN to a mock broker, which has none. It listens on loopback, and injects authentication faults."""

import contextlib
import socket
import socketserver
import struct
import threading
from enum import Enum, auto

FETCH, SASL_HANDSHAKE, API_VERSIONS, SASL_AUTHENTICATE = 1, 17, 18, 36
SASL_AUTHENTICATION_FAILED = 58
CLIENT_CONFIG = {
    "security.protocol": "sasl_plaintext",
    "sasl.mechanisms": "PLAIN",
    "sasl.username": "lab",
    "sasl.password": "secret",
}


class AuthenticationFault(Enum):
    DISCONNECT = auto()
    TRUNCATE = auto()
    REJECT = auto()


def read_frame(stream):
    return stream.read(int.from_bytes(stream.read(4)))


def encode_frame(content):
    return len(content).to_bytes(4) + content


def advertise_sasl(response, version):
    """The list of APIs follows the correlation ID and the error code. From version 3 on, it has the compact form."""
    if response[4:6] != bytes(2):
        return response
    count_size, tags = (1, b"\0") if version >= 3 else (4, b"")
    count = int.from_bytes(response[6 : 6 + count_size]) + 2
    entries = b"".join(struct.pack(">hhh", key, 0, 1) + tags for key in (SASL_HANDSHAKE, SASL_AUTHENTICATE))
    return response[:6] + count.to_bytes(count_size) + entries + response[6 + count_size :]


class ProxyHandler(socketserver.StreamRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.broker_address) as broker:
            replies = broker.makefile("rb")
            while request := read_frame(self.rfile):
                api_key, version = struct.unpack_from(">hh", request)
                self.server.api_keys.setdefault(self.connection, set()).add(api_key)
                if api_key == SASL_HANDSHAKE:
                    response = request[4:8] + struct.pack(">hih5s", 0, 1, 5, b"PLAIN")
                elif api_key == SASL_AUTHENTICATE:
                    if (body := self._decide_authentication()) is None:
                        return
                    response = request[4:8] + body
                else:
                    broker.sendall(encode_frame(request))
                    response = read_frame(replies)
                self.wfile.write(
                    encode_frame(advertise_sasl(response, version) if api_key == API_VERSIONS else response)
                )

    def _decide_authentication(self):
        fault = self.server.fault
        self.server.fault_count += fault is not None
        return {
            None: struct.pack(">hhiq", 0, -1, 0, 0),
            AuthenticationFault.DISCONNECT: None,
            AuthenticationFault.TRUNCATE: b"\0",
            AuthenticationFault.REJECT: struct.pack(
                ">hh14siq", SASL_AUTHENTICATION_FAILED, 14, b"wrong password", 0, 0
            ),
        }[fault]


class SaslProxy(socketserver.ThreadingTCPServer):
    """Every authentication has `fault`, if that is set."""

    daemon_threads = True

    def __init__(self, broker):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        host, port = broker.address.split(":")
        self.broker_address = (host, int(port))
        self.fault, self.fault_count = None, 0
        # The kinds of request that each connection has carried.
        self.api_keys = {}
        broker.call_mock("broker_set_host_port", 1, *self.server_address)
        broker.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close_connections(self, *, keeps_fetching=False):
        for connection, api_keys in list(self.api_keys.items()):
            if not (keeps_fetching and FETCH in api_keys):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
