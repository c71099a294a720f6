import random

import pytest
from crc32c import crc32c

from runctl.frontend.streams import find_chunk_fault
from runctl.model.checksums import combine_checksums
from runctl.model.chunks import Fragment, build_data_chunk
from runctl.model.frontend_faults import FrontendFault


@pytest.mark.parametrize("size", [0, 1, 255, 4096, 2**14, 2**20 - 1, 2**20, 3_000_001, 2**26 + 70_000])
def test_combined_checksum_is_that_of_the_concatenation(size):
    first, second = random.Random(0).randbytes(100), random.Random(1).randbytes(size)
    assert combine_checksums(crc32c(first), crc32c(second), size) == crc32c(first + second)


@pytest.mark.parametrize("wrong_indexes", [(), (0,), (1,), (2,), (0, 2), (0, 1), (0, 1, 2)])
def test_wrong_checksum_of_a_large_fragment_is_reported(wrong_indexes):
    payloads = [random.Random(size).randbytes(size) for size in (900_001, 0, 700_000)]
    fragments = [
        Fragment(index, index + 1, crc32c(payload) ^ (index in wrong_indexes), payload)
        for index, payload in enumerate(payloads)
    ]
    assert find_chunk_fault(build_data_chunk(fragments)) is (FrontendFault.PAYLOAD_CHECKSUM if wrong_indexes else None)
