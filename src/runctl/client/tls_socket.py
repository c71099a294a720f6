"""A TLS socket that is cheap to read large responses from.

`SSLSocket.recv` returns one record of at most 16 KiB and releases the GIL for it. So httpx runs its whole parser for
each record, and threads that receive concurrently keep handing the GIL to each other.
"""

import contextlib
import ssl
import threading

MAX_RECORD_BYTES = 2**14
MAX_BATCH_RECORD_COUNT = 256

# It is held only around non-blocking reads, so a dead server cannot delay another connection.
_batch_lock = threading.Lock()


class BatchingTlsSocket(ssl.SSLSocket):
    def recv(self, buflen: int = 1024, flags: int = 0) -> bytes:
        """After a full record, also return the records that have already arrived. The result may exceed `buflen`."""
        records = [super().recv(buflen, flags)]
        if len(records[0]) == MAX_RECORD_BYTES:
            timeout_s = self.gettimeout()
            self.setblocking(False)
            try:
                with _batch_lock, contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    while records[-1] and len(records) < MAX_BATCH_RECORD_COUNT:
                        records.append(self.read(MAX_RECORD_BYTES))
            finally:
                self.settimeout(timeout_s)
        return b"".join(records)
