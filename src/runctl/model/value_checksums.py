"""The checksum of a stored JSON value. It covers the value's name too, which is its etcd key or its file name.

The checksum precedes the value, written in JSON's four whitespace characters, so the result is still the same JSON
document for earlier releases and for tools. A value without a checksum is accepted only if it is valid JSON. Damage to
the first byte never gives that, because the rest of the checksum then separates that byte from a complete document.
"""

import zlib
from itertools import product

import msgspec

_DIGITS = b" \t\n\r"
# The four base-4 digits of each byte of the CRC-32.
_BYTE_DIGITS = [bytes(digits) for digits in product(_DIGITS, repeat=4)]
CHECKSUM_SIZE = 16
_validate_json = msgspec.json.Decoder(msgspec.Raw).decode


def add_checksum(name: bytes, value: bytes) -> bytes:
    return _encode_checksum(name, value) + value


def has_checksum(stored: bytes) -> bool:
    """Releases up to 0.3.1 wrote none, and no leading whitespace either."""
    return bool(stored) and stored[0] in _DIGITS


def remove_checksum(stored: bytes) -> bytes:
    """Call `is_value_intact` first."""
    return stored[CHECKSUM_SIZE:] if has_checksum(stored) else stored


def is_value_intact(name: bytes, stored: bytes) -> bool:
    if has_checksum(stored):
        return stored.startswith(_encode_checksum(name, stored[CHECKSUM_SIZE:]))
    try:
        name.decode()
        _validate_json(stored.decode())
    except ValueError:
        return False
    return True


def _encode_checksum(name: bytes, value: bytes) -> bytes:
    first, second, third, fourth = zlib.crc32(value, zlib.crc32(name)).to_bytes(4)
    return _BYTE_DIGITS[first] + _BYTE_DIGITS[second] + _BYTE_DIGITS[third] + _BYTE_DIGITS[fourth]
