"""An httpx transport that decrypts a response into its final buffer. The default one copies the body five times."""

import ssl
from collections import defaultdict
from http.client import HTTPException, HTTPSConnection

import httpx


class BulkTransport(httpx.BaseTransport):
    """For GET requests only: an error does not say whether the request was sent. Safe to share between threads."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        self._idle_connections: defaultdict[bytes, list[HTTPSConnection]] = defaultdict(list)

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        url, timeouts_s = request.url, request.extensions["timeout"]
        idle_connections = self._idle_connections[url.netloc]
        try:
            connection = idle_connections.pop()
        except IndexError:
            connection = HTTPSConnection(url.netloc.decode(), timeout=timeouts_s["connect"], context=self._tls_context)
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeouts_s["read"])
            connection.request(request.method, url.raw_path.decode(), headers=request.headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, HTTPException) as error:
            connection.close()
            raise httpx.ReadError(str(error)) from error
        idle_connections.append(connection)
        return httpx.Response(response.status, headers=response.getheaders(), content=content)

    def close(self) -> None:
        for connections in self._idle_connections.values():
            while connections:
                connections.pop().close()
