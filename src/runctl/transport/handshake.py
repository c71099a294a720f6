"""Version negotiation and session keys.

Each side sends one hello, the client first, and then an empty PING frame. Only a holder of the shared key can
compute that frame's MAC, and both nonces enter it, so it authenticates its sender.
"""

import hashlib
import hmac
import os
import struct
from collections.abc import Sequence

from runctl.transport.errors import FrameError

# magic, min_version, max_version, key_id, nonce
HELLO = struct.Struct("<4sBB8s16s")
MAGIC = b"RCTL"
# The daemons are upgraded together, but the front-ends are not, so the two protocols have separate versions.
FRONTEND_PROTOCOL_VERSION = 1
# Releases 0.1.0 and 0.2.0 have version 1.
DAEMON_PROTOCOL_VERSION = 4


def compute_key_id(key: bytes) -> bytes:
    return hmac.digest(key, b"key id", hashlib.sha256)[:8]


def build_hello(key: bytes, version: int) -> bytes:
    return HELLO.pack(MAGIC, version, version, compute_key_id(key), os.urandom(16))


def find_key(keys: Sequence[bytes], hello: bytes) -> bytes | None:
    key_id = HELLO.unpack(hello)[3]
    return next((key for key in keys if compute_key_id(key) == key_id), None)


def check_version(hello: bytes, version: int) -> None:
    """Raise FrameError unless the sender of `hello` supports protocol `version`."""
    magic, min_version, max_version, _, _ = HELLO.unpack(hello)
    if magic != MAGIC:
        raise FrameError(f"the peer does not speak the runctl protocol: magic={magic!r}")
    if not min_version <= version <= max_version:
        is_daemon = version == DAEMON_PROTOCOL_VERSION
        remedy = "; install the same release of runctl on all servers, stop all their agents, and start them again"
        raise FrameError(
            f"the peer supports protocol versions {min_version} to {max_version}, "
            f"but this release needs version {version}{remedy if is_daemon else ''}"
        )


def derive_session_key(key: bytes, sender_hello: bytes, receiver_hello: bytes, *, is_from_client: bool) -> bytes:
    direction = b"client" if is_from_client else b"server"
    return hmac.digest(key, direction + sender_hello + receiver_hello, hashlib.sha256)
