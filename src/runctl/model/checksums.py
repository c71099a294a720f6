"""The CRC-32C of a concatenation from those of its parts, without reading the data.

A CRC is linear: appending n bytes transforms the earlier checksum by a matrix that depends only on n.
"""

from functools import cache

from crc32c import crc32c

# The mean size of the parts from which combining a checksum is cheaper than computing it.
MIN_COMBINED_BYTES = 2**17


def combine_checksums(first_checksum: int, second_checksum: int, second_size: int) -> int:
    for exponent in range(second_size.bit_length()):
        if second_size >> exponent & 1:
            first_checksum = _shift_checksum(first_checksum, exponent)
    return first_checksum ^ second_checksum


def _shift_checksum(checksum: int, exponent: int) -> int:
    first, second, third, fourth = _build_shift_tables(exponent)
    return first[checksum & 255] ^ second[checksum >> 8 & 255] ^ third[checksum >> 16 & 255] ^ fourth[checksum >> 24]


@cache
def _build_shift_tables(exponent: int) -> list[list[int]]:
    """Return the matrix for 2**exponent bytes, as one lookup table for each byte of the checksum."""
    tables = [[0] for _ in range(4)]
    for bit in range(32):
        if exponent:
            column = _shift_checksum(_shift_checksum(1 << bit, exponent - 1), exponent - 1)
        else:
            column = crc32c(b"\0", 1 << bit) ^ crc32c(b"\0")
        tables[bit // 8] += [value ^ column for value in tables[bit // 8]]
    return tables
