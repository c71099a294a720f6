"""CRC-32C of bulk data, and of a concatenation from the checksums of its parts, without reading the data.

A CRC is linear: appending n bytes transforms the earlier checksum by a matrix that depends only on n.
"""

from array import array
from functools import cache

from fastcrc import crc32

# compute_crc32c(data, checksum_of_preceding_data=0). It releases the GIL for large inputs.
compute_crc32c = crc32.iscsi
# The mean size of the parts from which combining a checksum is cheaper than computing it.
MIN_COMBINED_BYTES = 2**17
# Appending fewer zeros than this is quicker than a table lookup, whose entries a bulk copy has evicted from the cache.
_ZEROS = memoryview(bytes(2**14))
_DIGIT_BASE = 64


def combine_checksums(first_checksum: int, second_checksum: int, second_size: int) -> int:
    return _shift_checksum(first_checksum, second_size) ^ second_checksum


def _shift_checksum(checksum: int, size: int) -> int:
    """Apply the matrix for `size` bytes, with one table for each digit of its multiple of `len(_ZEROS)`."""
    unit = len(_ZEROS)
    checksum = compute_crc32c(_ZEROS[: size % unit], checksum ^ 0xFFFFFFFF) ^ 0xFFFFFFFF
    while unit <= size:
        if digit := size // unit % _DIGIT_BASE:
            table = _build_shift_table(digit * unit)
            checksum = (
                table[checksum & 255]
                ^ table[256 + (checksum >> 8 & 255)]
                ^ table[512 + (checksum >> 16 & 255)]
                ^ table[768 + (checksum >> 24)]
            )
        unit *= _DIGIT_BASE
    return checksum


@cache
def _build_shift_table(size: int) -> "array[int]":
    """Return the matrix for `size` bytes, as 256 entries for each byte of the checksum."""
    parts = [[0] for _ in range(4)]
    for bit in range(32):
        column = _shift_checksum(_shift_checksum(1 << bit, size // 2), size - size // 2)
        parts[bit // 8] += [value ^ column for value in parts[bit // 8]]
    return array("I", [value for part in parts for value in part])
