"""A TLS socket that is cheap to read large responses from.

`SSLSocket.recv` returns one record of at most 16 KiB and releases the GIL for it. So httpx runs its whole parser for
each record, and threads that receive concurrently keep handing the GIL to each other.
"""

import contextlib
import ssl
import threading
from collections.abc import Iterator
from typing import Any

MAX_RECORD_BYTES = 2**14
MAX_BATCH_RECORD_COUNT = 256

# It is held only around non-blocking reads, so a dead server cannot delay another connection.
_batch_lock = threading.Lock()


class BatchingTlsSocket(ssl.SSLSocket):
    def recv(self, buflen: int = 1024, flags: int = 0) -> bytes:
        """After a full record, also return the records that have already arrived. The result may exceed `buflen`."""
        records = [super().recv(buflen, flags)]
        if len(records[0]) == MAX_RECORD_BYTES:
            with self._read_arrived_records():
                while records[-1] and len(records) < MAX_BATCH_RECORD_COUNT:
                    records.append(self.read(MAX_RECORD_BYTES))
        return b"".join(records)

    def recv_into(self, buffer: Any, nbytes: int | None = None, flags: int = 0) -> int:
        """After the first record, also receive those that have already arrived."""
        view = memoryview(buffer).cast("B")[: nbytes or None]
        byte_count = super().recv_into(view, None, flags)
        with self._read_arrived_records():
            while byte_count < len(view) and (record_size := super().recv_into(view[byte_count:], MAX_RECORD_BYTES)):
                byte_count += record_size
        return byte_count

    @contextlib.contextmanager
    def _read_arrived_records(self) -> Iterator[None]:
        """End the block at the first read that would wait."""
        timeout_s = self.gettimeout()
        self.setblocking(False)
        try:
            with _batch_lock, contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                yield
        finally:
            self.settimeout(timeout_s)
