"""One constant sequence of incompressible bytes, of which large synthetic payloads are mostly a range.

A front-end sends such a range from a memory file and derives its checksum from a table, so it never reads the bytes.
"""

from collections.abc import Callable
from functools import cache

from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes

from runctl.model.checksums import combine_checksums, compute_crc32c
from runctl.transport.buffers import acquire_buffer

# It exceeds the last-level cache, so that a receiver copies from DRAM, and the window of any common compressor.
NOISE_BYTES = 256 * 2**20
# The offset and the size of a range are multiples of this.
NOISE_PAGE_BYTES = 4096
# From this payload size on, sending a range separately is cheaper than generating the bytes.
MIN_PAYLOAD_BYTES = 2**17
_KEY = b"runctl noise key"
_SEGMENT_BYTES = 2**18

# Takes the offset and size of a range and the CRC-32C of preceding data. Returns the range, and the CRC-32C of both.
NoiseReader = Callable[[int, int, int], tuple[memoryview, int]]


def _start_key_stream(offset: int) -> CipherContext:
    return Cipher(algorithms.AES(_KEY), modes.CTR((offset // 16).to_bytes(16))).encryptor()


def generate_noise(offset: int, size: int, checksum: int) -> tuple[memoryview, int]:
    """The NoiseReader of a process that reads little, and must not grow by NOISE_BYTES."""
    data = _start_key_stream(offset).update(bytes(size))
    return memoryview(data), compute_crc32c(data, checksum)


def read_cached_noise(offset: int, size: int, checksum: int) -> tuple[memoryview, int]:
    memory, checksums = load_noise()
    start_checksum, end_checksum = checksums[offset // NOISE_PAGE_BYTES], checksums[(offset + size) // NOISE_PAGE_BYTES]
    # A CRC is linear, so the part of `end_checksum` that comes from the bytes before `offset` cancels.
    return memory[offset : offset + size], combine_checksums(checksum ^ start_checksum, end_checksum, size)


@cache
def load_noise() -> tuple[memoryview, list[int]]:
    """Return the whole sequence, and the checksum of its first N pages for each N. The first call takes about 0.3 s."""
    memory, checksums = acquire_buffer(NOISE_BYTES, is_memory_file=True), [0]
    key_stream, zeros = _start_key_stream(0), bytes(_SEGMENT_BYTES)
    for offset in range(0, NOISE_BYTES, _SEGMENT_BYTES):
        memory[offset : offset + _SEGMENT_BYTES] = key_stream.update(zeros)
        for page_offset in range(offset, offset + _SEGMENT_BYTES, NOISE_PAGE_BYTES):
            checksums.append(compute_crc32c(memory[page_offset : page_offset + NOISE_PAGE_BYTES], checksums[-1]))
    return memory, checksums
