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
MIN_PROTOCOL_VERSION = 1
MAX_PROTOCOL_VERSION = 1


def compute_key_id(key: bytes) -> bytes:
    return hmac.digest(key, b"key id", hashlib.sha256)[:8]


def build_hello(key: bytes) -> bytes:
    return HELLO.pack(MAGIC, MIN_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION, compute_key_id(key), os.urandom(16))


def find_key(keys: Sequence[bytes], hello: bytes) -> bytes | None:
    key_id = HELLO.unpack(hello)[3]
    return next((key for key in keys if compute_key_id(key) == key_id), None)


def negotiate_version(hello: bytes) -> int:
    """Return the highest protocol version that both sides support."""
    magic, min_version, max_version, _, _ = HELLO.unpack(hello)
    if magic != MAGIC:
        raise FrameError(f"the peer does not speak the runctl protocol: magic={magic!r}")
    version: int = min(max_version, MAX_PROTOCOL_VERSION)
    if version < max(min_version, MIN_PROTOCOL_VERSION):
        raise FrameError(
            f"the peer supports protocol versions {min_version} to {max_version}, "
            f"and this release {MIN_PROTOCOL_VERSION} to {MAX_PROTOCOL_VERSION}"
        )
    return version


def derive_session_key(key: bytes, sender_hello: bytes, receiver_hello: bytes, *, is_from_client: bool) -> bytes:
    direction = b"client" if is_from_client else b"server"
    return hmac.digest(key, direction + sender_hello + receiver_hello, hashlib.sha256)
